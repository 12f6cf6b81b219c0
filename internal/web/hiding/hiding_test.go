package hiding

import (
	"testing"
)

func TestCredentialsNeverTravelAsEarlyData(t *testing.T) {
	const start = "GET / HTTP/1.1\r\nHost: a\r\n"
	for _, request := range []string{
		start + "\r\n",
		"HEAD / HTTP/1.0\n\n",
		"GET http://a.wick/ HTTP/1.1\r\n\r\n",
		start + "user-agent: Mozilla/5.0\r\nAccept: */*\r\nAccept-Encoding: gzip\r\nSec-Fetch-Mode: navigate\r\n" +
			"sec-ch-ua-mobile: ?0\r\nReferer: http://a/\r\nIf-None-Match: \"7\"\r\nConnection: keep-alive\r\n\r\n",
	} {
		if got := inABox(request); got != request {
			t.Errorf("of %q, only %q is early", request, got)
		}
	}
	for _, request := range []string{
		"GET /?token=1 HTTP/1.1\r\nHost: a\r\n\r\n",
		"GET /.wick/list?first&token=1 HTTP/1.1\r\nHost: a\r\n\r\n",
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
		if got := inABox(request); len(got) > 0 {
			t.Errorf("of %q, %q is early", request, got)
		}
	}
}

// inABox returns what may travel with the common pass.
func inABox(first string) string {
	if opening := Opening([]byte(first)); opening.Nameless {
		return first[:opening.Early]
	}
	return ""
}

func TestOnlyWhatIsSafeToRepeatTravelsEarly(t *testing.T) {
	const get, tls = "GET /diary HTTP/1.1\r\nCookie: a=b\r\n\r\n", "\x16\x03\x01\x00\x02\x01x"
	for first, want := range map[string]string{
		get + "POST / HTTP/1.1\r\n\r\n": get,
		"POST / HTTP/1.1\r\n\r\n":       "",
		"DELETE /a HTTP/1.1\r\n\r\n":    "",
		"GET / HTTP/1.1\r\n":            "",
		"SSH-2.0-OpenSSH_9.2\r\nmore":   "SSH-2.0-OpenSSH_9.2\r\n",
		tls + "\x17\x03\x03\x00\x01x":   tls,
		"INCR counter\r\n":              "",

		"GET / HTTP/1.1\r\nContent-Length: 1\r\n\r\nx":         "",
		"GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n": "",
		"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n":         "",
	} {
		if got := first[:Opening([]byte(first)).Early]; got != want {
			t.Errorf("of %q: got %q, want %q", first, got, want)
		}
	}
}

func TestAnotherSitesPageCannotTimeAnEarlierVisit(t *testing.T) {
	const browser = "User-Agent: Mozilla/5.0\r\n"
	for fields, want := range map[string]bool{
		"User-Agent: curl/8\r\n":                      true,
		browser + "Referer: http://a.wick/essay\r\n":  true,
		browser + "Sec-Fetch-Site: none\r\n":          true,
		browser:                                       false,
		browser + "Referer: http://b.wick/a.wick\r\n": false,
		"Sec-Fetch-Site: cross-site\r\n":              false,
		browser + "Sec-Fetch-Site: cross-site\r\n":    false,
	} {
		if got := Opening([]byte("GET / HTTP/1.1\r\nHost: a.wick\r\n" + fields + "\r\n")); got.Continues != want || got.Apart == want {
			t.Errorf("with %q, it opens as %+v", fields, got)
		}
	}
}

func FuzzOpening(f *testing.F) {
	for _, first := range []string{"GET / HTTP/1.1\r\n\r\n", "SSH-2\n", "\x16\x03\x01\xff\xff\x01"} {
		f.Add([]byte(first))
	}
	f.Fuzz(func(t *testing.T, first []byte) {
		if n := Opening(first).Early; n < 0 || n > len(first) {
			t.Errorf("%d of %d bytes are early", n, len(first))
		}
	})
}
