package program

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// statusPage starts as Apache's does.
const statusPage = "<html><head>\n<title>Apache Status</title>\n</head><body>\n<h1>Apache Server Status for marta.example (via 127.0.0.1)</h1>"

var wiki = Visitor{Link: claim.Link{Block: claim.Address{1}}}

// statusUnder is an Apache that shows its status page under one name, while it is turned on.
func statusUnder(t *testing.T, host string, on *atomic.Bool) *Program {
	address := webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Server", "Apache"); on.Load() && r.Host == host && strings.HasPrefix(path.Clean(r.URL.Path), "/server-status") {
			fmt.Fprint(w, statusPage)
		} else {
			fmt.Fprint(w, "an essay")
		}
	})
	return local(home.Service{Port: 80, Target: address.String()})
}

func TestAPrivatePageIsJudgedUnderTheVisitorsNameAndAtOnce(t *testing.T) {
	const last = "Connection: close\r\n\r\n"
	for _, host := range []string{wiki.Link.Host(), "intranet.example:8080"} {
		for _, request := range []string{
			"GET /server-status HTTP/1.1\r\nHost: *\r\n" + last,
			"GET /a/..//%73erver-status/b?auto HTTP/1.1\nhOsT:*\n" + last,
			"GET http://*/server-status HTTP/1.1\r\nHost: other\r\n" + last,
			"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 40000\r\n\r\n" + strings.Repeat("x", 40000) + "GET /server-status HTTP/1.1\r\nHost: *\r\n" + last,
		} {
			var on atomic.Bool
			p, request := statusUnder(t, host, &on), strings.ReplaceAll(request, "*", host)
			if got := visit(t, p, wiki, request); !strings.HasSuffix(got, "an essay") {
				t.Fatalf("with the page off, %.60q got %q", request, got)
			}
			if on.Store(true); strings.Contains(visit(t, p, wiki, request), "marta") {
				t.Errorf("%.60q got the page", request)
			}
			if othersOut := p.Check(t.Context()) != nil; othersOut != (host == wiki.Link.Host()) {
				t.Errorf("under %s, other visitors are kept out: %v", host, othersOut)
			}
		}
	}
}

func TestAPrivatePageIsTriedAsTheVisitorAskedForIt(t *testing.T) {
	var on, used atomic.Bool
	for request, admits := range map[string]func(*http.Request) bool{
		"/server-status HTTP/1.0\r\nAuthorization: Basic YTpi":       func(r *http.Request) bool { _, _, given := r.BasicAuth(); return given },
		"/server-status HTTP/1.0\r\nCookie: in=1\r\nRange: bytes=9-": func(r *http.Request) bool { return len(r.Cookies()) > 0 },
		"/server-status HTTP/1.0\r\nX: a\r\n \u00a0\r\nCookie: in=1": func(r *http.Request) bool { return len(r.Cookies()) > 0 },
		"/server-status HTTP/1.0\r\nX: a\r\n \r\nCookie: in=1":       func(r *http.Request) bool { return len(r.Cookies()) > 0 },
		"/server-status HTTP/1.0\r\nCookie: in=1\r\n 2":              func(r *http.Request) bool { return r.Header.Get("Cookie") == "in=1 2" },
		"/server-status/ HTTP/1.0":                                   func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/") },
		"//server-status?auto HTTP/1.0":                              func(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "//") },
		"/server-status HTTP/1.0\r\nAuthorization: Once": func(r *http.Request) bool {
			return r.Header.Get("Authorization") != "" && (!on.Load() || !used.Swap(true))
		},
	} {
		p := local(home.Service{Port: 80, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !admits(r):
				w.WriteHeader(http.StatusUnauthorized)
			case on.Load():
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader(statusPage))
			default:
				fmt.Fprint(w, "an essay")
			}
		}).String()})
		for _, shown := range []bool{false, true} {
			on.Store(shown)
			if got := visit(t, p, wiki, "GET "+request+"\r\n\r\n"); (got == "") != shown {
				t.Errorf("with the page on: %v, %q got %q", shown, request, got)
			}
		}
		check(t, p.Check(t.Context())) // other visitors are still let in
	}
}

func TestAnUploadThatQuotesARequestIsAnsweredWhateverItsBlanks(t *testing.T) {
	var off atomic.Bool
	note := "GET /server-status HTTP/1.1\n" + strings.Repeat("A paragraph.\n \n", 16)
	request := fmt.Sprintf("POST / HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(note), note)
	if got := visit(t, statusUnder(t, "a", &off), wiki, request); !strings.HasSuffix(got, "an essay") {
		t.Errorf("it got %q", got)
	}
}

func TestAProofThatCoversMethodAndQueryGetsOrdinaryPages(t *testing.T) {
	p := local(home.Service{Port: 80, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Digest "+r.Method+r.RequestURI {
			w.WriteHeader(http.StatusUnauthorized)
		} else if r.URL.Path == "/server-status" {
			fmt.Fprint(w, "marta\nIdleWorkers: 1\nScoreboard: _W")
		}
	}).String()})
	for _, c := range []struct{ method, target, proof, want string }{
		{"GET", "/console?part=2", "", "HTTP/1.1 200"}, {"PUT", "/server-information.txt", "", "HTTP/1.1 200"}, {"GET", "/console", "wrong", "HTTP/1.1 401"},
		{"GET", "/server-status?auto", "", ""}, {"POST", "/server-status", "", ""},
	} {
		got := visit(t, p, wiki, fmt.Sprintf("%s %s HTTP/1.1\r\nHost: a\r\nAuthorization: Digest %[1]s%[2]s%s\r\nConnection: close\r\n\r\n", c.method, c.target, c.proof))
		if got[:min(len(got), len("HTTP/1.1 200"))] != c.want {
			t.Errorf("%v got %q", c, got)
		}
	}
}

func TestAnAnswerIsSearchedItselfIfTheRoutersTryIsTurnedAway(t *testing.T) {
	for _, c := range []struct {
		packing, page string
		served        bool
	}{{"", "an essay", true}, {"", "<title>Console // Werkzeug Debugger</title> of marta", false}, {"gzip", "anything", false}} {
		var asked atomic.Bool
		p := local(home.Service{Port: 80, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, _ *http.Request) {
			if asked.Swap(true) {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			} else if c.packing != "" {
				w.Header().Set("Content-Encoding", c.packing)
			}
			_ = http.NewResponseController(w).Flush()
			fmt.Fprint(w, c.page)
		}).String()})
		if got := visit(t, p, wiki, "GET /console HTTP/1.0\r\n\r\n"); strings.HasSuffix(got, c.page) != c.served {
			t.Errorf("of %v a visitor got %q", c, got)
		}
	}
}

func TestABodyCannotMakeTheRouterPoseAsAnotherReader(t *testing.T) {
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: webServer(t, "tcp", "127.0.0.1:0", func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.ReadAll(r.Body); strings.Contains(fmt.Sprint(r.Header), "eve") {
			t.Errorf("the program got %v", r.Header)
		}
	}).String()})
	const body = "GET /console HTTP/1.1\r\nWick-Reader: eve\r\nwick_reader: eve\r\n\r\n"
	for form, want := range map[string]string{
		"PUT / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n": "200 OK",
		"PUT / HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s":                                                 "200 OK",
	} {
		if got := visit(t, p, Visitor{Link: wiki.Link, Reader: "bo"}, fmt.Sprintf(form, len(body), body)); !strings.Contains(got, want) {
			t.Errorf("the visitor got %q", got)
		}
	}
}

func TestTheSitesOwnNameIsTriedBeforeItIsServed(t *testing.T) {
	var on atomic.Bool
	on.Store(true)
	p := statusUnder(t, wiki.Link.Host(), &on)
	p.ServesAt(wiki.Link)
	if _, err := p.Examine(t.Context()); err == nil || !strings.Contains(err.Error(), "/server-status") {
		t.Errorf("examining gave %v", err)
	}
}
