package browser

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/server"
)

const (
	// porchPath comes before the path of a page while the browser shows that it has taken the pass.
	porchPath = "/.wick-porch"
	// passName is that of a cookie which a browser neither takes nor sends where another site embeds an alias. No site sees it.
	passName = "wick-pass"

	noSuchAlias = "wick: this address only stands in for a secret link, in a browser that has opened that link, and never within another site's page.\n\nOpen the link itself."
)

// leadToAlias makes a redirect of a holder's wish for an alias. The program has not had the request.
func (g *gate) leadToAlias(answer *fetch.Answer, r *http.Request, link claim.Link) {
	if answer.Status == message.UseAlias && message.IsExcuse(answer.Header) && g.aliases.add(link) == nil {
		answer.Status = http.StatusTemporaryRedirect
		answer.Header.Set("Cache-Control", "no-store")
		answer.Header.Set("Location", "http://"+strings.Replace(strings.ToLower(r.Host), link.HostAs(r.Host), aliasOf(link), 1)+fetch.PathAndQuery(r))
	}
}

// passPorch reports whether a request may use an alias, and otherwise answers it. Only a window and the site's own pages may.
// Or sites could write a number into a browser by the links that they make it open, and read it back by trying their aliases.
func (g *gate) passPorch(w http.ResponseWriter, r *http.Request, visit discreet.Visit) bool {
	path, onPorch := strings.CutPrefix(fetch.PathAndQuery(r), porchPath+"/")
	hasPass := slices.ContainsFunc(r.CookiesNamed(passName), func(c *http.Cookie) bool { return c.Value == g.pass })
	origin, _ := message.SplitTarget(r.Header.Get("Origin"))
	redirect := func(path string) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Location", "http://"+r.Host+path)
		w.WriteHeader(http.StatusTemporaryRedirect)
	}
	switch {
	case onPorch && hasPass:
		redirect("/" + path)
	case !onPorch && !hasPass && opensPage(r) && r.Method == http.MethodGet:
		site := aliasHost.FindStringSubmatch(strings.ToLower(visit.Typed))[2]
		http.SetCookie(w, &http.Cookie{Name: passName, Value: g.pass, Domain: site, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode})
		redirect(porchPath + fetch.PathAndQuery(r))
	case !onPorch && visit.ByNickname() && (hasPass || origin == r.Host || g.isOwn(r)):
		return true
	case mayBeSaved(r):
		server.BreakOff(w)
	default:
		http.Error(w, noSuchAlias, http.StatusForbidden)
	}
	return false
}

// dropPass leaves all other cookies as they are.
func dropPass(header http.Header) {
	cookies := slices.DeleteFunc(strings.Split(strings.Join(header["Cookie"], "; "), "; "), func(c string) bool { return c == "" || strings.HasPrefix(c, passName+"=") })
	if header.Del("Cookie"); len(cookies) > 0 {
		header.Set("Cookie", strings.Join(cookies, "; "))
	}
}

// connectToPorch agrees to any tunnel to an alias, since only the WebSocket's request within shows who has opened it.
func (g *gate) connectToPorch(w http.ResponseWriter, r *http.Request) {
	browser, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		g.fail(w, r)
		return
	}
	_, _ = io.WriteString(browser, "HTTP/1.1 200 Connection established\r\n\r\n") // if the browser has left, no request comes
	server.ServeProxy(server.UntilBreak(r), relay.Through(browser, buffered), http.HandlerFunc(func(w http.ResponseWriter, within *http.Request) {
		within.Header["Proxy-Authorization"] = r.Header["Proxy-Authorization"]
		g.ServeHTTP(w, within)
	}))
}

func hostOf(r *http.Request) string { return (&url.URL{Host: r.Host}).Hostname() }
