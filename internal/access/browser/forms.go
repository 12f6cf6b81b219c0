package browser

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
)

// forms names a site to its own forms. Chromium, which is told to send no referrers, says "Origin: null" for every form,
// and many sites refuse that. But it sends no cookie with a form that another site has sent, so a cookie shows whose it is.
// So does the ownField. Neither tells a site's ports and subdomains apart, so that holds only while the browser has met one of them.
// A site is here what the browser takes for one: each link, each form of a link and each alias is a site of its own.
// See journal/browser-leaks.md.
type forms struct {
	mu      sync.Mutex
	origins map[string]string // the one by which each site was asked, or "" after a second
	// mayBounce says that another site may have sent a form back to where it came from. That has the ownField too, but no cookie.
	mayBounce atomic.Bool
}

// answered notes whether a site sends another's form on.
func (f *forms) answered(r *http.Request, status int) {
	if r.Method == http.MethodPost && r.Header.Get(ownField) == "" && (status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect) {
		f.mayBounce.Store(true)
	}
}

// meet notes that the browser asks a site for something by an origin, and reports whether it has used no other.
func (f *forms) meet(site, origin string) (only bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if first, met := f.origins[site]; met && first != origin {
		origin = ""
	}
	f.origins[site] = origin
	return origin != ""
}

// name takes a request with no alias in it any more, and the site as the browser has named it.
func (f *forms) name(r *http.Request, site string) {
	origin := "http://" + r.Host
	if r.Method == http.MethodConnect {
		// A WebSocket on the site's own port is no page, but anything else may be https.
		origin = "http://" + strings.TrimSuffix(r.Host, ":80")
		if !strings.HasSuffix(r.Host, ":80") {
			f.mayBounce.Store(true)
		}
	}
	// Where a site counts as secure, it may have cookies that other sites' forms carry. There the browser says whose a form is.
	unsaid := r.Header.Get("Origin") == "null" && r.Header.Get("Sec-Fetch-Site") == ""
	own := r.Header.Get("Cookie") != "" || r.Header.Get(ownField) != "" && !f.mayBounce.Load()
	if f.meet(site, origin) && unsaid && r.Method == http.MethodPost && own {
		r.Header.Set("Origin", origin)
	}
}
