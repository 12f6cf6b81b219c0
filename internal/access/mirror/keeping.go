package mirror

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/web/server"
)

// The requests by which a first holder reads and erases a follower's history.
//
//	GET versions?path=PATH&at=TIME      a Version's line after "kept " or "lost " for each that stood then, and "end"
//	GET .wick/part/NAME?FROM+SIZE+HASH  bytes of a version that such a reply has named as kept
//	POST erasures?path=PATH&at=TIME     orders those that had ended by then to be erased; GET lists orders, and DELETE cancels
const (
	// HistoryPath begins the path of each of them. Nobody but the first holder may be answered.
	HistoryPath   = "/.wick/history/"
	historyPrefix = "/.wick/history" // which comes before the path of a part
	versionsPath  = HistoryPath + "versions"
	erasuresPath  = HistoryPath + "erasures"

	// extentHeader has the times at which the history begins and its last change came, and the span of what is erased.
	extentHeader = "Wick-History"
	// mostErasures bounds the orders that a follower stores.
	mostErasures = 1000
)

// stands reports whether a version stood at a time.
func (v Version) stands(at int64) bool {
	return v.From.Time <= at && (v.End == Current || at < v.Until.Time)
}

// versions goes through all that the copy knows a path, or what is under it, to have had. Place is set if it has the bytes.
// For a current version that is its name.
func (c *Copy) versions(root *os.Root, top string, pick func(Version) bool) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		give := func(v Version) bool {
			if !IsUnder(v.Name, top) && (v.Name != someDeleted && v.Name != anyFile || v.End != Unseen) || !pick(v) {
				return true
			}
			if info, err := root.Lstat(v.Place); err != nil || !info.Mode().IsRegular() || info.Size() != v.Size {
				v.Place = ""
			}
			return yield(v)
		}
		c.lock()
		aimed := c.goal
		c.mu.Unlock()
		unnoted := c.unwatched(top, aimed)
		if next, follows := aimed.(followed); follows { // a disk that takes no line must not hide what was missed
			unnoted = append(unnoted, c.accountFor(next).lines...)
		}
		// The present comes first. A version that ends meanwhile is then given twice, and not left out.
		for _, name := range c.record.names() {
			had := c.record.get(name)
			v := Version{Entry: had.Entry, From: had.since, End: Current, Place: name}
			if aimed != nil {
				if w := aimed.at(name); w.ends(had.Entry) {
					v.Until, v.End, v.Place = w.since.orNow(), Replaced, ""
				}
			}
			if had.Name != "" && !give(v) {
				return
			}
		}
		for name := range namesIn(aimed) {
			if w := aimed.at(name); w.live() && c.record.get(name).Entry != w.Entry && !give(Version{Entry: w.Entry, From: w.since, End: Current}) {
				return
			}
		}
		for _, v := range unnoted {
			if !give(v) {
				return
			}
		}
		for v := range c.allEnded() {
			if (!c.isOthers(v) || v.End == Unseen && c.record.get(v.Name).Name != "") && !give(v) {
				return
			}
		}
	}
}

func namesIn(g goal) iter.Seq[string] {
	if g == nil {
		return slices.Values([]string(nil))
	}
	return g.names()
}

// ServeHistory answers a request of the first holder whose path begins with HistoryPath.
func (c *Copy) ServeHistory(w http.ResponseWriter, r *http.Request) { c.serveHistory(w, r, false) }

// OwnSource returns the copy as a source of history for its own member, who may also erase at once.
func (c *Copy) OwnSource() Source {
	return Source{Dial: func(ctx context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go server.ServeHTTP(context.WithoutCancel(ctx), theirs, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.serveHistory(w, r, true) }))
		return ours, nil
	}}
}

func (c *Copy) serveHistory(w http.ResponseWriter, r *http.Request, own bool) {
	query, _ := url.ParseQuery(r.URL.RawQuery) // a part's is of another form
	top := strings.Trim(query.Get("path"), "/")
	err := errors.Join(c.Check(), c.loadOnce())
	name, isPart := strings.CutPrefix(r.URL.Path, historyPrefix+filelist.PartPrefix)
	switch {
	case err != nil:
	case isPart:
		c.servePart(w, name, r.URL.RawQuery)
	case r.URL.Path == versionsPath:
		if err = c.writeVersions(r.Context(), w, top, query.Get("at")); err == nil {
			_, _ = io.WriteString(w, endOfVersions+"\n") // the asker notices
		}
	case r.URL.Path != erasuresPath:
		http.NotFound(w, r)
	default:
		switch {
		case r.Method == http.MethodPost && own:
			err = c.eraseNow(r.Context(), top)
		case r.Method == http.MethodPost:
			err = c.orderErasure(top, query.Get("at"), false)
		case r.Method == http.MethodDelete:
			err = c.cancelErasures(top)
		}
		if err == nil {
			_ = json.NewEncoder(w).Encode(c.erasures()) // the asker notices
		}
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (c *Copy) servePart(w http.ResponseWriter, name, query string) {
	part, _ := filelist.ParsePart(query) // without a hash it finds nothing
	file, err := c.Open(name, part.Sum)
	if err != nil {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	defer file.Close()
	w.Header().Set("Content-Length", strconv.FormatInt(part.Size, 10))
	_, _ = io.Copy(w, io.NewSectionReader(file, part.From, part.Size)) // a reply that is too short closes its connection
}

func (c *Copy) writeVersions(ctx context.Context, w http.ResponseWriter, top, at string) error {
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := c.adoptBin(ctx, root); err != nil {
		return err
	}
	moment, undated := strconv.ParseInt(at, 10, 64)
	expired := expiredUntil(root)
	h, listed := &c.history, map[filelist.Sum]Version{}
	h.mu.Lock()
	began := max(h.orders.Began, time.Now().AddDate(0, 0, -BinDays).UnixMilli(), expired.UnixMilli())
	w.Header().Set(extentHeader, fmt.Sprint(began, h.latest, h.orders.Erased.From, h.orders.Erased.Until))
	h.mu.Unlock()
	lines := bufio.NewWriter(w)
	write := func(mark string, v Version) {
		v.Place = ""
		_, _ = lines.WriteString(mark + v.String() + "\n") // the asker misses the end
	}
	elsewhere := map[filelist.Sum][]Version{} // whose bytes may have gone to the bin under another name
	for v := range c.versions(root, top, func(v Version) bool { return undated != nil || v.stands(moment) }) {
		switch {
		case v.Place != "" && v.End != Current && undated == nil:
			listed[v.Sum] = v
		case v.Place == "" && !v.IsFolder() && (v.Pending() || v.Size > 0 && len(c.record.namesOf(v.Sum)) == 0):
			elsewhere[v.Sum] = append(elsewhere[v.Sum], v)
			continue
		}
		write(keptMark, v)
	}
	for v := range c.versions(root, "", func(v Version) bool { return v.Place != "" && len(elsewhere[v.Sum]) > 0 }) {
		if v.Place == "" {
			continue
		}
		for _, same := range elsewhere[v.Sum] {
			write(keptMark, same)
		}
		listed[v.Sum], elsewhere[v.Sum] = v, nil
	}
	for _, lost := range elsewhere {
		for _, v := range lost {
			write(lostMark, v)
		}
	}
	if undated == nil {
		h.mu.Lock()
		if h.listed == nil {
			h.listed = listed
		}
		maps.Copy(h.listed, listed) // another restore may still be running
		h.mu.Unlock()
	}
	_ = lines.Flush()
	return nil
}

const (
	endOfVersions = "end"
	keptMark      = "kept "
	lostMark      = "lost "
)

// HasOrders reports whether any erasure depends on what NoteClaim is told.
func (c *Copy) HasOrders() bool {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	return len(c.history.orders.Erasures) > 0
}

// erasures returns those that are yet to take effect, the earliest first.
func (c *Copy) erasures() []Erasure {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	return c.history.claim.inForce(c.history.orders.Erasures)
}

// orderErasure counts the wait from the latest of three clocks: its own, the first holder's and the mesh's.
func (c *Copy) orderErasure(top, at string, last bool) error {
	c.lock()
	failed := maps.Collect(c.failures)
	c.mu.Unlock()
	if err := c.checkBinned(top, slices.Collect(maps.Keys(failed))); err != nil { // any other is on its way there
		return err
	}
	ended, _ := strconv.ParseInt(at, 10, 64) // without it, those that the follower has heard of go
	h := &c.history
	var refusal error
	var e Erasure
	now := time.Now().UTC().Truncate(time.Second)
	c.believedTime()
	given := now
	for v := range c.allEnded() { // the clock may have been fast for some
		if v.binnedAt().After(given) {
			given = v.binnedAt()
		}
	}
	err := c.changeOrders(func(o *orders) bool {
		behind := max(time.UnixMilli(ended).Sub(now), h.claim.Behind, 0).Truncate(time.Minute)
		e = Erasure{
			Path: filelist.Escape(top), Ended: max(ended, h.latest), Given: given, Due: now.Add(behind).AddDate(0, 0, ErasureDays), Last: last,
			Claim: h.claim.Version, Beaten: int(h.claim.Rank) + 1, Invitation: h.claim.Invitation, Token: rand.Text(),
		}
		switch {
		case h.claim.Invitation == "":
			refusal = errors.New("it has not yet caught up with the mesh")
		case behind >= 24*time.Hour:
			refusal = errors.New("its date is behind this router's or the mesh's: set the clock that is wrong")
		case len(o.Erasures) == mostErasures:
			refusal = fmt.Errorf("%d erasures are waiting already", mostErasures)
		case !slices.ContainsFunc(o.Erasures, func(other Erasure) bool {
			return other.Path == e.Path && other.Ended == e.Ended && other.Last == last && !h.claim.stays(other)
		}):
			o.Erasures = append(o.Erasures, e)
			return true
		}
		return false
	})
	if err != nil { // the asker is told that it has failed
		_ = c.changeOrders(func(o *orders) bool {
			o.Erasures = slices.DeleteFunc(o.Erasures, func(other Erasure) bool { return other == e })
			return true
		})
	}
	return errors.Join(err, refusal)
}

// cancelErasures forgets those of a path and of all under it.
func (c *Copy) cancelErasures(top string) error {
	return c.changeOrders(func(o *orders) bool {
		before := len(o.Erasures)
		o.Erasures = slices.DeleteFunc(o.Erasures, func(e Erasure) bool { return IsUnder(e.Path, filelist.Escape(top)) })
		return len(o.Erasures) < before
	})
}

func (c *Copy) eraseNow(ctx context.Context, top string) error {
	if err := c.carryOut(ctx, Erasure{Path: filelist.Escape(top), Ended: math.MaxInt64}); err != nil {
		return err
	}
	if err := c.checkBinned(top, c.record.names()); err != nil {
		return err
	}
	return c.cancelErasures(top)
}

// checkBinned fails if a version that has ended still lies at its name, where no erasure would find it.
func (c *Copy) checkBinned(top string, names []string) error {
	c.lock()
	aimed := c.goal
	c.mu.Unlock()
	for _, name := range names {
		if had := c.record.get(name); had.Name != "" && aimed != nil && IsUnder(name, top) && !had.IsFolder() && aimed.at(name).ends(had.Entry) {
			return fmt.Errorf("an earlier version of %s has yet to reach its bin, as when its disk is full", name)
		}
	}
	return nil
}

func (w want) ends(had filelist.Entry) bool { return !w.leave && (w.gone || w.Entry != had) }
