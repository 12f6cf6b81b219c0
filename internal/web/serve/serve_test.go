package serve

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/web/message"
)

var (
	secret = claim.BlockKey{1}.MainLink(claim.Network{})
	guest  = Visitor{Link: secret, Reader: "guest"}
)

// half is one end of two pipes, so that it can be half-closed.
type half struct {
	net.Conn
	out net.Conn
}

func (h half) Write(p []byte) (int, error) { return h.out.Write(p) }
func (h half) CloseWrite() error           { return h.out.Close() }
func (h half) Close() error                { _ = h.out.Close(); return h.Conn.Close() }

func pipes() (a, b half) {
	a.Conn, b.out = net.Pipe()
	b.Conn, a.out = net.Pipe()
	return a, b
}

// play writes each step once the one before has had its effect. Steps that start with > are the visitor's, and the others the program's.
// It returns what each has read. A step with no text is an end, and a duration is a pause.
func play(t *testing.T, site *Site, steps ...string) (visitorGot, programGot string) {
	return playAs(t, site, func() Visitor { return guest }, steps...)
}

func playAs(t *testing.T, site *Site, who func() Visitor, steps ...string) (visitorGot, programGot string) {
	synctest.Test(t, func(t *testing.T) {
		visitor, visit := pipes()
		program, conn := pipes()
		if site.Dial == nil {
			site.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		}
		var all sync.WaitGroup
		all.Go(func() { site.Join(t.Context(), who(), visit, conn) })
		all.Go(func() { got, _ := io.ReadAll(visitor); visitorGot = string(got) })
		all.Go(func() { got, _ := io.ReadAll(program); programGot = string(got) })
		for _, step := range steps {
			if wait, err := time.ParseDuration(step); err == nil {
				time.Sleep(wait)
				continue
			}
			writer := program
			if text, ok := strings.CutPrefix(step, ">"); ok {
				writer, step = visitor, text
			}
			if step == "" {
				_ = writer.CloseWrite()
			} else {
				all.Go(func() { _, _ = io.WriteString(writer, step) })
			}
			time.Sleep(10 * time.Millisecond)
		}
		_, _ = visitor.Close(), program.Close()
		all.Wait()
	})
	return visitorGot, programGot
}

const (
	pause      = "1m"
	shortPause = "2s"
	get        = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"
	ok         = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
	expecting  = "PUT / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 30\r\n\r\n"
	asking     = "HTTP/1.1 100 Continue\r\n\r\n"
)

func reply(status, fields string) string {
	return "HTTP/1.1 " + status + " X\r\nContent-Length: 0\r\n" + fields + "\r\n"
}

func TestOtherProtocolsPassAtOnceAndUnchanged(t *testing.T) {
	for _, steps := range [][]string{
		{">PING", "PONG", "> more", "\n"},
		{">H", "H", ">i\n", "i\n"},
		{"220 ready\r\n", ">USER " + secret.Host() + "\r\n", "331\r\n"},
		{">request.txt\x00GET / HTTP/1.1\r\nHost: " + secret.Host() + "\r\n\r\n"},
		{">Notes on HTTP/1.1\nwith no final newline", ">"},
		{">Notes on HTTP/1.1\nare no\nrequest\n\nat all", "stored"},
		{">" + get, get, ">more", "more"},
		{">GET key\r\n", "$-1\r\n"},
		{ok, ">" + get},
		{">HTTP/1.1 404 No\r\n\r\n", "HTTP/1.1 404 No\r\n\r\n", ">more", "more"},
		{">GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\nearly", "HTTP/1.1 101 \r\n\r\n" + ok, ">a b HTTP/1.1\r\nHost: " + secret.Host()},
		{">CONNECT a:1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n", ">\x16\x03", "\x16\x03"},
		{">POST /attach HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n$ ", ">ls", "ls", ">\n"},
		{">HEAD / HTTP/1.1\r\n\r\n" + get, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n" + ok},
		{">" + get, "HTTP/1.1 200 OK\r\nContent-Length: many\r\n\r\nodd"},
		{">GET / HTTP/1.1\r\nName : value\r\n\r\n", reply("400", "")},
	} {
		var sent, answered string
		for _, step := range steps {
			if text, ok := strings.CutPrefix(step, ">"); ok {
				sent += text
			} else {
				answered += step
			}
		}
		if visitorGot, programGot := play(t, &Site{}, steps...); visitorGot != answered || programGot != sent {
			t.Errorf("of %q the visitor got %q, and the program %q", steps, visitorGot, programGot)
		}
	}
}

func TestAnAnswerBeforeAnExpectedBody(t *testing.T) {
	const closes = "Connection: close\r\n"
	long := "Policy: " + strings.Repeat("a", 5000) + "\r\n"
	for _, tells := range []bool{false, true} {
		for _, c := range []struct{ sent, reply, want string }{
			{expecting, reply("417", "Connection: keep-alive\r\n"), reply("417", closes)},
			{expecting + "begun", reply("417", ""), reply("417", "")},
			{expecting, asking + reply("417", ""), asking + reply("417", closes)},
			{expecting, asking + reply("202", ""), asking + reply("202", "")},
			{expecting, reply("202", long), asking + reply("202", long)},
			{expecting, reply("103", "") + reply("202", ""), reply("103", "") + asking + reply("202", "")},
			{expecting, reply("202", long+closes), reply("202", long+closes)},
			{expecting + "begun", reply("202", ""), reply("202", "")},
			{strings.Replace(expecting, "1.1\r\n", "1.0\r\nConnection: keep-alive\r\n", 1), reply("202", ""), reply("202", closes)},
		} {
			if got, _ := play(t, &Site{ReaderField: fieldIf(tells), Insist: true}, ">"+c.sent, c.reply, ">"+strings.Repeat("x", 30)[len(c.sent)-strings.Index(c.sent, "\r\n\r\n")-4:]); got != c.want {
				t.Errorf("after %q, %.80q became %.200q", c.sent, c.reply, got)
			}
		}
	}
}

// nginx would write Location: http://a:8080/b/.
func TestARedirectNamesThePortThatTheVisitorAskedFor(t *testing.T) {
	bare := secret.Block.Host()
	for _, c := range []struct {
		site        *Site
		asked, told string
	}{
		{&Site{}, secret.Host(), bare}, {&Site{}, secret.Host() + ":81", bare}, {&Site{ShowLink: true}, secret.Host(), secret.Host()},
		{&Site{ReaderField: field}, secret.Host(), bare}, {&Site{}, "localhost:9000", "localhost"},
	} {
		c.site.Port = "8080"
		got, _ := play(t, c.site, ">GET /b HTTP/1.1\r\nHost: "+c.asked+"\r\n\r\n", reply("301", "Location: http://"+c.told+":8080/b/\r\n"))
		if got != reply("301", "Location: http://"+c.asked+"/b/\r\n") {
			t.Errorf("under %s the visitor got %q", c.asked, got)
		}
	}
}

func siteOf(t *testing.T, handle http.HandlerFunc) *Site {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return &Site{Dial: func(context.Context, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}}
}

// fetch returns all that a visitor gets.
func fetch(t *testing.T, site *Site, sent string) string {
	conn, err := site.Dial(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	visitor, visit := net.Pipe()
	defer visitor.Close()
	go site.Join(t.Context(), guest, visit, conn)
	go func() { _, _ = io.WriteString(visitor, sent) }()
	got, _ := io.ReadAll(visitor)
	return string(got)
}

// These are the starts of real pages, cut down.
var realPages = map[string][]string{
	"/server-status": {
		"<!DOCTYPE HTML PUBLIC \"-//W3C//DTD HTML 3.2 Final//EN\">\n<html><head>\n<title>Apache Status</title>\n</head><body>\n<h1>Apache Server Status for marta (via 127.0.0.1)</h1>",
		"<?xml version=\"1.0\"?>\n<html>\n <head>\n  <title>Status</title>\n </head>\n<body>\n<h1>Server-Status (lighttpd/1.4.69)</h1>",
	},
	"/server-info":      {"<html>\n<head>\n  <title>Server Information</title>\n</head>\n<body><h1 style=\"text-align: center\">Apache Server Information</h1>"},
	"/balancer-manager": {"<html><head><title>Balancer Manager</title>\n</head>\n<body><h1>Load Balancer Manager for marta"},
	"/ldap-status":      {"<html><head><title>LDAP Cache Information</title></head>\n<body bgcolor='#ffffff'><h1 align=center>LDAP Cache Information</h1>"},
	"/nginx_status":     {"Active connections: 1 \n"},
	"/fpm-status":       {"pool:                 www\nprocess manager:      dynamic\n"},
	"/phpinfo.php":      {"<html><head>\n<style type=\"text/css\">\nbody {}\n</style>\n<title>PHP 8.2 - phpinfo()</title><meta name=\"ROBOTS\" content=\"NOINDEX\" />"},
	"/console":          {"<!doctype html>\n<html lang=en>\n  <head>\n    <title>Console // Werkzeug Debugger</title>"},
	"/debug/vars":       {"{\n\"cmdline\": [\"/home/marta/wiki\"],"},
	"/actuator/env":     {`{"activeProfiles":[],"propertySources":[{"name":"server.ports"`},
	"/debug/pprof/": {func() string {
		page := httptest.NewRecorder()
		pprof.Index(page, httptest.NewRequest(http.MethodGet, "/debug/pprof/", nil))
		return page.Body.String()
	}()},
}

func TestOnlyAServersOwnPageShutsASite(t *testing.T) {
	long.Test(t)
	const words = "<h1>Apache Server Status</h1> <h1>Apache Server Information</h1> Server-Status Scoreboard: Balancer Manager LDAP Cache Server-Features " +
		`Active connections: 3, process manager, phpinfo() Rails version Werkzeug Debugger Types of profiles available "cmdline" propertySources`
	for path, pages := range realPages {
		for _, page := range pages {
			for _, c := range []struct {
				name, there, elsewhere string
				shut                   bool
			}{
				{"the page", page, "", true},
				{"the page at every path", page, page, true},
				{"the page, beside a front page that quotes it", page, "<h1>News</h1>" + page, true},
				{"a front page at every path that quotes it", "<h1>News</h1>" + page, "<h1>News</h1>" + page, false},
				{"an article", "<h1>Notes</h1>" + words, "", false},
			} {
				site := siteOf(t, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == path {
						fmt.Fprint(w, c.there)
					} else {
						fmt.Fprint(w, c.elsewhere)
					}
				})
				got := fetch(t, site, "GET "+path+" HTTP/1.0\r\n\r\n")
				if err := site.Exposed(t.Context()); (err != nil) != c.shut || (got == "") != c.shut {
					t.Errorf("%s, %s: %v, and a visitor got %.40q", path, c.name, err, got)
				}
			}
		}
	}
}

func TestACommonWordInAPathIsNoPrivatePage(t *testing.T) {
	for target, want := range map[string]int{"/console?a": 1, "//a/../%63onsole": 1, "http://a/console": 1, "/games/consoles.html": 0, "/games/console/": 0, "/consoles": 0} {
		if pages := pagesAt(target); len(pages) != want {
			t.Errorf("%s leads to %v", target, pages)
		}
	}
}

// saying returns a site that gives one answer to the router's own questions.
func saying(answer string) *Site {
	return &Site{Dial: func(context.Context, string) (net.Conn, error) {
		program, conn := net.Pipe()
		go func() {
			defer program.Close()
			_, _ = program.Read(make([]byte, 1000))
			_, _ = io.WriteString(program, answer)
		}()
		return conn, nil
	}}
}

// The program is more lenient than the router, or divides the bytes otherwise.
func TestNoPageAnswersARequestThatTheRouterHasNotRead(t *testing.T) {
	const (
		hidden = "GET /server-status HTTP/1.1\r\n\r\n"
		page   = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nmarta"
	)
	inBody := fmt.Sprintf(">PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", len(hidden), hidden)
	for _, steps := range [][]string{
		{">GET /server-status\r\n", "marta"},
		{">\n\n \tg", ">et\t/server-status\r\n", "marta"},
		{">PRI * HTTP/2.0\n\n", "\x00marta"},
		{">GET\t/server-status\tHTTP/1.1\r\n\r\n", page},
		{">GET /server-status HTTP/1.1\r\nName : value\r\n\r\n", page},
		{">" + get + "GET /server-status\r\n", ok, "marta"},
		{inBody, ok + page},
		{inBody + get, ok + page},
		{inBody, ok, ">" + get, page},
		{">" + get + hidden, "HTTP/1.1 200 OK\r\nContent-Length: many\r\n\r\n" + page},
		{">HEAD / HTTP/1.1\r\n\r\n" + hidden, ok + page},
		{">" + get, "HTTP/1.1 200 OK\r\n\r\n", ">" + hidden, page},
		{">head / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n", ">" + hidden, page},
		{">HEAD /none HTTP/1.1\r\nName : value\r\n\r\n" + hidden, "HTTP/1.1 404 No\r\n\r\n" + page},
		{">HEAD /none HTTP/1.1\r\nName : value\r\n\r\nGET /server-status\r\n", "HTTP/1.1 404 No\r\nContent-Length: 99\r\n\r\n", "marta"},
		{inBody, ok, ">HEAD /none HTTP/1.1\r\n\r\n", "HTTP/1.1 404 No\r\n\r\n", ">" + hidden, page},
		{">CONNECT a:1 HTTP/1.1\r\n\r\n", ok, ">" + hidden, page},
		{">" + get, "HTTP/1.1 200\tOK\r\n\r\n", ">" + hidden, page},
		{">" + strings.Repeat(get, mostWaiting) + hidden, strings.Repeat(ok, mostWaiting) + page},
	} {
		site := saying("HTTP/1.0 200 OK\r\n\r\n" + realPages["/server-status"][0])
		if got, _ := play(t, site, steps...); strings.Contains(got, "marta") {
			t.Errorf("%.90q got the page", steps)
		}
	}
	if _, got := play(t, &Site{}, ">"+get, "HTTP/1.1 200 OK\r\nContent-Length: many\r\n\r\n", ">"+hidden); got != get {
		t.Errorf("behind an answer with no known end, the program got %q", got)
	}
	if _, got := play(t, &Site{}, ">GET / HTTP/1.1\r\nUpgrade: h2c, TLS/1.2\r\n\r\n"); strings.Contains(got, "Upgrade") {
		t.Errorf("the program got %q", got)
	}
}

func TestAWebServerGetsNothingButRequests(t *testing.T) {
	withLink := "GET /a b HTTP/1.1\r\nHost: " + secret.Host() + "\r\n\r\n"
	for _, steps := range [][]string{
		{">" + get, ok, ">\x00" + withLink}, {">" + withLink}, {">" + strings.Replace(withLink, "\r\n\r\n", "\r\nno field\r\n\r\n", 1)},
		{">GET / HTTP/1.1\r\nno field\r\n\r\n", reply("404", ""), ">" + withLink},
	} {
		if _, got := play(t, saying("HTTP/1.0 200 OK\r\n\r\n"), steps...); got == "" || strings.Contains(got, secret.Host()) {
			t.Errorf("the program got %q", got)
		}
	}
}

func TestALinkInATargetIsHiddenWhereverItIsSplit(t *testing.T) {
	request := "\r\nGET http://" + secret.Host() + ":81/a HTTP/1.1\r\n\r\n"
	for cut := 1; cut < len(request); cut++ {
		if _, got := play(t, &Site{}, ">"+request[:cut], ">"+request[cut:]); got != strings.Replace(request, secret.Host(), secret.Block.Host(), 1) {
			t.Fatalf("with a cut at %d, the program got %q", cut, got)
		}
	}
}

// A client repeats even a POST if a used connection ends without an answer.
func TestARequestWhoseAnswerWouldNotPassReachesNoProgram(t *testing.T) {
	const second = "POST /second HTTP/1.1\r\n\r\n"
	for body, goesOn := range map[string]bool{get: true, "GET /server-status HTTP/1.1\r\n\r\n": false} {
		head := fmt.Sprintf("PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\n", len(body))
		for _, steps := range [][]string{{">" + head, ok, ">" + body, ">" + second}, {">" + get, ok, ">" + head + body, ">" + second, ok}} {
			last, answer := head+body, "ok"
			if goesOn {
				last, answer = last+second, ok+reply("201", "")
				steps = append(steps, reply("201", ""))
			}
			if answers, got := play(t, &Site{}, steps...); !strings.HasSuffix(got, last) || !strings.HasSuffix(answers, answer) {
				t.Errorf("of %q the program got %q, and the visitor %q", steps, got, answers)
			}
		}
	}
}

const field = "Unguessed-Wick-Reader"

func fieldIf(tells bool) string { return map[bool]string{true: field}[tells] }

func TestProseIsNotRefusedAsARequest(t *testing.T) {
	for _, body := range []string{"GET OUT!\n", get, "Wick-Reader: eve\r\n", "BUDGET admin\n\n"} {
		got, sent := play(t, &Site{ReaderField: field}, ">"+withBody("POST / HTTP/1.1", body), ok)
		if !strings.HasPrefix(got, "HTTP/1.1 200 ") || !strings.HasSuffix(sent, "\r\n\r\n"+body) {
			t.Errorf("the visitor got %q, and the program %q", got, sent)
		}
	}
}

// A request in a body that was left unread would take the next head for its own body, which a program may show.
func TestNoHeadWithTheSecretFieldFollowsAnUpload(t *testing.T) {
	const trap = "POST /comment HTTP/1.1\r\nContent-Length: 99\r\n\r\ntext="
	for _, upload := range []string{withBody("PUT / HTTP/1.1", trap), withBody("GET / HTTP/1.1", "x"), "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"} {
		head, body, _ := strings.Cut(upload, "\r\n\r\n")
		for _, steps := range [][]string{{">" + upload + get, ok, ok}, {">" + upload, ok, ">" + get, ok}, {">" + head + "\r\n\r\n", ok, ">" + body + get, ok}} {
			got, sent := play(t, &Site{ReaderField: field, Insist: true}, steps...)
			if strings.Count(sent, field) != 1 || !strings.HasSuffix(sent, body) || strings.Count(got, "HTTP/1.1 200 ") != 1 {
				t.Errorf("of %q the program got %q, and the visitor %q", steps, sent, got)
			}
		}
	}
}

func TestNoProgramIsAskedToQuoteTheSecretField(t *testing.T) {
	if got, sent := play(t, &Site{ReaderField: field}, ">TRACE / HTTP/1.1\r\n\r\n"); sent != "" || !strings.HasPrefix(got, "HTTP/1.1 501 ") {
		t.Errorf("the program got %q, and the visitor %q", sent, got)
	}
}

func TestARefusalFollowsTheAnswersBeforeIt(t *testing.T) {
	long := "HTTP/1.1 200 OK\r\nPolicy: " + strings.Repeat("a", 50_000) + "\r\nContent-Length: 0\r\n\r\n"
	if got, _ := play(t, &Site{ReaderField: field}, ">"+get+"no request\n", long); !strings.HasPrefix(got, long+"HTTP/1.1 400 ") {
		t.Errorf("the visitor got %.90q", got)
	}
}

func TestOrdinaryUploadsPassTheWatch(t *testing.T) {
	noise := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, body := range []string{
		string(noise), "127.0.0.1 \"GET /a HTTP/1.1\" 200 5\n", "We now support HTTP/1.1\n", "BUDGET 2027\nGET WELL SOON\n", `{"text": "GET / HTTP/1.1\r\n"}`, "a=GET+%2F+HTTP%2F1.1%0A",
	} {
		var w uploadWatch
		for piece := range slices.Chunk([]byte(body), 1+len(body)/500) {
			if w.quotesRequest(piece, false) {
				t.Fatalf("%.40q passed for a request", body)
			}
		}
		if w.quotesRequest(nil, true) {
			t.Errorf("the end of %.40q passed for a request", body)
		}
	}
}

// Whatever a visitor sends to a program that is told its reader, each request that arrives has our header alone.
func FuzzVisitor(f *testing.F) {
	f.Add("GET http://a/ HTTP/1.1\nwick.reader: eve\nConnection: Wick-Reader\n\n", 9)
	f.Add("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;Wick-Reader:eve\r\na\r\n0\r\nWick-Reader: eve\r\n\r\n", 50)
	f.Add("GET / HTTP/1.1\n"+field+": eve\nunguessed_wick_reader: eve\n\n", 9)
	f.Add("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x0a\x01\x04\x00\x00\x00\x01\x04\x08/console", 30)
	f.Fuzz(func(t *testing.T, sent string, cut int) {
		cut = min(max(cut, 0), len(sent))
		steps := []string{">" + sent[:cut], ok, ">" + sent[cut:], ok, ">"}
		play(t, &Site{}, steps...)
		_, got := play(t, &Site{ReaderField: field}, steps...)
		for in := message.Requests(bufio.NewReader(strings.NewReader(got))); ; {
			part, err := in.Next(nil)
			if err != nil {
				break
			}
			var claims []string
			for _, f := range cmp.Or(part.Head, part.Trailer, new(message.Head)).Fields {
				if passesForOurs(f.Name) {
					claims = append(claims, f.Name+": "+f.Value)
				}
			}
			if strings.Join(claims, "\n") != map[bool]string{true: field + ": guest"}[part.Head != nil] {
				t.Errorf("the program got %q", got)
			}
		}
	})
}

// To a browser the other form is another site, for which it takes no cookie.
func TestAReaderGetsBackTheFormOfTheLinkThatItHasUsed(t *testing.T) {
	bare, another := secret.Block.Host(), claim.BlockKey{7}.MainLink(claim.Network{})
	request := func(own, other string) string {
		return "GET /?next=" + base64.StdEncoding.EncodeToString([]byte("http://"+own+"/a")) + " HTTP/1.1\r\nHost: " + own + "\r\nNote: ab" + other + "\r\n\r\n"
	}
	answer := func(host string) string {
		return reply("302", "Location: http://"+host+"/\r\nSet-Cookie: a=1; Domain="+host+"\r\n")
	}
	for _, form := range []func(claim.Link) string{claim.Link.Host, claim.Link.ShortHost} {
		got, sent := play(t, &Site{}, ">"+request(form(secret), form(another)), answer(bare))
		if got != answer(form(secret)) || sent != request(bare, another.Block.Host()) {
			t.Errorf("the visitor got %q, and the program %q", got, sent)
		}
	}
}

func TestABrowserIsAskedForAnAliasOnlyWhereLinksAreKeptFromTheProgram(t *testing.T) {
	request := "GET / HTTP/1.1\r\n" + message.AliasField + ": 1\r\n\r\n"
	for _, site := range []*Site{{}, {ReaderField: field}, {Unsaid: true}} {
		if got, sent := play(t, site, ">"+request); !strings.HasPrefix(got, "HTTP/1.1 421 ") || sent != "" {
			t.Errorf("the browser got %q, and the program %q", got, sent)
		}
	}
	if got, _ := play(t, &Site{ShowLink: true}, ">"+request, ok); got != ok {
		t.Errorf("a program that may see links answered %q", got)
	}
}
