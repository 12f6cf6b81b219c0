package browser

import (
	"crypto/sha256"
	"fmt"
	"html/template"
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
	// passName is that of a cookie which a browser neither takes nor sends where another site embeds an alias. No site sees it.
	passName = "wick-pass"

	noSuchAlias = "wick: this address only stands in for a secret link, in a browser that has opened that link, and never within another site's page.\n\nOpen the link itself."
)

var porchPage = template.Must(template.New("").Parse(`<!doctype html>
<meta charset="utf-8"><meta name="color-scheme" content="light dark"><title>wick</title>
<h1><a {{.}}>Open this site</a></h1>
<p>This address stands in for a secret link, if this browser has opened that link or has a bookmark here.
If you did not choose it yourself, go back: a page may be testing where you have been.`))

// ticketFor returns the end of a query for which a window gets the pass at one alias. No page can work it out.
func (g *gate) ticketFor(alias string) string {
	ticket := claim.Derive(sha256.Sum256([]byte(g.pass)), "wick browser ticket 1", []byte(alias))
	return fmt.Sprintf("%s=%x", passName, ticket[:16])
}

// withTicket returns the address of a request's page at a host under an alias.
func (g *gate) withTicket(host, alias string, r *http.Request) string {
	path, joint := fetch.PathAndQuery(r), "?"
	if strings.Contains(path, joint) {
		joint = "&"
	}
	return "http://" + host + path + joint + g.ticketFor(alias)
}

// leadToAlias makes a redirect of a holder's wish for an alias. The program has not had the request.
func (g *gate) leadToAlias(answer *fetch.Answer, r *http.Request, link claim.Link) {
	if answer.Status == message.UseAlias && message.IsExcuse(answer.Header) && g.aliases.add(link) == nil {
		// Behind a final dot, a browser would not take the pass.
		host := strings.NewReplacer(link.HostAs(r.Host)+".", aliasOf(link), link.HostAs(r.Host), aliasOf(link)).Replace(strings.ToLower(r.Host))
		answer.Status = http.StatusTemporaryRedirect
		answer.Header.Set("Cache-Control", "no-store")
		answer.Header.Set("Location", g.withTicket(host, aliasOf(link), r))
	}
}

// passPorch reports whether a request may use an alias, and otherwise answers it. Only the site's own pages may, and a window
// that has come by the link or by the member's click. Or sites could write a number into a browser by the links that they make
// it open, and read it back by trying their aliases, even in a private window.
func (g *gate) passPorch(w http.ResponseWriter, r *http.Request, visit discreet.Visit) bool {
	alias := visit.TypedSite()
	path, hasTicket := strings.CutSuffix(fetch.PathAndQuery(r), g.ticketFor(alias))
	hasPass := slices.ContainsFunc(r.CookiesNamed(passName), func(c *http.Cookie) bool { return c.Value == g.pass })
	fromOwnPage := isUnder(alias, r.Header.Get("Origin")) || isUnder(alias, r.Referer()) || g.isOwn(r)
	switch mayAsk := g.due.arrives(r) || hasPass || fromOwnPage || g.savings.admits(r, alias); {
	case hasTicket:
		target := "http://" + r.Host + path[:len(path)-len("?")]
		g.due.expect(target)
		http.SetCookie(w, &http.Cookie{Name: passName, Value: g.pass, Domain: alias, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode})
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Location", target)
		w.WriteHeader(http.StatusTemporaryRedirect)
	case mayAsk && visit.ByNickname():
		return true
	case mayBeSaved(r):
		server.BreakOff(w)
	case !mayAsk && r.Method == http.MethodGet:
		seclude(w)
		w.WriteHeader(http.StatusForbidden)
		_ = porchPage.Execute(w, href(g.withTicket(r.Host, alias, r))) // the browser may have left
	default:
		seclude(w) // or the browser's request for this page's icon would pass for the site's own
		http.Error(w, noSuchAlias, http.StatusForbidden)
	}
	return false
}

// isUnder reports whether an address is at any port or subdomain of an alias.
func isUnder(alias, address string) bool {
	from, err := message.ParseAddress(address)
	if err != nil {
		return false
	}
	parts := aliasHost.FindStringSubmatch(strings.ToLower(from.Hostname()))
	return parts != nil && parts[2] == alias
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
