package browser

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/fetch"
)

// homeHost is answered by the gate itself. No site and no nickname can have that name.
const homeHost = "wick.internal"

// openHome has the gate serve the session's home page, and returns its address, or "" if there is none.
// All commands that share a browser share the secret, since only the first one's gate is used.
func (g *gate) openHome(p *profile, s Session) (string, error) {
	if s.Home == nil {
		return "", nil
	}
	var secret, lasting string
	err := p.inTurn(func() (err error) {
		if secret, err = secretIn(filepath.Join(p.live, "home-secret")); err == nil {
			lasting, err = secretIn(p.stored + ".search")
		}
		return err
	})
	if err != nil {
		return "", err
	}
	g.homeTop.Store(new("http://" + homeHost + "/" + secret + "/"))
	g.home.Store(new(withOpenSearch(s.Home(secret), "/"+secret+"/", "/"+lasting)))
	return "http://" + homeHost + "/" + secret + "/", nil
}

// leadToOwnForm puts the home page's form in the place of an inbox's. That one looks for names before any byte leaves, and seals the file.
// No site may be told what it finds, or a page could try out names. So the form is not shown at the inbox's address.
func (g *gate) leadToOwnForm(answer *fetch.Answer, r *http.Request, link claim.Link) {
	isForm := answer.Status == http.StatusOK && r.URL.Path == "/" && slices.Contains(answer.Header["Content-Security-Policy"], inbox.FormPolicy)
	if top := g.homeTop.Load(); top != nil && isForm && opensPage(r) && r.Method == http.MethodGet && !g.anotherUsers(r) {
		answer.Status = http.StatusSeeOther
		answer.Header.Set("Cache-Control", "no-store")
		answer.Header.Set("Location", *top+"upload?link="+link.Host())
	}
}

// secretIn returns the one in a file, which it makes if need be.
func secretIn(path string) (string, error) {
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(secret) == 0 {
		secret = []byte(rand.Text())
		err = os.WriteFile(path, secret, 0o600)
	}
	return string(secret), err
}

const openSearch = `<OpenSearchDescription xmlns="http://a9.com/-/spec/opensearch/1.1/">
<ShortName>wick</ShortName><InputEncoding>UTF-8</InputEncoding>
<Url type="text/html" template="http://%s%s?q={searchTerms}"/>
</OpenSearchDescription>
`

// withOpenSearch offers Firefox the search of the home page at top. Only the member can take that up,
// so its address has to outlast the page's. It is as secret: journal/home-page.md.
func withOpenSearch(page http.Handler, top, lasting string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		at := func(path string) bool { return subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(path)) == 1 }
		switch {
		case at(top + "opensearch.xml"):
			w.Header().Set("Content-Type", "application/opensearchdescription+xml")
			fmt.Fprintf(w, openSearch, homeHost, lasting)
		case at(lasting):
			http.Redirect(w, r, top+"search?"+r.URL.RawQuery, http.StatusSeeOther)
		default:
			page.ServeHTTP(w, r)
		}
	})
}

// chromiumHome returns the preferences that lead to the home page.
func (s Session) chromiumHome() map[string]any {
	if s.home == "" {
		return nil
	}
	return map[string]any{
		"homepage": s.home, "homepage_is_newtabpage": false, "browser.show_home_button": true,
		"default_search_provider_data.template_url_data": map[string]any{"short_name": "wick", "keyword": "wick", "url": s.home + "search?q={searchTerms}"},
	}
}

// firefoxHome returns the same for Firefox, which lets no other program choose its search engine.
func (s Session) firefoxHome() string {
	if s.home == "" {
		return ""
	}
	return fmt.Sprintf("user_pref(\"browser.startup.homepage\", %q);\n", s.home)
}
