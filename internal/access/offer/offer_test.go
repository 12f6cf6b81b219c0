package offer

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/web/server"
)

func serving(handler http.HandlerFunc) *Service {
	return &Service{Host: "a.wick", Serve: func(_ context.Context, visit net.Conn) { server.ServeVisitor(visit, handler) }}
}

func send(w http.ResponseWriter, name string, size int) {
	w.Header().Set("Content-Length", strconv.Itoa(size))
	_, _ = w.Write(append([]byte(name), make([]byte, size-len(name))...))
}

func namesOf(t *testing.T, services ...*Service) (names []string) {
	for p := range Pieces(t.Context(), services) {
		if p.Index == 0 {
			names = append(names, string(bytes.TrimRight(p.Bytes, "\x00")))
		}
	}
	return names
}

func TestAProgramOffersWhatItListsForAllReadersWithLargeFilesLast(t *testing.T) {
	got := namesOf(t, serving(func(w http.ResponseWriter, r *http.Request) {
		switch name := r.URL.RequestURI(); name {
		case SitemapPath:
			fmt.Fprint(w, `<?xml version="1.0"?><sitemapindex xmlns="http://www.sitemaps.org/schemas/sitemap/0.9"><sitemap><loc>https://example.org/more.xml</loc></sitemap></sitemapindex>`)
		case "/more.xml":
			fmt.Fprint(w, "<urlset>")
			for path := range strings.FieldsSeq("http://example.org/film /song /cookie /private /missing /unsized /huge /page?a=1&amp;b=2 mailto:x /song") {
				fmt.Fprintf(w, "<url><loc>\n %s </loc></url>", path)
			}
		case "/film":
			send(w, name, 600<<10)
		case "/song":
			send(w, name, 300<<10)
		case "/huge":
			w.Header().Set("Content-Length", "100000000")
		case "/missing":
			http.NotFound(w, r)
		case "/unsized":
			fmt.Fprint(w, name)
			_ = http.NewResponseController(w).Flush()
		default:
			maps.Copy(w.Header(), map[string]http.Header{"/cookie": {"Set-Cookie": {"a=1"}}, "/private": {"Cache-Control": {"max-age=1, private"}}}[name])
			send(w, name, 100)
		}
	}))
	if want := []string{"/", "/page?a=1&b=2", "/song", "/film"}; !slices.Equal(got, want) {
		t.Errorf("it offers %q, not %q", got, want)
	}
}

func TestAFolderOffersItsSmallestFilesFirstInEachFormThatReadersGet(t *testing.T) {
	s := serving(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/text" {
			w.Header().Set("Vary", "Accept-Encoding")
		}
		send(w, r.URL.Path+" "+r.Header.Get("Accept-Encoding"), 100)
	})
	s.List = func(context.Context) iter.Seq2[string, int64] {
		return maps.All(map[string]int64{"/picture": 30, "/text": 20, "/archive": 1 << 40})
	}
	if got, want := namesOf(t, s), []string{"/text gzip", "/text ", "/picture gzip"}; !slices.Equal(got, want) {
		t.Errorf("it offers %q, not %q", got, want)
	}
}
