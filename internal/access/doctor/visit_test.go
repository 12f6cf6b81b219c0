package doctor

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

func visit(t *testing.T, s home.Service) string {
	s.Port = webPort
	return fmt.Sprint(Visit(t.Context(), network.Machine, home.Block{Name: "essays", Standing: home.Held, Services: []home.Service{s}}))
}

func TestAFrontPageThatLeadsOutOfTheMeshIsNamed(t *testing.T) {
	for page, want := range map[string]string{
		`<link rel=stylesheet href="https://Old.example/style.css"><a href=/fog>Fog</a>`: "to old.example.",
		`<link rel=canonical href="https://old.example/">`:                               "to old.example.",
		`<a href=#top>Top</a><a href="http://localhost:1313/fog/">Fog</a>`:               "to localhost:1313.",
		`<script src=//b.example/x.js></script><img src="http://a.example/y.png">`:       "to a.example, b.example.",
		`<a href=fog.html>Fog</a>, after <a href="https://poet.example/">a poet</a>`:     "[]",
		`<img src="http://friend.wick/y.png"><img src="data:,"><!-- <img src=//c.x> -->`: "[]",
	} {
		folder := t.TempDir()
		if err := os.WriteFile(filepath.Join(folder, "index.html"), []byte(page), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := visit(t, home.Service{Folder: folder}); !strings.Contains(got, want) {
			t.Errorf("%s gives %s", page, got)
		}
	}
}

func TestAProgramThatRefusesItsNameInTheMeshIsToldThat(t *testing.T) {
	for _, c := range []struct {
		inMesh, own int
		want        string
	}{{403, 200, "Add " + new(home.Block).Address.Host()}, {400, 302, "error 400"}, {401, 401, "[]"}, {200, 200, "to old.example."}} {
		program := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "text/html")
			w.WriteHeader(map[bool]int{true: c.inMesh, false: c.own}[strings.HasSuffix(r.Host, ".wick")])
			_, _ = io.WriteString(w, `<base href="https://old.example/">`)
		}))
		defer program.Close()
		if got := visit(t, home.Service{Target: program.Listener.Addr().String()}); !strings.Contains(got, c.want) {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}
