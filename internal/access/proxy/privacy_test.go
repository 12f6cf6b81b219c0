package proxy

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

var (
	diary  = claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}
	drafts = claim.Link{Block: claim.Address{2}, Secret: claim.Secret{2}}
)

func proxyFor(open Open) Proxy {
	return Proxy{Open: open, Expand: strings.NewReplacer("diary.wick", diary.Host()).Replace}
}

// tattler repeats the request, and the names in it.
func tattler(conn net.Conn, _ *bufio.Reader, r *http.Request) {
	fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nLocation: http://%s/next\r\nSet-Cookie: a=1; Domain=%[1]s\r\nAccess-Control-Allow-Origin: %s\r\n\r\n", r.Host, r.Header.Get("Origin"))
	_ = r.Write(conn)
}

func TestASiteHearsItsLinkAndNoNickname(t *testing.T) {
	proxy := startWith(t, tattler)
	const fields = " HTTP/1.1\r\nHost: diary.wick\r\nOrigin: http://diary.wick\r\nReferer: http://diary.wick/a\r\nIf: <http://diary.wick/a> (<urn:1>)\r\nConnection: close\r\n\r\n"
	for _, request := range []string{
		"GET http://diary.wick/" + fields,
		"CONNECT diary.wick:80 HTTP/1.1\r\nHost: diary.wick\r\n\r\nGET /" + fields,
		connectTo("diary.wick") + "GET /" + fields,
	} {
		all, err := io.ReadAll(send(t, proxy, request))
		answer, heard, _ := strings.Cut(string(all), "GET / HTTP/1.1")
		if !strings.Contains(answer, "Domain=diary.wick") || strings.Contains(answer, diary.Host()) {
			t.Errorf("%q: the program got %q", request, answer)
		}
		if strings.Contains(heard, "diary") || strings.Count(heard, diary.Host()) != 4 {
			t.Errorf("%q: the site heard %q, %v", request, heard, err)
		}
	}
}

func TestAnswersUseTheNamesThatTheProgramKnows(t *testing.T) {
	other := "http://" + drafts.Host()
	request := "GET http://diary.wick/ HTTP/1.1\r\nHost: x\r\nOrigin: " + other + "\r\nReferer: " + other + "/a\r\n\r\n"
	_, header, heard := readResponse(t, bufio.NewReader(send(t, startWith(t, tattler), request)))
	if strings.Contains(heard, drafts.Host()) || strings.Contains(heard, "Referer") || !strings.Contains(heard, drafts.Block.Host()) {
		t.Errorf("the site heard\n%s", heard)
	}
	if header.Get("Location") != "http://diary.wick/next" || header.Get("Access-Control-Allow-Origin") != other {
		t.Errorf("the program got %v", header)
	}
}

func TestOnlyASitesOwnFormsAreGivenItsName(t *testing.T) {
	proxy := startWith(t, tattler)
	for fields, want := range map[string]bool{
		"Origin: http://a.wick": true, "Origin: null\r\nSec-Fetch-Site: same-origin": true,
		"Origin: null": false, "Origin: null\r\nSec-Fetch-Site: cross-site": false, "Origin: http://b.wick": false, "Sec-Fetch-Site: same-origin": false,
	} {
		_, _, heard := readResponse(t, bufio.NewReader(send(t, proxy, "POST http://a.wick/ HTTP/1.1\r\nHost: x\r\n"+fields+"\r\n\r\n")))
		if strings.Contains(heard, "Origin: http://a.wick\r") != want || strings.Contains(heard, "Referer: http://a.wick/\r") != want {
			t.Errorf("%q: the site heard\n%s", fields, heard)
		}
	}
}

func TestABrowserIsSentFromANicknameToTheLink(t *testing.T) {
	proxy := startWith(t, tattler)
	for fields, want := range map[string]string{
		"":                               "307 http://www." + diary.Host() + ":81/a%2Fb?c",
		"Sec-Fetch-Site: none\r\n":       "307 http://www." + diary.Host() + ":81/a%2Fb?c",
		"Sec-Fetch-Site: cross-site\r\n": "403 ",
	} {
		request := "GET http://www.diary.wick:81/a%2Fb?c HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1\r\n" + fields + "\r\n"
		status, header, _ := readResponse(t, bufio.NewReader(send(t, proxy, request)))
		if got := fmt.Sprint(status, " ", header.Get("Location")); got != want {
			t.Errorf("%q: got %s, want %s", fields, got, want)
		}
	}
}

func TestOnlyThePasswordOpensAGuardedProxy(t *testing.T) {
	const password = "correct: horse é"
	site, listener := listen(t), listen(t)
	proxy := proxyFor(func(context.Context, string, uint16) (control.Stream, error) { return dialSite(site) })
	proxy.Password = password
	background(t, func(ctx context.Context) { proxy.Serve(ctx, listener) })
	background(t, func(ctx context.Context) {
		relay.Accept(ctx, site, func(ctx context.Context, c net.Conn) { server.ServeHTTP(ctx, c, http.HandlerFunc(mirror)) })
	})
	for user, want := range map[*url.Userinfo]bool{
		nil: false, url.User(password): false, url.UserPassword("ada", password[1:]): false, url.UserPassword("ada", password): true,
	} {
		for _, scheme := range []string{"socks5h", "http"} {
			client := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: scheme, User: user, Host: listener.Addr().String()})}}
			var heard []byte
			if answer, err := client.Get("http://a.wick/"); err == nil {
				heard, _ = io.ReadAll(answer.Body)
				answer.Body.Close()
			}
			if strings.Contains(string(heard), "GET / of a.wick") != want || strings.Contains(string(heard), "Authorization") {
				t.Errorf("%s as %v: %q", scheme, user, heard)
			}
		}
		given, _ := user.Password()
		request := "CONNECT a.wick:80 HTTP/1.1\r\nHost: x\r\nProxy-Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(":"+given))
		if line, _ := bufio.NewReader(send(t, listener.Addr().String(), request+"\r\n\r\n")).ReadString('\n'); strings.Contains(line, " 200 ") != want {
			t.Errorf("CONNECT as %v: %q", user, line)
		}
	}
}

// A plain close behind a whole request is passed on as a half-close, as TCP does. The site learns the rest when it answers.
func TestASiteCannotFinishAnAnswerToAProgramThatHasClosed(t *testing.T) {
	for request, head := range map[string]string{
		plainRequest:   "HTTP/1.1 200 OK\r\n\r\n",
		upgradeRequest: "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n",
	} {
		asked, closed, end := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		client := send(t, startWith(t, func(conn net.Conn, _ *bufio.Reader, _ *http.Request) {
			close(asked)
			<-closed
			_ = conn.SetDeadline(time.Now().Add(time.Minute))
			_, err := io.WriteString(conn, head)
			for ; err == nil; time.Sleep(time.Millisecond) {
				_, err = io.WriteString(conn, "more")
			}
			end <- err
		}), request)
		<-asked
		client.Close()
		close(closed)
		if err := <-end; errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after %q the site could write for a minute", request)
		}
	}
}

func TestASiteSeesAnOrderlyEndOnlyAfterAWholeExchange(t *testing.T) {
	const whole = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
	for _, c := range []struct {
		request, answer string
		orderly         bool
	}{
		{plainRequest, whole, true},
		{plainRequest, "HTTP/1.1 204 No Content\r\n\r\n", true},
		{plainRequest, whole[:len(whole)-1], false},
		{upgradeRequest, "", false},
		{"PUT http://a.wick/ HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\nhalf", "", false},
	} {
		asked, end := make(chan struct{}), make(chan error, 1)
		client := send(t, startWith(t, func(conn net.Conn, in *bufio.Reader, _ *http.Request) {
			_, _ = io.WriteString(conn, c.answer)
			close(asked)
			_, err := io.Copy(io.Discard, in)
			end <- err
		}), c.request)
		if <-asked; c.orderly {
			_, _ = io.ReadAll(client)
		}
		if !c.orderly && !strings.HasPrefix(c.request, "PUT") {
			relay.Abort(client) // behind a whole request, a plain close cannot be told from a half-close
		}
		client.Close()
		if err := <-end; (err == nil) != c.orderly {
			t.Errorf("%q, answered with %q, ended with %v", c.request, c.answer, err)
		}
	}
}

func TestClientsWithOtherNamesShareNoVisit(t *testing.T) {
	labels, listener := make(chan string, 1), listen(t)
	background(t, func(ctx context.Context) {
		proxyFor(func(ctx context.Context, _ string, _ uint16) (control.Stream, error) {
			labels <- stream.VisitOf(ctx)
			return nil, control.ErrUnknown
		}).Serve(ctx, listener)
	})
	labelOf := func(sent string) string {
		defer send(t, listener.Addr().String(), sent).Close()
		return <-labels
	}
	named := func(name string) string { return "\x05\x02\x00\x02\x01\x01" + name + "\x01x" + connectTo("a.wick")[3:] }
	get := func(fields string) string { return "GET http://a.wick/ HTTP/1.1\r\nHost: a\r\n" + fields + "\r\n" }
	seen := map[string]bool{"": true}
	for _, sent := range []string{
		connectTo("a.wick"), named("a"), named("b"), get(""), get("Wick-Visit: 1\r\n"), get("Wick-Visit: 2\r\n"),
		get("Proxy-Authorization: Basic Yzp4\r\n"), get("Proxy-Authorization: Basic Yzp4\r\nWick-Visit: 1\r\n"),
	} {
		label := labelOf(sent)
		if seen[label] || labelOf(sent) != label {
			t.Errorf("%q has no label of its own, but %q", sent, label)
		}
		seen[label] = true
	}
	for _, sent := range []string{get("Wick-Visit:\r\n"), "CONNECT a.wick:80 HTTP/1.1\r\nHost: a\r\nWick-Visit:\r\n\r\n"} {
		if label := labelOf(sent); label != "" {
			t.Errorf("%q has the label %q", sent, label)
		}
	}
}
