package daemon

import (
	"errors"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestCredentialsNeverTravelAsEarlyData(t *testing.T) {
	const start = "GET /a HTTP/1.1\r\nHost: a\r\n"
	for _, request := range []string{
		start + "\r\n",
		"HEAD / HTTP/1.0\n\n",
		"GET http://a.wick/b@c HTTP/1.1\r\n\r\n",
		start + "user-agent: Mozilla/5.0\r\nAccept: */*\r\nAccept-Encoding: gzip\r\nSec-Fetch-Mode: navigate\r\n" +
			"sec-ch-ua-mobile: ?0\r\nReferer: http://a/\r\nIf-None-Match: \"7\"\r\nConnection: keep-alive\r\n\r\n",
		"SSH-2.0-OpenSSH_9.2\r\n",
	} {
		if got := earlyPart([]byte(request)); string(got) != request {
			t.Errorf("of %q, only %q is early", request, got)
		}
	}
	for _, request := range []string{
		"GET /a?token=1 HTTP/1.1\r\nHost: a\r\n\r\n",
		"GET http://a.wick?token=1 HTTP/1.1\r\n\r\n",
		start + "referer: http://a/b?token=1\r\n\r\n",
		start + "Cookie: s=1\r\n\r\n",
		start + "cOOKIE: s=1\r\nAccept: */*\r\n\r\n",
		start + "Authorization: Basic YTpi\r\n\r\n",
		start + "Proxy-Authorization: Basic YTpi\r\n\r\n",
		start + "X-Api-Key: 1\r\n\r\n",
		start + "Sec-WebSocket-Protocol: bearer, 1\r\n\r\n",
		start + "Cookie: cut off before its end",
		start + "Accept: */*\r\n Cookie: folded\r\n\r\n",
		start + "Accept: */*\rCookie: s=1\r\n\r\n",
		"GET / HTTP/1.0\nCookie : s=1\n\n",
		"GET http://anna:secret@a.wick/ HTTP/1.1\r\n\r\n",
	} {
		if got := earlyPart([]byte(request)); len(got) > 0 {
			t.Errorf("of %q, %q is early", request, got)
		}
	}
}

func TestAPathThatMayHoldATokenIsNoEarlyData(t *testing.T) {
	site := "http://" + strings.Repeat("a2", 31) + "a.wick"
	for path, early := range map[string]bool{
		"/": true, "/Letters/2024-05/correspondence_0012.html": true, "/%D0%B0%D1%80%D1%85%D0%B8%D0%B2": true,
		"/reset/4f9c2e71d0": false, "/s/qZxWmKpLbTrYcVd": false, "/d/123e4567-e89b-12d3-a456-426614174000": false, "/pin/83920174": false,
		"/qzxwmkplbtrycvdnhsgf": false,
	} {
		for _, request := range []string{
			"GET " + path + " HTTP/1.1\r\n\r\n", "HEAD " + site + path + " HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nreferer: " + site + path + "\r\n\r\n",
		} {
			if got := len(earlyPart([]byte(request))) > 0; got != early {
				t.Errorf("%q is early: %v", request, got)
			}
		}
	}
}

func TestASecretPathOfPlainWordsIsNoEarlyData(t *testing.T) {
	var breach error
	if len(earlyPart([]byte("GET /invite/seven-lamps-on-the-quay HTTP/1.1\r\nHost: a\r\n\r\n"))) > 0 {
		breach = errors.New("the path travels in the hello, which the serving key opens")
	}
	knownbug.Expect(t, "seizure-reads-link-and-path", breach)
}
