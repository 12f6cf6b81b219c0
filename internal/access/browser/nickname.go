package browser

import (
	"html/template"
	"net/http"
	"strings"

	"lanternwick.org/wick/internal/web/server"
)

var nicknamePage = template.Must(template.New("").Parse(`<!doctype html>
<meta charset="utf-8"><meta name="color-scheme" content="light dark"><title>wick</title>
{{if .Address}}<h1><a {{.Address}}>Open {{.Typed}}</a></h1>
<p>This is one of your nicknames. If you did not type it yourself, go back: a page may be guessing at them.
{{else}}<h1>{{.Typed}} leads nowhere</h1>
<p>You have no such nickname, and {{.Cause}}.{{end}}`))

// seclude readies an answer for a page that waits for the member's click. No other page can frame it or read it, even at the same host.
func seclude(w http.ResponseWriter) {
	for name, value := range map[string]string{
		"Content-Type": "text/html; charset=utf-8", "X-Content-Type-Options": "nosniff", "Cache-Control": "no-store",
		"Content-Security-Policy": "default-src 'none'; frame-ancestors 'none'; sandbox allow-downloads allow-popups allow-popups-to-escape-sandbox",
		"Referrer-Policy":         "no-referrer", "Connection": "close",
	} {
		w.Header().Set(name, value)
	}
}

// href keeps an address as it is. As a URL, a template would write it anew.
func href(address string) template.HTMLAttr {
	return template.HTMLAttr(`href="` + template.HTMLEscapeString(address) + `"`)
}

// offerNickname answers a request for a name that is no link. Nothing tells a typed request from one that a page has
// caused, and a page could try nicknames until one led back to its own site. So a nickname leads nowhere until the
// member clicks, and to a page its answer looks like that to a wrong guess.
func (g *gate) offerNickname(w http.ResponseWriter, r *http.Request, cause error) {
	seclude(w)
	if mayBeSaved(r) {
		server.BreakOff(w)
		return
	} else if !opensPage(r) {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	status, header, err := g.askRouter(targetOf(r), r.Header["Proxy-Authorization"])
	if err != nil {
		g.fail(w, r)
		return
	}
	if status == http.StatusProxyAuthRequired {
		w.Header()["Proxy-Authenticate"] = header["Proxy-Authenticate"]
		w.WriteHeader(status)
		return
	}
	var address template.HTMLAttr
	if to := header.Get("Location"); strings.HasPrefix(to, "http://") {
		address = href(to)
	}
	w.WriteHeader(http.StatusForbidden)
	_ = nicknamePage.Execute(w, map[string]any{"Typed": r.Host, "Address": address, "Cause": cause}) // the browser may have left
}
