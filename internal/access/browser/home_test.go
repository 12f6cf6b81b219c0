package browser

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"testing"
)

func TestTheSearchThatFirefoxIsOfferedOutlastsTheBrowser(t *testing.T) {
	profiles, names := t.TempDir(), map[string]bool{}
	var search string
	for range 2 {
		p, err := openProfile(profiles, kinds[1])
		must(t, err)
		var g gate
		home, err := g.openHome(p, Session{Home: func(string) http.Handler { return http.NotFoundHandler() }})
		must(t, err)
		get := func(address string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			(*g.home.Load()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, address, nil))
			return w
		}
		if search == "" {
			search = regexp.MustCompile(`template="(.*)\{`).FindStringSubmatch(get(home + "opensearch.xml").Body.String())[1]
		}
		if got := get(search + "lamps").Header().Get("Location"); "http://"+homeHost+got != home+"search?q=lamps" {
			t.Errorf("a search leads to %q", got)
		}
		for _, guess := range []string{"/", "/search?q=a", "/opensearch.xml"} {
			if got := get("http://" + homeHost + guess); got.Code != http.StatusNotFound {
				t.Errorf("%s gets %v", guess, got)
			}
		}
		names[filepath.Base(p.live)] = true
		must(t, p.close())
		if left, _ := filepath.Glob(filepath.Dir(p.live)); len(left) > 0 || len(names) > 1 {
			t.Errorf("the profile was called %v, and %v is left", names, left)
		}
	}
}
