package browser

import (
	"cmp"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/web/fetch"
)

const (
	// checkLasts is how long a page may take from its request to those for its parts.
	checkLasts = 10 * time.Second
	mostParts  = 12
	// A picture is taken for a logo if it is small, or among a visit's first requests. Some room is left for other parts.
	logoSize, firstRequests, logoRoom = 10 << 10, 4, 8
	// mostUnused is how many pages in a row may do without a part before it is forgotten.
	mostUnused = 2
)

// partOfPage matches the types that are loaded with a document.
var partOfPage = regexp.MustCompile(`^(text/css|text/javascript|image/|font/)`)

// parts are the styles, scripts, fonts and logos that a folder's pages seem to share.
// The browser would ask about them once the next page has come, and wait a second round trip. The gate asks
// along with that page, and has the answers ready. See journal/later-pages.md.
type parts struct {
	mu       sync.Mutex
	byTarget map[string]*part
	requests int
}

type part struct {
	request http.Header // which asks whether the browser's copy is current
	check   *check
	unused  int
}

type check struct {
	began  time.Time
	tag    string
	answer func() http.Header // waits, and is nil unless the copy is current
}

// watch takes a request of the visit, and returns a function for its answer.
func (ps *parts) watch(target string, request http.Header) func(*fetch.Answer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.requests++
	early := ps.requests <= firstRequests
	return func(a *fetch.Answer) {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		size, _ := strconv.Atoi(a.Header.Get("Content-Length")) // a 304 has none, nor a type
		isLogo := (early || size <= logoSize) && len(ps.byTarget) < logoRoom
		kind := cmp.Or(a.Header.Get("Content-Type"), request.Get("Accept"))
		shared := ps.byTarget[target] != nil || partOfPage.MatchString(kind) && (isLogo || !strings.HasPrefix(kind, "image/"))
		delete(ps.byTarget, target)
		if shared && len(ps.byTarget) < mostParts && a.OfFolder() {
			p := &part{request: request.Clone()}
			p.request.Set("If-None-Match", a.Header.Get("Etag"))
			ps.byTarget[target] = p
		}
	}
}

// checkAll asks about the parts along with a page. No check outlasts the next page, which may be from after an edit.
func (ps *parts) checkAll(ask func(target string, request http.Header) (int, http.Header, error)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for target, p := range ps.byTarget {
		if p.unused == mostUnused {
			delete(ps.byTarget, target)
			continue
		}
		p.unused++
		p.check = &check{time.Now(), p.request.Get("If-None-Match"), sync.OnceValue(func() http.Header {
			if status, answer, _ := ask(target, p.request); status == http.StatusNotModified {
				return answer
			}
			return nil
		})}
		go p.check.answer()
	}
}

func (c *check) isRecent() bool { return c != nil && time.Since(c.began) < checkLasts }

// unchanged returns the fields of a 304 for a request, if a check has given one.
func (ps *parts) unchanged(target string, request http.Header) http.Header {
	ps.mu.Lock()
	var c *check
	// A reload has Cache-Control, and wants the site's own word.
	if p := ps.byTarget[target]; p != nil && p.check.isRecent() && p.check.tag == request.Get("If-None-Match") && request.Get("Cache-Control") == "" {
		c, p.check, p.unused = p.check, nil, 0
	}
	ps.mu.Unlock()
	if c == nil {
		return nil
	}
	return c.answer()
}
