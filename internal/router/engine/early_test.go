package engine

import (
	"bytes"
	"strings"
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
		if got := earlyPart([]byte(request)); string(got) != request {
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
		if got := earlyPart([]byte(request)); len(got) > 0 {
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
			if got := len(earlyPart([]byte(request))) > 0; got != early {
				t.Errorf("%q is early: %v", request, got)
			}
		}
	}
}

var openings = []struct{ repeatable, rest string }{
	{"GET / HTTP/1.1\r\nHost: a\r\n\r\n", "POST / HTTP/1.1\r\n\r\n"},
	{"HEAD / HTTP/1.0\n\n", "DELETE / HTTP/1.0\r\n\r\n"},
	{"GET / HTTP/1.0\n\r\n", "x\n\n"},
	{"GET / HTTP/1.1\r\nUnfinis", ""},
	{"SSH-2.0-OpenSSH_9.2\r\n", "\x00\x00\x06"},
	{"\x16\x03\x01\x00\x03\x01ab", "\x17\x03\x03\x00\x01x"},
	{"\x16\x03\x01\x40\x00\x01unfinished", ""},
	{"", "POST / HTTP/1.1\r\n\r\n"},
	{"", "GETDEL key\r\n"},
	{"", "GET key\r\nDEL key\r\n"},
	{"", "\x16\x03\x03\x00\x01\x10"},
}

func TestRepeatable(t *testing.T) {
	for _, c := range openings {
		if got := repeatable([]byte(c.repeatable + c.rest)); string(got) != c.repeatable {
			t.Errorf("of %q: got %q, want %q", c.repeatable+c.rest, got, c.repeatable)
		}
	}
}

func FuzzRepeatable(f *testing.F) {
	for _, c := range openings {
		f.Add([]byte(c.repeatable + c.rest))
	}
	f.Fuzz(func(t *testing.T, first []byte) {
		early := repeatable(first)
		if !bytes.HasPrefix(first, early) {
			t.Fatalf("%q is not the start", early)
		}
		if len(early) > 0 && early[0] == 'G' && bytes.Contains(early[:len(early)-1], []byte("\r\n\r\n")) {
			t.Fatalf("%q goes on after its header", early)
		}
	})
}
