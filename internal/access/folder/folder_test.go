//go:build unix

package folder

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	secret      = "not for visitors"
	awkwardName = `a:b <img src=x>"&#?%.txt`
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func site(t testing.TB) *Handler {
	outside := t.TempDir()
	dir := filepath.Join(outside, "site")
	for name, text := range map[string]string{
		"../outside.txt": secret, ".env": secret, ".git/config": secret, "essays/.draft": secret,
		"poem.txt": "0123456789", "essays/index.html": "<p>essays", awkwardName: "awkward", "plain/é.md": "accent",
	} {
		name = filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(name), 0o700))
		must(t, os.WriteFile(name, []byte(text), 0o600))
	}
	for name, target := range map[string]string{
		"latest": "poem.txt", "bad-up": "..", "bad-out": "../outside.txt", "bad-absolute": filepath.Join(outside, "outside.txt"),
		"bad-env": ".env", "bad-git": ".git", "bad-loop": "bad-loop", "plain/index.html": "../.env",
	} {
		must(t, os.Symlink(target, filepath.Join(dir, name)))
	}
	must(t, syscall.Mkfifo(filepath.Join(dir, "bad-pipe"), 0o600))
	return &Handler{Path: dir, TagKey: []byte("key"), Listed: true}
}

func get(h *Handler, path string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.URL.Path = path
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	reply := httptest.NewRecorder()
	h.ServeHTTP(reply, request)
	return reply
}

func TestPublishedFiles(t *testing.T) {
	h := site(t)
	for path, want := range map[string]string{
		"/poem.txt": "0123456789", "/latest": "0123456789", "/essays/": "<p>essays", "/essays/index": "<p>essays", "/" + awkwardName: "awkward", "/plain/é.md": "accent",
	} {
		if reply := get(h, path); reply.Code != http.StatusOK || reply.Body.String() != want {
			t.Errorf("%s: %d %q", path, reply.Code, reply.Body)
		}
	}
	if to := get(h, "//essays").Header().Get("Location"); to != "/essays/" {
		t.Errorf("a folder without its slash redirects to %q", to)
	}
}

var unpublished = []string{
	"/.env", "/.git/", "/.git/config", "/essays/.draft", "/../outside.txt", "/essays/../.env", "/bad-up/outside.txt", "/bad-up/site/poem.txt",
	"/bad-out", "/bad-absolute", "/bad-env", "/bad-git/config", "/bad-loop", "/bad-pipe", "/plain/index.html", "/plain/index", "/essays/index/", "/poem.txt\x00",
	"/" + strings.Repeat("a", 253), // which is too long with an ending
}

func TestUnpublishedLooksMissing(t *testing.T) {
	h := site(t)
	missing := get(h, "/missing").Body.String()
	for _, path := range unpublished {
		if reply := get(h, path); reply.Code != http.StatusNotFound || reply.Body.String() != missing {
			t.Errorf("%q: %d %q", path, reply.Code, reply.Body)
		}
	}
}

func TestListing(t *testing.T) {
	page := get(site(t), "/").Body.String()
	for _, want := range []string{`href="./essays/"`, `href="./latest"`, `href="./a:b%20%3Cimg%20src=x%3E%22&amp;%23%3F%25.txt"`} {
		if !strings.Contains(page, want) {
			t.Errorf("no %s in\n%s", want, page)
		}
	}
	for _, unwanted := range []string{"<img", ".env", ".git", "bad-"} {
		if strings.Contains(page, unwanted) {
			t.Errorf("%s in\n%s", unwanted, page)
		}
	}
}

func TestDownloadResumesUnlessTheFileChanged(t *testing.T) {
	h := site(t)
	tag := get(h, "/poem.txt").Header().Get("ETag")
	if reply := get(h, "/poem.txt", "Range", "bytes=6-", "If-Range", tag); reply.Code != http.StatusPartialContent || reply.Body.String() != "6789" {
		t.Errorf("resumed: %d %q", reply.Code, reply.Body)
	}
	poem := filepath.Join(h.Path, "poem.txt")
	must(t, os.WriteFile(poem, []byte("abcdefghij"), 0o600))
	must(t, os.Chtimes(poem, time.Time{}, time.Now().Add(time.Second)))
	if reply := get(h, "/poem.txt", "Range", "bytes=6-", "If-Range", tag); reply.Body.String() != "abcdefghij" {
		t.Errorf("resumed after a change: %d %q", reply.Code, reply.Body)
	}
}

func TestFileTimesCannotBeProbed(t *testing.T) {
	h := site(t)
	for header, date := range map[string]string{
		"If-Modified-Since": "Fri, 01 Jan 2100 00:00:00 GMT", "If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT",
	} {
		if reply := get(h, "/poem.txt", header, date); reply.Code != http.StatusOK {
			t.Errorf("%s: %d", header, reply.Code)
		}
	}
	other := &Handler{Path: h.Path, TagKey: []byte("another key")}
	if get(h, "/poem.txt").Header().Get("ETag") == get(other, "/poem.txt").Header().Get("ETag") {
		t.Error("anyone can compute the tag from a guessed time")
	}
}

// madeUpDate is the only date that a reply may hold.
var madeUpDate = regexp.MustCompile(`Last-Modified: \w+, \d+ \w+ (1980|202[01]) [\d:]+ GMT\r\n`)

func TestRepliesTellNothingAboutTheHost(t *testing.T) {
	h := site(t)
	for _, line := range []string{"GET /poem.txt", "HEAD /", "GET /essays", "GET /missing", "PUT /poem.txt", "OPTIONS *", "GET %"} {
		visitor, served := net.Pipe()
		returned := make(chan struct{})
		go func() { h.Serve(served); close(returned) }()
		_, err := io.WriteString(visitor, line+" HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
		must(t, err)
		reply, err := io.ReadAll(visitor)
		must(t, err)
		<-returned
		if !strings.HasPrefix(string(reply), "HTTP/1.1 ") {
			t.Errorf("%s: %q", line, reply)
		}
		for _, leak := range []string{"Date:", "Last-Modified:", "Server:", "GMT", h.Path} {
			if strings.Contains(madeUpDate.ReplaceAllString(string(reply), ""), leak) {
				t.Errorf("%s: %s in\n%s", line, leak, reply)
			}
		}
	}
}

func FuzzPath(f *testing.F) {
	h := site(f)
	for _, path := range unpublished {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		if body := get(h, path).Body.String(); strings.Contains(body, secret) || strings.Contains(body, h.Path) {
			t.Fatalf("%q shows %q", path, body)
		}
	})
}

// visitor sends fixed bytes, and keeps what comes back.
type visitor struct {
	net.Conn
	sent     io.Reader
	received *strings.Builder
}

func (v visitor) Read(p []byte) (int, error)  { return v.sent.Read(p) }
func (v visitor) Write(p []byte) (int, error) { return v.received.Write(p) }

func visit(h *Handler, sent string) string {
	conn, _ := net.Pipe()
	v := visitor{conn, strings.NewReader(sent), new(strings.Builder)}
	h.Serve(v)
	return v.received.String()
}

// net/http answers some requests by itself, so this goes in at the connection.
func FuzzVisitor(f *testing.F) {
	h := site(f)
	for _, header := range []string{"", "Expect: x\r\n", "Expect: 100-continue\r\nContent-Length: 1\r\n", "Range: bytes=1-2,4-,99-\r\n", "If-Range: x\r\nRange: x\r\n", "Transfer-Encoding: x\r\n"} {
		f.Add("GET /poem.txt HTTP/1.1\r\nHost: a\r\n" + header + "\r\nHEAD /plain HTTP/1.0\r\n" + header + "\r\n")
		f.Add("GET / HTTP/1.1\r\nHost: a\r\n\r\nOPTIONS * HTTP/1.0\r\n" + header + "\r\n")
	}
	f.Fuzz(func(t *testing.T, sent string) {
		got := madeUpDate.ReplaceAllString(visit(h, sent), "")
		if strings.Contains(strings.ToLower(sent), "if-modified-since") { // the date then follows the visitor's own
			got = strings.ReplaceAll(got, "Last-Modified:", "")
		}
		for _, private := range []string{secret, h.Path, "\r\nDate:", "\r\nLast-Modified:"} {
			if strings.Contains(got, private) && !strings.Contains(sent, private) {
				t.Fatalf("%q shows %q", sent, got)
			}
		}
	})
}

func TestAFileMayHoldADate(t *testing.T) {
	const mail = "From: ada\r\nDate: today\r\n"
	h := site(t)
	must(t, os.WriteFile(filepath.Join(h.Path, "mail"), []byte(mail), 0o600))
	if got := visit(h, "GET /mail HTTP/1.0\r\n\r\n"); !strings.HasSuffix(got, mail) {
		t.Errorf("got %q", got)
	}
}
