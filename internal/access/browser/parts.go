package browser

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/web/along"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/server"
)

const (
	// partsLast is how long a page may take from its answer to its requests for its parts.
	partsLast = 10 * time.Second
	// marksLast is shorter than a visit's key lasts. Without that key, a request that names earlier parts would wait for its handshake.
	marksLast = 4 * time.Minute
	// trialPages is how many pages bring their parts before the browser has shown that it can use them.
	trialPages = 4
)

// parts are those that have come along with a visit's latest page. A part answers one request, and none after another
// page has come, so that no page has a part from before it was read. See journal/parts-come-along.md.
type parts struct {
	mu       sync.Mutex
	opening  int // pages that have been asked for, and have had no answer
	opened   int // pages that have had one
	latest   map[string]*arriving
	password string // that their page has given the proxy

	marks   []string // of the parts that the browser has been given, the latest last
	askedAt time.Time
}

// arriving is a part on its way.
type arriving struct {
	along.Listed
	answer *along.Answer // nil if it was cut off
	done   chan struct{}
}

// open notes a page's request, and adds the fields that ask for its parts if those are wanted. Whoever calls it must then
// call answered once, with the parts that are on their way. That reports whether they can be used.
func (ps *parts) open(header http.Header, password string, wanted bool) (answered func([]*arriving) bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if time.Since(ps.askedAt).Abs() > marksLast {
		ps.marks = nil
	}
	ps.askedAt = time.Now().Round(0) // the wall clock also runs while a laptop sleeps
	if wanted && ps.opening == 0 {
		header.Set(along.AskField, "1")
		if len(ps.marks) > 0 {
			header.Set(along.HasField, strings.Join(slices.Sorted(slices.Values(ps.marks)), " "))
		}
	}
	ps.opening++
	before := ps.opened
	return func(coming []*arriving) bool {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		overtaken := ps.opened != before // that page may have been read later than these parts
		ps.opening, ps.opened, ps.latest = ps.opening-1, ps.opened+1, nil
		if overtaken || len(coming) == 0 {
			return false
		}
		ps.latest, ps.password = map[string]*arriving{}, password
		for _, p := range coming {
			ps.latest[p.Target] = p
		}
		time.AfterFunc(partsLast, func() { ps.drop(before + 1) })
		return true
	}
}

func (ps *parts) drop(page int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.opened == page {
		ps.latest = nil
	}
}

// has reports whether a part is on its way for a request.
func (ps *parts) has(r *http.Request) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.latest[fetch.PathAndQuery(r)] != nil
}

// take waits for the answer to a request, and returns nil if the site has to be asked.
func (ps *parts) take(r *http.Request) *along.Answer {
	ps.mu.Lock()
	p := ps.latest[fetch.PathAndQuery(r)]
	if p == nil || !isPlain(r) || r.Header.Get("Proxy-Authorization") != ps.password {
		ps.mu.Unlock()
		return nil
	}
	delete(ps.latest, fetch.PathAndQuery(r))
	ps.mu.Unlock()
	select {
	case <-p.done:
	case <-server.UntilBreak(r).Done():
		return nil
	}
	switch a := p.answer; {
	case a == nil:
	case a.Header.Get("Etag") != "" && a.Header.Get("Etag") == r.Header.Get("If-None-Match"):
		return a.NotModified()
	case a.Status == http.StatusOK && strings.Contains(r.Header.Get("Accept-Encoding"), a.Header.Get("Content-Encoding")):
		return a
	}
	return nil
}

// isPlain reports whether a request would get the answer that its page has brought. A reload wants the site's own word.
func isPlain(r *http.Request) bool {
	special := slices.ContainsFunc([]string{"Cache-Control", "Range", "If-Match", "If-Unmodified-Since"}, func(name string) bool { return r.Header[name] != nil })
	return r.Method == http.MethodGet && !special && !strings.Contains(r.Header.Get("Accept"), "text/html")
}

// note takes each answer that the browser gets for a part, by either way.
func (ps *parts) note(a *fetch.Answer) {
	mark := along.Mark(a.Header.Get("Etag"))
	if !a.OfFolder() || a.Status != http.StatusOK && a.Status != http.StatusNotModified || mark == "" {
		return
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.marks = append(slices.DeleteFunc(ps.marks, func(m string) bool { return m == mark }), mark)
	ps.marks = ps.marks[max(len(ps.marks)-along.MostParts, 0):]
}

// wantsParts judges a page's request. Parts answer only a site's own requests, which a Chromium without the extension never shows.
func (g *gate) wantsParts(r *http.Request) bool {
	reloadsAll := strings.Contains(r.Header.Get("Cache-Control"), "no-cache")
	return (g.pages.Add(1) <= trialPages || g.owns.Load()) && r.Method == http.MethodGet && !reloadsAll
}

// sendPart frames a part anew, since a site may have made the parcel by hand.
func sendPart(w http.ResponseWriter, part *along.Answer, edit func(*fetch.Answer)) {
	fetch.DropHopByHop(part.Header)
	edit(&fetch.Answer{Status: part.Status, Header: part.Header})
	w.Header()["Content-Type"] = nil // or net/http would guess one
	maps.Copy(w.Header(), part.Header)
	w.Header().Set("Connection", "close")
	w.WriteHeader(part.Status)
	_, _ = w.Write(part.Body) // the browser may have left
}
