package browser

import (
	"maps"
	"net/http"
	"sync"
	"time"
)

// arriveWithin is how long a browser may take to follow a redirect. It is short, since any window may use an arrival that is left over.
const arriveWithin = 2 * time.Second

// arrivals has the addresses to which a ticket has just led. Each admits one request for a page,
// so that a window which keeps no cookies gets in, and its page is never shown the ticket.
type arrivals struct {
	mu    sync.Mutex
	since map[string]time.Time
}

func (a *arrivals) expect(target string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.since == nil {
		a.since = map[string]time.Time{}
	}
	maps.DeleteFunc(a.since, func(_ string, since time.Time) bool { return time.Since(since) > arriveWithin })
	if len(a.since) < mostVisits {
		a.since[target] = time.Now()
	}
}

// arrives reports whether a request is expected, which it then is no longer.
func (a *arrivals) arrives(r *http.Request) bool {
	if !opensPage(r) || r.Method != http.MethodGet {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	since, expected := a.since[targetOf(r)]
	delete(a.since, targetOf(r))
	return expected && time.Since(since) <= arriveWithin
}
