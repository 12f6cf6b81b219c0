package hiding

import (
	"strings"
	"testing"
)

func TestOnlyAPlainRequestForTheFrontPageTravelsWithTheHello(t *testing.T) {
	const plain = "GET / HTTP/1.1\r\nhost: a.wick\r\nReferer: http://b.wick/\r\n\r\n"
	for request, want := range map[string]string{
		plain:                                                    plain,
		plain + "POST / HTTP/1.1\r\n\r\n":                        plain,
		"POST / HTTP/1.1\r\n\r\n":                                "",
		"GET /diary HTTP/1.1\r\n\r\n":                            "",
		"GET /?q=me HTTP/1.1\r\n\r\n":                            "",
		"GET http://me@a.wick/ HTTP/1.1\r\n\r\n":                 "",
		"GET / HTTP/1.1\r\nCookie: a=b\r\n\r\n":                  "",
		"GET / HTTP/1.1\r\nReferer: http://b.wick/diary\r\n\r\n": "",
	} {
		if got := string(EarlyPart([]byte(request))); got != want {
			t.Errorf("of %q: got %q, want %q", request, got, want)
		}
	}
}

func TestCredentialsNeverTravelAsEarlyData(t *testing.T) {
	const start = "GET / HTTP/1.1\r\nHost: a\r\n"
	for _, request := range []string{
		start + "\r\n",
		"HEAD / HTTP/1.0\n\n",
		"GET http://a.wick/ HTTP/1.1\r\n\r\n",
		start + "user-agent: Mozilla/5.0\r\nAccept: */*\r\nAccept-Encoding: gzip\r\nSec-Fetch-Mode: navigate\r\n" +
			"sec-ch-ua-mobile: ?0\r\nReferer: http://a/\r\nIf-None-Match: \"7\"\r\nConnection: keep-alive\r\n\r\n",
	} {
		if got := EarlyPart([]byte(request)); string(got) != request {
			t.Errorf("of %q, only %q is early", request, got)
		}
	}
	for _, request := range []string{
		"SSH-2.0-OpenSSH_9.2\r\n",
		"GET /?token=1 HTTP/1.1\r\nHost: a\r\n\r\n",
		"GET http://a.wick?token=1 HTTP/1.1\r\n\r\n",
		start + "referer: http://a/?token=1\r\n\r\n",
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
		if got := EarlyPart([]byte(request)); len(got) > 0 {
			t.Errorf("of %q, %q is early", request, got)
		}
	}
}

func TestNoPathIsEarlyData(t *testing.T) {
	site := "http://" + strings.Repeat("a2", 31) + "a.wick"
	for path, early := range map[string]bool{
		"/": true, "/invite/seven-lamps-on-the-quay": false, "/a": false, "//": false, "/?a": false, "/#a": false, "/ a": false, "/reset/4f9c2e71d0": false,
	} {
		for _, request := range []string{
			"GET " + path + " HTTP/1.1\r\n\r\n", "HEAD " + site + path + " HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nreferer: " + site + path + "\r\n\r\n",
		} {
			if got := len(EarlyPart([]byte(request))) > 0; got != early {
				t.Errorf("%q is early: %v", request, got)
			}
		}
	}
}
