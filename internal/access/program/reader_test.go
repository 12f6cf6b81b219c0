package program

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func TestAVisitorCannotSwitchToHeadersOfItsOwn(t *testing.T) {
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "asked for <"+r.Header.Get("Upgrade")+">")
	}).String()})
	const upgrade = "GET / HTTP/1.1\r\nHost: a\r\nConnection: close, Upgrade\r\nUpgrade: "
	for request, want := range map[string]string{
		upgrade + "h2c\r\n\r\n":                               "<>",
		upgrade + "TLS/1.2, HTTP/1.1\r\n\r\n":                 "<>",
		upgrade + "h2c, WebSocket\r\nUpgrade: h2\r\n\r\n":     "<WebSocket>",
		upgrade + "websocket\r\nContent-Length: 3\r\n\r\nGET": "<>",
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n":                    " 501 ",
		"CONNECT a:80 HTTP/1.1\r\nHost: a\r\n\r\n":            " 501 ",
	} {
		if got := visit(t, p, Visitor{}, request); !strings.Contains(got, want) {
			t.Errorf("%q got %q", request, got)
		}
	}
}

// Go's own client repeats such a request when a used connection closes without an answer.
func TestAPostReachesTheProgramAtMostOnce(t *testing.T) {
	var posts atomic.Int64
	conn, err := begin(t, local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: webServer(t, "tcp", "127.0.0.1:0", func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			posts.Add(1)
			panic(http.ErrAbortHandler)
		}
	}).String()}), Visitor{})
	check(t, err)
	const fields = " / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: 1\r\n\r\n"
	go func() { _, _ = io.WriteString(conn, "GET"+fields+"POST"+fields) }()
	if got, _ := io.ReadAll(conn); strings.Count(string(got), "HTTP/1.1 ") != 1 {
		t.Errorf("the visitor got %q", got)
	}
	if posts.Load() != 1 {
		t.Errorf("the POST arrived %d times", posts.Load())
	}
}

// Another holder can finish an answer only if it would have sent the same bytes.
func TestAnAnswersBytesDoNotDependOnTiming(t *testing.T) {
	long := strings.Repeat("x", 40_000)
	for name, answer := range map[string]string{
		"in chunks":  "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n" + fmt.Sprintf("2\r\nab\r\n%x\r\n%s\r\n1\r\nc\r\n0\r\nSum: 1\r\n\r\n", len(long), long),
		"to the end": "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + long,
		"compressed": "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: gzip\r\n\r\n" + long,
	} {
		for _, piece := range []int{7, len(answer)} {
			if got := passedOn(t, answer, piece); got != answer {
				t.Errorf("%s, in pieces of %d: the visitor got %d bytes of %d, which begin %.120q", name, piece, len(got), len(answer), got)
			}
		}
	}
}

func TestAProgramsInterimAnswersReachItsVisitor(t *testing.T) {
	const answer = "HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a.css>\r\n\r\nHTTP/1.1 200 OK\r\nConnection: close\r\n\r\npage"
	if got := passedOn(t, answer, len(answer)); got != answer {
		t.Errorf("the visitor got %q", got)
	}
}

// passedOn returns what a visitor gets of an answer that its program writes in pieces.
func passedOn(t *testing.T, answer string, piece int) string {
	visitor, visit := net.Pipe()
	program, conn := net.Pipe()
	defer visitor.Close()
	go local(home.Service{TellReader: home.ByHeader, ReaderField: field}).Serve(t.Context(), Visitor{}, visit, conn)
	go func() {
		defer program.Close()
		_, _ = http.ReadRequest(bufio.NewReader(program))
		for part := range slices.Chunk([]byte(answer), piece) {
			_, _ = program.Write(part)
		}
	}()
	_, _ = io.WriteString(visitor, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	got, _ := io.ReadAll(visitor)
	return string(got)
}

func FuzzChunks(f *testing.F) {
	for _, body := range []string{"2;a=b\r\nab\r\n0\r\n\r\n", "2\r\nabc\r\n0\r\n\r\n", "5\r\nab", "-1\r\n", "A \r\n0123456789\r\n0\r\nSum: 1\r\n\r\n"} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		_, passed, _ := strings.Cut(passedOn(t, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"+body, 1<<20), "\r\n\r\n")
		want, unlawful := io.ReadAll(httputil.NewChunkedReader(strings.NewReader(body)))
		got, _ := io.ReadAll(httputil.NewChunkedReader(strings.NewReader(passed)))
		if n := min(len(got), len(want)); string(got[:n]) != string(want[:n]) || unlawful == nil && len(got) > len(want) {
			t.Errorf("%q became %q", body, passed)
		}
	})
}

// accountable is a visit whose input has all arrived.
type accountable struct {
	net.Conn
	input    io.Reader
	disowned atomic.Bool
}

func (a *accountable) Read(p []byte) (int, error)  { return a.input.Read(p) }
func (a *accountable) Write(p []byte) (int, error) { return len(p), nil }
func (a *accountable) CloseWrite() error           { return nil }
func (a *accountable) OwesReceipt() bool           { return true }
func (a *accountable) Disown()                     { a.disowned.Store(true) }

func TestARequestThatReachesNoProgramGetsNoReceipt(t *testing.T) {
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Insist: true, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.ReadAll(r.Body); r.URL.Path == "/unsized" {
			w.Header().Set("Transfer-Encoding", "identity")
		}
		_, _ = io.WriteString(w, "ok")
	}).String()})
	put := func(path, fields string) string {
		return "PUT " + path + " HTTP/1.1\r\nHost: a\r\n" + fields + "Content-Length: 4\r\n\r\nnote"
	}
	plain, upload := "DELETE / HTTP/1.1\r\nHost: a\r\n\r\n", put("/", "")
	for input, whole := range map[string]bool{
		upload + plain:                             false,
		plain + upload + "\r\n":                    true,
		plain + put("/unsized", "") + "\r\n":       true,
		put("/unsized", "") + plain:                false,
		put("/", "Connection: close\r\n") + plain:  false,
		plain + "no request\n":                     false,
		plain + plain[:20]:                         false,
		"CONNECT a:80 HTTP/1.1\r\nHost: a\r\n\r\n": false,
	} {
		conn, err := p.Connect(t.Context(), Visitor{})
		check(t, err)
		_, unused := net.Pipe()
		visit := &accountable{Conn: unused, input: strings.NewReader(input)}
		if p.Serve(t.Context(), Visitor{}, visit, conn); visit.disowned.Load() == whole {
			t.Errorf("%q was disowned: %v", input, !whole)
		}
	}
}
