package browser

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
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
	var secret []byte
	err := p.inTurn(func() (err error) {
		path := filepath.Join(p.live, "home-secret")
		if secret, err = os.ReadFile(path); errors.Is(err, fs.ErrNotExist) || err == nil && len(secret) == 0 {
			secret = []byte(rand.Text())
			return os.WriteFile(path, secret, 0o600)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	g.home.Store(new(s.Home(string(secret))))
	return "http://" + homeHost + "/" + string(secret) + "/", nil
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
