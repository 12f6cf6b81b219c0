package browser

import (
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/web/fetch"
)

// forms names a site to its own forms. Chromium, which is told to send no referrers, says "Origin: null" for every form,
// and many sites refuse that. But it sends no cookie with a form that another site has sent, so a cookie shows whose it is.
// So does the ownField. Neither tells a site's ports and subdomains apart, so that holds only while the browser can have pages at one of them.
// A site is here what the browser takes for one: each link, each form of a link and each alias is a site of its own.
// See journal/browser-leaks.md.
type forms struct {
	mu      sync.Mutex
	origins map[string]string // the one at which each site has pages, or "" after a second
	// mayBounce says that another site may have sent a form back to where it came from. That has the ownField too, but no cookie.
	mayBounce atomic.Bool
}

// answered notes whether a site sends another's form on.
func (f *forms) answered(r *http.Request, status int) {
	if r.Method == http.MethodPost && r.Header.Get(ownField) == "" && (status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect) {
		f.mayBounce.Store(true)
	}
}

// meet notes that the browser may have a page at an origin of a site.
func (f *forms) meet(site, origin string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if first, met := f.origins[site]; met && first != origin {
		origin = ""
	}
	f.origins[site] = origin
}

// isOnly reports whether the browser can have pages of a site at this origin alone.
func (f *forms) isOnly(site, origin string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	first, met := f.origins[site]
	return !met || first == origin
}

// inert matches the types of which a browser makes no page that could send a form.
var inert = regexp.MustCompile(`(?i)^(?:image/(?:png|jpeg|gif|webp|avif|x-icon)|(?:audio|video|font)/[\w.-]+|text/(?:css|javascript)|application/(?:json|javascript))\s*(?:;[^,]*)?$`)

// fetched notes an answer that the browser may keep, and then open as a page without asking again.
func (f *forms) fetched(r *http.Request, site string, answer *fetch.Answer) {
	kind := strings.Join(answer.Header["Content-Type"], ",")
	unchanged := answer.Status == http.StatusNotModified && kind == ""
	if r.Method == http.MethodGet && !unchanged && !inert.MatchString(kind) {
		f.meet(site, "http://"+r.Host)
	}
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
	if opensPage(r) || r.Method == http.MethodConnect {
		f.meet(site, origin)
	}
	// Where a site counts as secure, it may have cookies that other sites' forms carry. There the browser says whose a form is.
	unsaid := r.Header.Get("Origin") == "null" && r.Header.Get("Sec-Fetch-Site") == ""
	own := r.Header.Get("Cookie") != "" || r.Header.Get(ownField) != "" && !f.mayBounce.Load()
	if unsaid && r.Method == http.MethodPost && own && f.isOnly(site, origin) {
		r.Header.Set("Origin", origin)
	}
}
