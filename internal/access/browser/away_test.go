package browser

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/proxy"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/message"
)

// gateToAwaySite returns a gate whose site is away for each request that does not wait, and otherwise quotes its header.
func gateToAwaySite(t *testing.T) (*gate, <-chan stream.Away) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header) }))
	t.Cleanup(site.Close)
	listener, router, err := listen()
	must(t, err)
	asked := make(chan stream.Away, 1)
	go proxy.Proxy{Expand: expand, Open: func(ctx context.Context, _ string, _ uint16) (control.Stream, error) {
		if asked <- stream.AwayOf(ctx); stream.AwayOf(ctx) == stream.AwayAtOnce {
			return nil, stream.ErrAway
		}
		conn, err := net.Dial("tcp", site.Listener.Addr().String())
		if err != nil {
			return nil, err
		}
		return relay.Guard(conn).(control.Stream), nil
	}}.Serve(t.Context(), listener)
	g, err := openGate(router, false)
	must(t, err)
	t.Cleanup(g.close)
	return g, asked
}

func TestAWindowIsToldThatASiteIsAwayAndAsksAgainAsItFirstDid(t *testing.T) {
	g, asked := gateToAwaySite(t)
	const rest = "/a HTTP/1.1\r\nHost: x\r\nWick-Away: at-once"
	const window = "\r\nUpgrade-Insecure-Requests: 1"
	for _, request := range []string{"GET http://" + other + rest, "POST http://" + other + rest + window} {
		if status, _, _ := ask(t, g.address, request); <-asked != "" || status != http.StatusOK {
			t.Errorf("%q did not wait: %d", request, status)
		}
	}
	status, header, page := ask(t, g.address, "GET http://"+other+rest+window+"\r\nCookie: lax=1")
	if <-asked != stream.AwayAtOnce || status != http.StatusServiceUnavailable || header.Get("Refresh") != "1; url=/./a" || !strings.Contains(page, "away") {
		t.Fatalf("the window got %d %v %q", status, header, page)
	}
	status, header, page = ask(t, g.address, "GET http://"+other+rest+window+"\r\nCookie: lax=1; strict=1")
	if <-asked != stream.AwayAtLast || status != http.StatusOK || header.Get("Refresh") != "" {
		t.Errorf("the reload got %d %v", status, header)
	}
	if !strings.Contains(page, "lax") || strings.Contains(page, "strict") || strings.Contains(page, control.AwayField) {
		t.Errorf("the site got %s", page)
	}
}

func TestAReloadTellsOfNoCopyOrCookieThatTheBrowserHasLostSince(t *testing.T) {
	g, asked := gateToAwaySite(t)
	window := "GET http://" + other + "/a HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"
	const copies = "\r\nIf-None-Match: lost\r\nIf-Modified-Since: lost\r\nIf-Range: lost\r\nRange: lost"
	if status, _, _ := ask(t, g.address, window+copies+"\r\nCookie: a=kept; session=lost; b=kept"); <-asked != stream.AwayAtOnce || status != http.StatusServiceUnavailable {
		t.Fatalf("the window got %d", status)
	}
	if _, _, page := ask(t, g.address, window+"\r\nCookie: a=kept; b=kept"); strings.Contains(page, "lost") || !strings.Contains(page, "[a=kept; b=kept]") {
		t.Errorf("the site got %s", page)
	}
}

func TestAnotherWindowIsLentNothingOfTheFirstRequest(t *testing.T) {
	g, asked := gateToAwaySite(t)
	window := "GET http://" + other + "/a HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"
	const login = "\r\nAuthorization: Basic private\r\nCookie: session=private\r\nReferer: http://x/private\r\nX-Other: private"
	if status, _, _ := ask(t, g.address, window+login+"\r\nSec-Fetch-Site: cross-site"); <-asked != stream.AwayAtOnce || status != http.StatusServiceUnavailable {
		t.Fatalf("the window got %d", status)
	}
	if _, _, page := ask(t, g.address, window+"\r\nSec-Fetch-Site: same-origin"); strings.Contains(page, "private") || !strings.Contains(page, "cross-site") {
		t.Errorf("the site got %s", page)
	}
}

func TestAnotherWindowsTryTakesNoLoginFromTheFirst(t *testing.T) {
	var pages awayPages
	try := func(cookie string) string {
		r := httptest.NewRequest(http.MethodGet, "http://"+other+"/a", nil)
		r.Header = http.Header{"Upgrade-Insecure-Requests": {"1"}, "Cookie": {cookie}}
		edit, answer := pages.ask(r, func(*http.Request) bool { return false }), httptest.NewRecorder()
		message.Excuse(answer, "away", control.StatusAway)
		edit(&fetch.Answer{Status: answer.Code, Header: answer.Header()})
		return r.Header.Get("Cookie")
	}
	if sent := []string{try("session=1"), try(""), try("session=1")}; !slices.Equal(sent, []string{"session=1", "", "session=1"}) {
		t.Errorf("the site got the cookies %q", sent)
	}
}

func TestAWaitingPageKeepsItsAddressAsTheBrowserSpeltIt(t *testing.T) {
	g, _ := gateToAwaySite(t)
	const path = "/a%2Fb|c?d=^"
	if _, header, _ := ask(t, g.address, "GET http://"+other+path+" HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"); header.Get("Refresh") != "1; url=/."+path {
		t.Errorf("it goes on to %q", header.Get("Refresh"))
	}
}

func TestAWaitingPageKeepsTryingWhileTheReadersRouterIsCutOff(t *testing.T) {
	var pages awayPages
	try := func(status int) string {
		r := httptest.NewRequest(http.MethodGet, "http://"+other+"/a", nil)
		r.Header.Set("Upgrade-Insecure-Requests", "1")
		edit, answer := pages.ask(r, func(*http.Request) bool { return false }), httptest.NewRecorder()
		message.Excuse(answer, "not now", status)
		edit(&fetch.Answer{Status: answer.Code, Header: answer.Header()})
		return answer.Header().Get("Refresh")
	}
	const cutOff, slowly = http.StatusGatewayTimeout, "15; url=/./a"
	if got := []string{try(cutOff), try(control.StatusAway), try(cutOff), try(cutOff)}; !slices.Equal(got, []string{"", "1; url=/./a", slowly, slowly}) {
		t.Errorf("the page goes on by %q", got)
	}
}
