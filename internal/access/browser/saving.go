package browser

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/server"
)

// When Chromium saves a page, it asks for the page's parts with neither the pass nor the mark. It asks in just the same way
// for what another site's saved page or certificate names. But it keeps a cache apart for each site, and a save uses its page's.
//
// So each page under an alias loads askPath, whose redirect to a secret address then lies in that site's cache alone.
// A bare request is sent to askPath. If it comes back at the secret address, it is the site's own.
// See journal/bugs/saved-page-lacks-its-pictures.md.

const (
	askPath = "/.wick/own"
	// donePath ends the page's own request, so that its scripts never see the secret address.
	donePath = askPath + "/done"
	// turnLasts is how long a browser may take to follow two redirects.
	turnLasts = 5 * time.Second
)

// savings has the bare request of each alias that is on its way round. The way does not carry its address, so they take turns.
type savings struct {
	mu    sync.Mutex
	under map[string]*saving
}

type saving struct {
	request *http.Request
	over    chan struct{}
}

// begin waits for its turn, and reports whether that came.
func (ss *savings) begin(alias string, r *http.Request) bool {
	own := &saving{r, make(chan struct{})}
	for {
		ss.mu.Lock()
		other, isFull := ss.under[alias], len(ss.under) >= mostVisits
		if other == nil && !isFull {
			if ss.under == nil {
				ss.under = map[string]*saving{}
			}
			ss.under[alias] = own
			time.AfterFunc(turnLasts, func() { ss.end(alias, own) })
		}
		ss.mu.Unlock()
		if other == nil {
			return !isFull
		}
		select {
		case <-other.over:
		case <-r.Context().Done():
			return false
		}
	}
}

// end ends one turn, or with nil whichever it is, and returns its request.
func (ss *savings) end(alias string, which *saving) *http.Request {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	current := ss.under[alias]
	if current == nil || which != nil && which != current {
		return nil
	}
	delete(ss.under, alias)
	close(current.over)
	return current.request
}

// isBare reports whether a request is the browser's own, and no page's.
func isBare(r *http.Request) bool {
	return r.Method == http.MethodGet && !slices.ContainsFunc([]string{"Accept", "Origin", "Upgrade-Insecure-Requests", "Upgrade"}, func(name string) bool { return r.Header[name] != nil })
}

func (g *gate) proofPath(alias string) string {
	return fmt.Sprintf("%s/%x", askPath, claim.Derive(sha256.Sum256([]byte(g.pass)), "wick browser proof 1", []byte(alias)))
}

// prime has a page under an alias fill its site's cache.
func (g *gate) prime(answer *fetch.Answer, alias string) {
	if g.forms != nil && answer.Status == http.StatusOK { // only Chromium needs it
		answer.Header.Add("Link", "<http://"+alias+askPath+">; rel=preload; as=image; fetchpriority=low")
	}
}

// judgeSaving answers the requests of that way round, unless it leaves them to the porch. It admits one that has come back at
// the secret address, which it turns into the request that was first made. No answer depends on whether the alias is known.
func (g *gate) judgeSaving(w http.ResponseWriter, r *http.Request, alias string, isOwn bool) (answered, admitted bool) {
	redirect := func(path, keeping string) {
		w.Header().Set("Cache-Control", keeping)
		w.Header().Set("Location", "http://"+alias+path)
		w.WriteHeader(http.StatusTemporaryRedirect)
	}
	switch path := r.URL.Path; {
	case g.forms == nil || opensPage(r):
		return false, false
	case path == askPath && isOwn && !isBare(r):
		redirect(g.proofPath(alias), "private, max-age=31536000")
	case path == donePath:
		w.WriteHeader(http.StatusNoContent)
	case path == g.proofPath(alias) && !isBare(r):
		redirect(donePath, "no-store")
	case path == g.proofPath(alias):
		first := g.savings.end(alias, nil)
		if first == nil {
			server.BreakOff(w)
			break
		}
		r.Host, r.URL, r.RequestURI = first.Host, first.URL, first.RequestURI
		return false, true
	case isOwn || !isBare(r):
		return false, false
	case path == askPath:
		// Another site's cache has no redirect. The turn stays, or a stranger could end a save's and take its place.
		server.BreakOff(w)
	case g.savings.begin(alias, r):
		redirect(askPath, "no-store")
	default:
		server.BreakOff(w)
	}
	return true, false
}
