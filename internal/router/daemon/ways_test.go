package daemon

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

// An end is a client's or a program's connection in a play.
type end struct {
	net.Conn
	in     *bufio.Reader
	origin string        // what goes before a request's path
	cue    chan struct{} // one end closes it to let the other go on
	over   <-chan struct{}
}

func (e end) say(text string) { _, _ = io.WriteString(e, text) }

func (e end) ask(method, fields string) {
	e.say(method + " " + e.origin + "/ HTTP/1.1\r\nHost: a\r\n" + fields + "\r\n")
}

func (e end) await() {
	select {
	case <-e.cue:
	case <-e.over:
	}
}

// answer describes the next answer, with its body and trailer.
func (e end) answer() string {
	answer, err := http.ReadResponse(e.in, nil)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	body := drain(answer.Body)
	return fmt.Sprint(answer.StatusCode, " ", body, answer.Trailer.Get("Sum"))
}

func describe(data []byte, ending string) string {
	return fmt.Sprintf("%d bytes (%x) and %s", len(data), crc32.ChecksumIEEE(data), ending)
}

func drain(r io.Reader) string {
	data, err := io.ReadAll(r)
	switch {
	case err == nil:
		return describe(data, "an end")
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, os.ErrDeadlineExceeded):
		return describe(data, err.Error())
	}
	return describe(data, "a reset")
}

func whole(text string) string { return describe([]byte(text), "an end") }
func reset(text string) string { return describe([]byte(text), "a reset") }
func sized(text string) string { return fmt.Sprintf("Content-Length: %d\r\n", len(text)) }
func chunk(text string) string { return fmt.Sprintf("%x\r\n%s\r\n", len(text), text) }

var bulk = func() string {
	data := make([]byte, 600<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return string(bytes.ReplaceAll(data, []byte("a"), []byte("\n")))
}()

const (
	inChunks   = "Transfer-Encoding: chunked\r\n"
	webSocket  = "Connection: Upgrade\r\nUpgrade: websocket\r\n"
	switching  = "HTTP/1.1 101 Switching Protocols\r\n" + webSocket + "\r\n"
	emptyReply = "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n"
)

// waitsForSuccess is the one play that the reader's header rules out. It is refused after half a minute, which
// serve.TestAnUploadThatBeginsLateIsNotConfirmedAndThenRefused shows in virtual time.
const waitsForSuccess = "an answer that ends before the upload"

// Each play says what its client and its program see.
var plays = []struct {
	name                    string
	client                  func(end) string
	program                 func(end, *http.Request) string
	clientSees, programSees string
}{
	{"an answer that begins before the upload", func(e end) string {
		e.ask("PUT", inChunks)
		e.say(chunk("first"))
		_, _ = e.in.Peek(1)
		e.say(chunk(bulk) + "0\r\n\r\n")
		return e.answer()
	}, func(e end, r *http.Request) string {
		e.say("HTTP/1.1 200 OK\r\n" + inChunks + "\r\n" + chunk("taking, "))
		defer e.say(chunk("stored") + "0\r\n\r\n")
		return drain(r.Body)
	}, "200 " + whole("taking, stored"), whole("first" + bulk)},

	{"an answer that ends before an upload in chunks", func(e end) string {
		e.ask("PUT", inChunks)
		defer e.say(chunk(bulk) + "0\r\n\r\n")
		return e.answer()
	}, func(e end, r *http.Request) string {
		e.say(emptyReply)
		return drain(r.Body)
	}, "202 " + whole(""), whole(bulk)},

	{"an upload that begins after its answer was sent", func(e end) string {
		e.ask("PUT", sized(bulk))
		e.await()
		e.say(bulk)
		return e.answer()
	}, func(e end, r *http.Request) string {
		e.say(emptyReply)
		close(e.cue)
		return drain(r.Body)
	}, "202 " + whole(""), whole(bulk)},

	{waitsForSuccess, func(e end) string {
		e.ask("PUT", sized(bulk))
		defer e.say(bulk)
		return e.answer()
	}, func(e end, r *http.Request) string {
		e.say(emptyReply)
		return drain(r.Body)
	}, "202 " + whole(""), whole(bulk)},

	{"a refusal with a reset behind it", func(e end) string {
		e.ask("PUT", sized(bulk))
		e.say(bulk[:1000])
		return e.answer()
	}, func(e end, r *http.Request) string {
		_, _ = io.ReadFull(r.Body, make([]byte, 1000))
		e.say("HTTP/1.1 401 No\r\n" + sized("log in") + "\r\nlog in")
		relay.Abort(e.Conn)
		return ""
	}, "401 " + whole("log in"), ""},

	{"a half-close", func(e end) string {
		e.ask("POST", sized("note"))
		e.say("note")
		_ = relay.CloseWrite(e.Conn)
		return e.answer()
	}, func(e end, _ *http.Request) string {
		defer e.say(emptyReply)
		return drain(e.in)
	}, "202 " + whole(""), whole("note")},

	{"an upload that is cut", func(e end) string {
		e.ask("PUT", sized(bulk))
		e.say("half")
		e.await()
		relay.Abort(e.Conn)
		return ""
	}, func(e end, _ *http.Request) string {
		_, _ = e.in.Peek(len("half"))
		close(e.cue)
		return drain(e.in)
	}, "", reset("half")},

	{"a download that is cut", func(e end) string {
		e.ask("GET", "")
		return e.answer()
	}, func(e end, _ *http.Request) string {
		e.say("HTTP/1.1 200 OK\r\n\r\nhalf")
		relay.Abort(e.Conn)
		return ""
	}, "200 " + reset("half"), ""},

	{"a client that leaves", func(e end) string {
		e.ask("GET", "Expect: 100-continue\r\n")
		defer relay.Abort(e.Conn)
		return e.answer()
	}, func(e end, _ *http.Request) string {
		e.say("HTTP/1.1 100 Continue\r\n\r\n")
		return drain(e.in)
	}, "100 " + whole(""), reset("")},

	{"an upgrade with early bytes", func(e end) string {
		e.ask("GET", webSocket)
		e.say("early")
		status := e.answer()
		e.say(bulk)
		_ = relay.CloseWrite(e.Conn)
		return status + drain(e.in)
	}, func(e end, _ *http.Request) string {
		e.say(switching + "hello")
		return drain(e.in)
	}, "101 " + whole("") + whole("hello"), whole("early" + bulk)},

	{"an upgrade that the program breaks off", func(e end) string {
		e.ask("GET", webSocket)
		return e.answer() + drain(e.in)
	}, func(e end, _ *http.Request) string {
		e.say(switching + "bye")
		relay.Abort(e.Conn)
		return ""
	}, "101 " + whole("") + reset("bye"), ""},

	{"an upgrade that the client breaks off", func(e end) string {
		e.ask("GET", webSocket)
		defer relay.Abort(e.Conn)
		defer e.say("bye")
		return e.answer()
	}, func(e end, _ *http.Request) string {
		e.say(switching)
		return drain(e.in)
	}, "101 " + whole(""), reset("bye")},

	{"trailers", func(e end) string {
		e.ask("PUT", inChunks+"Trailer: Sum\r\n")
		e.say(chunk("up") + "0\r\nSum: 1\r\n\r\n")
		return e.answer()
	}, func(e end, r *http.Request) string {
		body := drain(r.Body)
		e.say("HTTP/1.1 200 OK\r\nTrailer: Sum\r\n" + inChunks + "\r\n" + chunk("down") + "0\r\nSum: 2\r\n\r\n")
		return body + r.Trailer.Get("Sum")
	}, "200 " + whole("down") + "2", whole("up") + "1"},

	{"Expect", func(e end) string {
		e.ask("PUT", sized("note")+"Expect: 100-continue\r\n")
		first := e.answer()
		e.say("note")
		return first + e.answer()
	}, func(e end, r *http.Request) string {
		e.say("HTTP/1.1 100 Continue\r\n\r\n")
		defer e.say(emptyReply)
		return drain(r.Body)
	}, "100 " + whole("") + "202 " + whole(""), whole("note")},

	{"a slow reader", func(e end) string {
		e.ask("GET", "")
		time.Sleep(100 * time.Millisecond)
		return e.answer()
	}, func(e end, _ *http.Request) string {
		e.say("HTTP/1.1 200 OK\r\n\r\n" + bulk)
		return ""
	}, "200 " + whole(bulk), ""},
}

const playWait = 30 * time.Second

// A way leads to a port of a host. It also returns what must go before a request's path.
type way func(t *testing.T, host string, port uint16) (conn net.Conn, origin string)

func dialTCP(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	return conn
}

// given is a dialler whose connection has been made.
type given struct{ net.Conn }

func (g given) Dial(string, string) (net.Conn, error) { return g.Conn, nil }

func waysIn(reader *router) map[string]way {
	return map[string]way{
		"SOCKS": func(t *testing.T, host string, port uint16) (net.Conn, string) {
			conn := dialTCP(t, reader.status().Proxy)
			socks, _ := proxy.SOCKS5("tcp", "proxy:1", nil, given{conn})
			_, err := socks.Dial("tcp", fmt.Sprint(host, ":", port))
			check(t, err)
			return conn, ""
		},
		"CONNECT": func(t *testing.T, host string, port uint16) (net.Conn, string) {
			conn := dialTCP(t, reader.status().Proxy)
			fmt.Fprintf(conn, "CONNECT %s:%d HTTP/1.1\r\nHost: a\r\n\r\n", host, port)
			_, err := io.ReadFull(conn, make([]byte, len("HTTP/1.1 200 Connection established\r\n\r\n")))
			check(t, err)
			return conn, ""
		},
		"the HTTP proxy": func(t *testing.T, host string, port uint16) (net.Conn, string) {
			return dialTCP(t, reader.status().Proxy), fmt.Sprint("http://", host, ":", port)
		},
		"a forward": func(t *testing.T, host string, port uint16) (net.Conn, string) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			go reader.forwardConnections(t.Context(), listener, home.Forward{Host: host, Port: port})
			return dialTCP(t, listener.Addr().String()), ""
		},
		"the control socket": func(t *testing.T, host string, port uint16) (net.Conn, string) {
			conn, err := control.NewClient(reader.dir.Path("")).Dial(t.Context(), "tcp", host, port)
			check(t, err)
			return conn, ""
		},
	}
}

func TestEveryWayInBehavesAsADirectConnection(t *testing.T) {
	long.Test(t)
	const plainPort, headerPort, withHeader = 1, 2, " with the reader's header"
	owner, reader := pair(t, Options{})
	visits := make(chan func(net.Conn, *bufio.Reader, *http.Request), 1)
	target := programAt(t, func(conn net.Conn) {
		in := bufio.NewReader(conn)
		// The router too connects, to see whether the program is there and whether it has private pages.
		if request, err := http.ReadRequest(in); err == nil && request.URL.Path == "/" {
			(<-visits)(conn, in, request)
		} else {
			_, _ = io.WriteString(conn, "HTTP/1.0 404 Not Found\r\n\r\n")
		}
	})
	host := owner.hold(0, home.Service{Port: plainPort, Target: target}, home.Service{Port: headerPort, Target: target, TellReader: home.ByHeader, ReaderField: readerField})
	ways := map[string]func(*testing.T) (net.Conn, string){"directly": func(t *testing.T) (net.Conn, string) { return dialTCP(t, target), "" }}
	for name, enter := range waysIn(reader) {
		ways[name] = func(t *testing.T) (net.Conn, string) { return enter(t, host, plainPort) }
		ways[name+withHeader] = func(t *testing.T) (net.Conn, string) { return enter(t, host, headerPort) }
	}
	for name, enter := range ways {
		for _, play := range plays {
			if play.name == waitsForSuccess && strings.HasSuffix(name, withHeader) {
				continue
			}
			passed := t.Run(name+"/"+play.name, func(t *testing.T) {
				newEnd := func(conn net.Conn, in *bufio.Reader, origin string, cue chan struct{}) end {
					_ = conn.SetDeadline(time.Now().Add(playWait))
					return end{conn, in, origin, cue, t.Context().Done()}
				}
				cue, seen := make(chan struct{}), make(chan string, 1)
				visits <- func(conn net.Conn, in *bufio.Reader, request *http.Request) {
					seen <- play.program(newEnd(conn, in, "", cue), request)
				}
				conn, origin := enter(t)
				defer conn.Close()
				if got := play.client(newEnd(conn, bufio.NewReader(conn), origin, cue)); got != play.clientSees {
					t.Errorf("the client saw %s, not %s", got, play.clientSees)
				}
				select {
				case got := <-seen:
					if got != play.programSees {
						t.Errorf("the program saw %s, not %s", got, play.programSees)
					}
				case <-time.After(playWait):
					t.Errorf("the program saw no request")
				}
			})
			if !passed {
				return // its visit may still be waiting
			}
		}
	}
}
