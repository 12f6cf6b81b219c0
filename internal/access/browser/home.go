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
	g.home.Store(new(withOpenSearch(s.Home(secret), "/"+secret+"/", "/"+lasting)))
	return "http://" + homeHost + "/" + secret + "/", nil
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
