package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
)

// Remains are a follower's copies of folders that are no longer published. None runs, and each stays as it was, since it may be the last.
// Only one method may run at a time.
type Remains struct {
	Site    string
	Folders []string
	Standing
}

// copies leaves out any folder that has only been another site's.
func (r Remains) copies() (copies []*Copy) {
	for _, folder := range r.Folders {
		c := &Copy{Folder: folder, Site: r.Site}
		if _, err := os.Lstat(filepath.Join(folder, c.own(recordFile))); !errors.Is(err, fs.ErrNotExist) {
			c.NoteClaim(r.Standing)
			copies = append(copies, c)
		}
	}
	return copies
}

// Erasures returns those that are yet to take effect.
func (r Remains) Erasures() (waiting []Erasure) {
	for _, c := range r.copies() {
		waiting = append(waiting, r.inForce(readOrders(c.Folder).Erasures)...)
	}
	return waiting
}

// Settle carries out the erasures that are due.
func (r Remains) Settle(ctx context.Context) {
	for _, c := range r.copies() {
		if len(readOrders(c.Folder).Erasures) > 0 && c.loadOnce() == nil {
			c.believedTime() // it may have no bin whose expiry would note the clock
			c.settleErasures(func(e Erasure) error { return errors.Join(c.carryOut(ctx, e), c.eraseLast(e)) })
		}
	}
}

// ServeHTTP is as Copy.ServeHistory for all of them at once. It gives no bytes, and its erasures take the last versions too.
func (r Remains) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	query, lists := request.URL.Query(), request.URL.Path == versionsPath
	top := strings.Trim(query.Get("path"), "/")
	w.Header().Set(extentHeader, "0 0 0 0") // if there is none
	for _, c := range r.copies() {
		err := c.loadOnce()
		if err == nil {
			err = c.changeOrders(c.noteOthers)
		}
		switch {
		case err != nil:
		case lists:
			err = c.writeVersions(request.Context(), w, top, "")
		case request.Method == http.MethodPost:
			err = c.orderErasure(top, query.Get("at"), true)
		case request.Method == http.MethodDelete:
			err = c.cancelErasures(top)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	if lists {
		_, _ = io.WriteString(w, endOfVersions+"\n") // the asker notices
	} else {
		_ = json.NewEncoder(w).Encode(r.Erasures()) // likewise
	}
}

// eraseLast removes the files that stood when the folder was unpublished, if the order says so. It leaves any that the copy's own member has changed.
func (c *Copy) eraseLast(e Erasure) error {
	if !e.Last {
		return nil
	}
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range slices.Backward(c.record.names()) { // so that a folder follows its files
		had := c.record.get(name)
		if had.since.Time > e.Ended || !IsUnder(filelist.Escape(name), e.Path) {
			continue
		} else if failed := removeUnchanged(root, had.Entry); failed != nil && !errors.Is(failed, fs.ErrNotExist) {
			err = failed
			continue
		}
		c.record.set(name, copied{})
		c.record.unfit = true
	}
	for _, place := range c.allPlaces() { // nothing says which path an unfinished download was for
		err = errors.Join(err, root.RemoveAll(place+partsFolder))
	}
	return errors.Join(err, c.rewrite(root))
}

func removeUnchanged(root *os.Root, e filelist.Entry) error {
	if e.IsFolder() {
		_ = root.Remove(e.Name) // unless something is left in it
		return nil
	}
	if info, err := root.Lstat(e.Name); err != nil || !info.Mode().IsRegular() || info.Size() != e.Size {
		return err
	} else if found, err := hashOf(root, e.Name, e.Size); err != nil || found.Sum != e.Sum {
		return err
	}
	return root.Remove(e.Name)
}
