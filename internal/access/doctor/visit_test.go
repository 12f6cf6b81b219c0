package doctor

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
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
		if got := visitFiles(t, "index.html", page, "fog.html", ""); !strings.Contains(got, want) {
			t.Errorf("%s gives %s", page, got)
		}
	}
}

// visitFiles takes pairs of a name and a text.
func visitFiles(t *testing.T, files ...string) string {
	folder := t.TempDir()
	for pair := range slices.Chunk(files, 2) {
		name := filepath.Join(folder, pair[0])
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte(pair[1]), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return visit(t, home.Service{Folder: folder})
}

func TestAFolderThatWasMadeForAnotherPlaceIsToldThat(t *testing.T) {
	const sound = `<a href=/>Top</a><a href="../fog?a#b">Fog</a><a href="sub\caf%C3%A9.html">Café</a><a href=sub/>All</a><a href=?p=2>More</a>` +
		`<a href=/.wick/feed>Feed</a><a href=mailto:a@b>Mail</a><img src="{{picture}}">`
	for _, c := range []struct {
		want  string
		files []string
	}{
		{"lacks: /blog/a.css, /blog/fog/.", []string{"index.html", `<link rel=stylesheet href=/blog/a.css><a href=/blog/fog/>Fog</a>`, "a.css", "", "fog/index.html", ""}},
		{"to old.example.", []string{"Default.HTM", `<meta http-equiv=Refresh content="0; URL='https://old.example/en/'">`}},
		{"is a program, index.php", []string{"index.php", "<?php"}},
		{`its folder "public" has one`, []string{"config.toml", "", "public/index.html", "<p>"}},
		{"[]", []string{"index.html", sound, "fog.html", "", "sub/cafe\u0301.html", "", "sitemap.xml", "<loc>/fog</loc>", "index.php", "", "public/index.html", "<p>"}},
		{"[]", []string{"index.html", `<base href=/sub/><a href=a.html>A</a>`, "sub/a.html", ""}},
	} {
		if got := visitFiles(t, c.files...); !strings.Contains(got, c.want) {
			t.Errorf("%q gives %s", c.files, got)
		}
	}
}

func TestAProgramThatSendsItsReadersToItsFormerAddressIsToldThat(t *testing.T) {
	for to, want := range map[string]string{"https://old.example/": "to old.example.", "/login": "[]"} {
		program := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", to)
			w.WriteHeader(http.StatusMovedPermanently)
		}))
		defer program.Close()
		if got := visit(t, home.Service{Target: program.Listener.Addr().String()}); !strings.Contains(got, want) {
			t.Errorf("%s gives %s", to, got)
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

func TestAProgramThatTurnsItsNameAwayInAnyMannerIsToldThatName(t *testing.T) {
	name := new(home.Block).Address.Host()
	redirect := func(to string) http.HandlerFunc { return http.RedirectHandler(to, http.StatusFound).ServeHTTP }
	page := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>"+text) }
	}
	for manner, inMesh := range map[string]http.HandlerFunc{
		"a redirect": redirect("http://localhost:8080/"), "https": redirect("https://" + name + "/"), "a circle": redirect("/login"),
		"a tag": page(`<meta http-equiv=refresh content="0;url=//127.0.0.1/">`), "styles": page(`<link rel=stylesheet href=//localhost/a.css>`),
		"silence": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, "an error": http.NotFound, "none": page(""),
	} {
		for _, first := range []string{"/", "/login"} {
			program := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/" && first != "/" {
					redirect(first)(w, r)
				} else if !strings.HasPrefix(r.Host, "localhost:") {
					inMesh(w, r)
				}
			}))
			if got := visit(t, home.Service{Target: program.Listener.Addr().String()}); strings.Contains(got, "Add "+name) == (manner == "none") {
				t.Errorf("%s at %s gives %s", manner, first, got)
			}
			program.Close()
		}
	}
}
