package folder

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// listText returns what readers get of a folder. A file in doubt has neither size nor hash, and one that is pending no hash.
func listText(e edition.Edition, f edition.Folder, pending map[string]int64) []byte {
	var entries []filelist.Entry
	for name, content := range e.List(f) {
		entry := entryOf(name, content)
		if size, unhashed := pending[name]; unhashed && content.IsFile() {
			entry = filelist.Entry{Name: name, Size: size}
		}
		if !entry.IsWithheldFront() {
			entries = append(entries, entry)
		}
	}
	return filelist.Append(make([]byte, 0, 100*len(entries)), entries)
}

// ListSum returns the hexadecimal hash of a folder's list in an edition.
func ListSum(e edition.Edition, f edition.Folder) string {
	return filelist.Sum(sha256.Sum256(listText(e, f, nil))).String()
}

// scanForList answers the request itself if there can be no list just now.
func (v *view) scanForList(w http.ResponseWriter, r *http.Request) (o outcome, ok bool) {
	// A follower has nothing to hash, but keeps the same rests, or any reader could tell when the first holder is off.
	if ticket := r.Header.Get(filelist.VerifyHeader); ticket != "" {
		if round := v.verify(ticket); !round.awaitFor(v.ctx, v.errand, v.patience()) {
			w.Header().Set(filelist.VerifyHeader, round.value)
			w.WriteHeader(http.StatusAccepted)
			return o, false
		}
	}
	unchecked := v.unchecked
	scan := func() {
		if v.unchecked = unchecked; !v.catchUp() {
			o = v.awaitScan(v.ctx, withHashes)
		}
		v.refresh()
	}
	v.errand.aside(elsewhere, func() {
		if scan(); v.hasContested() { // the merge that brought those may have come after the scan
			scan()
		}
	})
	if v.Copy != nil {
		return outcome{}, true
	}
	for name := range o.pending {
		o.filling = o.filling || len(v.holder.Edition().At(v.pathOf(name))) == 0
	}
	switch {
	case o.err != nil, o.faulty, o.away && (!v.site().Followed() || len(v.records.places) == 0): // nobody could give what is away
		unavailable(w)
	case o.filling:
		catchingUp(w)
	default:
		return o, true
	}
	return o, false
}

func (v *view) hasContested() bool {
	for _, entries := range v.stamped.Under(v.pathOf("")) {
		if entries.Contested() {
			return true
		}
	}
	return false
}

// catchUp reports whether the first holder has scanned in a follower's place.
func (v *view) catchUp() bool {
	if !v.unchecked {
		return false
	}
	v.unchecked = !v.site().CatchUp(v.ctx)
	return !v.unchecked
}

// lists reports whether readers may have names. It never depends on what the folder has, since a front page is gone during each build.
func (h *Handler) lists() bool { return h.Listed || h.OneFile }

// countStuck counts the files that will get no hash by waiting.
func (v *view) countStuck(o outcome) (stuck int) {
	lost := losses(v.Away())
	for name, content := range v.holder.Edition().List(v.Folder) {
		_, pending := o.pending[name]
		if content.Kind == edition.Unknown && !entryOf(name, content).IsWithheldFront() || (pending || content.Kind == edition.Unhashed) && lost.cover(name) {
			stuck++
		}
	}
	return stuck
}

// mayList answers the request itself unless the visitor can have all names now.
func (v *view) mayList(w http.ResponseWriter, r *http.Request) (o outcome, stuck int, ok bool) {
	if !v.lists() && !v.peer {
		http.Error(w, "This site does not list its files.", http.StatusForbidden)
		return o, 0, false
	}
	o, ok = v.scanForList(w, r)
	if !ok {
		return o, 0, false
	} else if !v.holder.Serving() && !v.peer || v.awaitEdition() != nil {
		catchingUp(w)
		return o, 0, false
	}
	v.errand.aside(elsewhere, func() { stuck = v.countStuck(o) })
	return o, stuck, true
}

// serveList answers with the names, sizes and hashes of all that is published.
func (v *view) serveList(w http.ResponseWriter, r *http.Request) {
	v.unchecked = v.Copy != nil && !v.peer
	o, stuck, ok := v.mayList(w, r)
	if !ok {
		return
	}
	after, withFirst := strings.CutPrefix(r.URL.RawQuery, filelist.FirstQuery)
	token, ok := v.token(w, r, after)
	if !ok {
		return
	}
	list, done, err := v.share(v.errand, fmt.Sprint("list ", v.holder.Edition().Latest(), o.pending), func() (text []byte, _ error) {
		v.errand.aside(elsewhere, func() { text = listText(v.holder.Edition(), v.Folder, o.pending) })
		return text, nil
	})
	defer done()
	if err != nil {
		unavailable(w)
		return
	}
	if token != "" {
		w.Header().Set(filelist.EditionHeader, token)
	}
	if v.unchecked {
		w.Header().Set(filelist.UncheckedHeader, "1")
	}
	if stuck > 0 {
		w.Header().Set(filelist.FaultHeader, strconv.Itoa(stuck))
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	v.sendList(w, r, list, withFirst && !o.away)
}

// token answers the request itself if the mirror must not have this holder's files.
func (v *view) token(w http.ResponseWriter, r *http.Request, after string) (token string, ok bool) {
	var err error
	v.errand.aside(elsewhere, func() { token, err = v.site().Token(v.holder.Edition(), after, r.Header.Get(filelist.ListHeader)) })
	switch {
	case errors.Is(err, ErrUnordered):
		w.Header().Set(filelist.UnorderedHeader, "1")
		return token, true
	case errors.Is(err, ErrOlder):
		http.Error(w, "Your copy is newer than this router's.", http.StatusConflict)
	case err != nil:
		catchingUp(w)
	}
	return token, err == nil
}

func (v *view) sendList(w http.ResponseWriter, r *http.Request, list *body, withFirst bool) {
	tag := v.tag(list.sum).header()
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("Vary", "Accept-Encoding")
	w.Header().Set("ETag", "W/"+tag)
	if strings.Contains(r.Header.Get("If-None-Match"), tag) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	var first []filelist.Entry
	var more int64
	if withFirst {
		first, more = filelist.First(filelist.Entries(list.bytes))
	}
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		packed, done, err := v.share(v.errand, "packed "+tag, func() (packed []byte, _ error) {
			v.errand.aside(elsewhere, func() { packed = pack(list.bytes) })
			return packed, nil
		})
		defer done()
		if err != nil { // nobody waits for the reply
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		list = packed
	}
	if withFirst {
		w.Header().Set(filelist.LengthHeader, strconv.Itoa(len(list.bytes)))
	}
	w.Header().Set("Content-Length", strconv.FormatInt(int64(len(list.bytes))+more, 10))
	if _, err := w.Write(list.bytes); err != nil || r.Method == http.MethodHead {
		return
	}
	for _, entry := range first {
		if v.sendFirst(w, entry) != nil { // if one has changed, the reply is cut off and the mirror asks for the rest
			return
		}
	}
}

func (v *view) sendFirst(w io.Writer, e filelist.Entry) error {
	file, err := v.exact(e)
	if err != nil {
		return err
	}
	defer file.close()
	_, err = io.Copy(w, file.reader())
	return err
}

func pack(data []byte) []byte {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // neither the level nor a buffer can fail
	_, _ = packer.Write(data)
	packer.Close()
	return packed.Bytes()
}
