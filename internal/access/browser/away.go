package browser

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/message"
)

// A window that opens a site which is away is soon shown a page that says so, and that loads its address again.
// The browser keeps it on the screen while that request waits for the site.
const (
	// reloadWithin covers a tab in the background, whose timers run once a minute.
	reloadWithin = 2 * time.Minute
	// A request that comes later than promptReload may be the member's own, in a blank window, and so does not wait.
	promptReload = 5 * time.Second
)

// awayPages has the addresses at which such a page has been shown.
type awayPages struct {
	mu    sync.Mutex
	shown map[string]awayPage
}

type awayPage struct {
	at     time.Time
	header http.Header // of the request that first led to it
}

// headerFor returns what the first request and a reload have in common. The reload may come from a private window, or after a
// logout, so it is lent nothing but the first request's word on where it came from. The page that says "away" has taken
// the place of the browser's copy, so a 304 or a range would leave the window blank.
func (p awayPage) headerFor(reload *http.Request) http.Header {
	header := p.header.Clone()
	maps.DeleteFunc(header, func(name string, values []string) bool {
		return !strings.HasPrefix(name, "Sec-Fetch-") && !slices.Equal(values, reload.Header[name])
	})
	for _, name := range []string{"If-None-Match", "If-Modified-Since", "If-Range", "Range"} {
		header.Del(name)
	}
	first, now := strings.Split(p.header.Get("Cookie"), "; "), strings.Split(reload.Header.Get("Cookie"), "; ")
	if kept := strings.Join(slices.DeleteFunc(first, func(cookie string) bool { return !slices.Contains(now, cookie) }), "; "); kept != "" {
		header.Set("Cookie", kept)
	}
	return header
}

// ask prepares a request, and returns what edits its answer. A reload gets no more than the first request had:
// the browser takes it for the site's own, and adds cookies which it keeps from the requests that other sites cause.
func (a *awayPages) ask(r *http.Request, anotherUsers func(*http.Request) bool) (edit func(*fetch.Answer)) {
	r.Header.Del(control.AwayField)
	if !opensPage(r) || r.Method != http.MethodGet {
		return func(*fetch.Answer) {}
	}
	target := targetOf(r)
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.shown, func(_ string, page awayPage) bool { return time.Since(page.at) > reloadWithin })
	page, reloads := a.shown[target]
	first, when := r.Header.Clone(), stream.AwayAtOnce
	if reloads && anotherUsers(r) { // who must not be lent the member's cookies
		return func(*fetch.Answer) {}
	} else if reloads {
		first, r.Header = page.header, page.headerFor(r)
	}
	// Without an address, Chromium would only jump to the window's fragment. The dot keeps a path from passing for a host.
	// The spelling is the browser's own, or the reload would pass for a first request.
	refresh := "; url=/." + fetch.PathAndQuery(r)
	if reloads && time.Since(page.at) < promptReload {
		when = stream.AwayAtLast
	}
	r.Header.Set(control.AwayField, string(when))
	return func(answer *fetch.Answer) {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.shown, target)
		// A page that has said that it keeps trying goes on, more slowly, while the reader's own router is cut off or busy.
		isDelayed := reloads && answer.Status == http.StatusGatewayTimeout
		if answer.Status != control.StatusAway && !isDelayed || !message.IsExcuse(answer.Header) {
			return
		}
		pause := "1"
		if isDelayed {
			pause = "15"
		} else {
			answer.Status = http.StatusServiceUnavailable
		}
		answer.Header.Set("Cache-Control", "no-store")
		if a.shown == nil {
			a.shown = map[string]awayPage{}
		}
		if len(a.shown) < mostVisits && !anotherUsers(r) {
			a.shown[target] = awayPage{time.Now(), first}
			answer.Header.Set("Refresh", pause+refresh)
		}
	}
}
