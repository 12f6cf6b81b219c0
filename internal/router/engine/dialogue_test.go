package engine

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/session"
)

const aGet, anEmptyAnswer = "GET /film HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"

// Each case is what the program writes and reads in turn, and what may be repeated after its last write.
func TestOnlySafeRequestsSinceTheLastWholeAnswerAreRepeated(t *testing.T) {
	const post = "POST / HTTP/1.1\r\nContent-Length: 31\r\n\r\n"
	const chunks = "Transfer-Encoding: chunked\r\n\r\n2;x\r\nab\r\n0\r\nTrailer: 1\r\n\r\n"
	long := "GET /" + strings.Repeat("a", 5000) + " HTTP/1.1\r\nCookie: " + strings.Repeat("b", 5000) + "\r\n\r\n"
	hello := "\x16\x03\x01\x00\x05\x01a\n\nb"
	for name, c := range map[string]struct {
		turns []string
		want  string
	}{
		"a long header":             {[]string{long}, long},
		"a TLS hello":               {[]string{hello}, hello},
		"TLS after its hello":       {[]string{hello, "\x16", hello}, ""},
		"an SSH banner":             {[]string{"SSH-2.0-a b\r\n"}, "SSH-2.0-a b\r\n"},
		"another protocol's GET":    {[]string{"GET key\r\n"}, ""},
		"a second request":          {[]string{long, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab", aGet}, aGet},
		"after chunks":              {[]string{long, "HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 200 OK\r\n" + chunks, aGet}, aGet},
		"after HEAD":                {[]string{"HEAD / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n", aGet}, aGet},
		"after an answered POST":    {[]string{"POST / HTTP/1.1\r\n" + chunks, anEmptyAnswer, aGet}, aGet},
		"pipelined":                 {[]string{long, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\na", aGet}, long + aGet},
		"a POST":                    {[]string{aGet, anEmptyAnswer, "POST / HTTP/1.1\r\n\r\n"}, ""},
		"behind a POST":             {[]string{"POST / HTTP/1.1\r\n\r\n", "HTTP/1.1 100 Continue\r\n\r\n", aGet}, ""},
		"a body after an early end": {[]string{post, anEmptyAnswer, aGet}, ""},
		"the body of a GET":         {[]string{"GET" + post[4:], "", aGet}, ""},
		"after an upgrade":          {[]string{aGet, "HTTP/1.1 101 OK\r\n\r\n", aGet}, ""},
		"an upgrade":                {[]string{"GET /chat HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"}, ""},
		"behind a last answer":      {[]string{aGet, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", aGet}, ""},
		"in a tunnel":               {[]string{"CONNECT a:1 HTTP/1.1\r\n\r\n", anEmptyAnswer, aGet}, ""},
		"in an endless answer":      {[]string{aGet, "HTTP/1.1 200 OK\r\n\r\n", aGet}, ""},
	} {
		for _, piece := range []int{1 << 20, 4096, 7, 1} {
			if piece == 1 && len(c.turns[0]) > 1000 {
				continue
			}
			var d dialogue
			var got []byte
			for i, turn := range c.turns {
				for p := range slices.Chunk([]byte(turn), piece) {
					if i%2 == 0 {
						got = d.wrote(p)
					} else {
						d.read(p)
					}
				}
			}
			if string(got) != c.want {
				t.Errorf("%s, in pieces of %d: %.60q may be repeated", name, piece, got)
			}
		}
	}
}

func FuzzDialogue(f *testing.F) {
	f.Add([]byte(aGet), []byte(anEmptyAnswer), []byte(aGet))
	f.Add([]byte("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n"), []byte(anEmptyAnswer), []byte(aGet))
	f.Fuzz(func(t *testing.T, first, answer, second []byte) {
		var d dialogue
		d.wrote(first)
		want := slices.Concat(first, second)
		if d.read(answer) {
			want = second
		}
		got := d.wrote(second)
		if len(got) > 0 && !bytes.Equal(got, want) {
			t.Fatalf("%q is not what was written since the last answer", got)
		}
		for len(got) > 0 {
			safe := repeatable(got)
			if len(safe) == 0 {
				t.Fatalf("%q is repeated", got)
			}
			got = got[len(safe):]
		}
	})
}

func TestADateMayDifferInEveryHeaderOfAnAnswer(t *testing.T) {
	answer := "HTTP/1.1 103 Hints\r\nDate: Mon\r\n\r\n" + anAnswer
	if got := CompareAnswers([]byte(answer), []byte(strings.ReplaceAll(answer, "Mon", "Tue"))); got != session.Same {
		t.Errorf("the likeness is %d", got)
	}
	for n := 1; n <= len(answer); n++ {
		if want := n < strings.LastIndex(answer, "Date: 1"); InHeader([]byte(answer[:n])) != want {
			t.Errorf("of %q it is not said to be %v that it ends in a header", answer[:n], want)
		}
	}
}
