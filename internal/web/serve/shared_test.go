package serve

import (
	"io"
	"strings"
	"testing"
)

func TestOnlyABodyThatIsNobodysOwnMayComeFromADepot(t *testing.T) {
	ask := func(start, fields string) string { return start + " HTTP/1.1\r\nHost: a\r\n" + fields + "\r\n" }
	answer := func(status, fields string) string {
		return "HTTP/1.1 " + status + " X\r\n" + fields + "Content-Length: 4\r\n\r\nbody"
	}
	plain, success := ask("GET /a?b", ""), answer("200", "")
	for _, c := range []struct {
		request, answer string
		want            bool
	}{
		{plain, success, true},
		{plain, "HTTP/1.1 103 X\r\n\r\n" + answer("200", "Cache-Control: no-cache\r\n"), true},
		{ask("GET http://secret.wick/a", ""), answer("206", "Content-Range: bytes 1-4/9\r\n"), false},
		{ask("HEAD /a", ""), success, false},
		{ask("POST /a", ""), success, false},
		{ask("GET /a", "cookie: s=1\r\n"), success, false},
		{ask("GET /a", "Authorization: Basic YTpi\r\n"), success, false},
		{plain, answer("404", ""), false},
		{plain, answer("200", "Set-Cookie: s=1\r\n"), false},
		{plain, answer("200", "Cache-Control: max-age=1\r\nCache-Control: Private\r\n"), false},
		{plain, answer("200", "Cache-Control: max-age=0, no-store\r\n"), false},
	} {
		stream, got := &told{Reader: strings.NewReader(c.request)}, false
		f := NewFiller(stream)
		f.Body = func(skip, n uint64) {
			got = true
			if body := c.answer[stream.written+skip:][:n]; body != "body" {
				t.Errorf("%q is taken for the body", body)
			}
		}
		_, _ = io.ReadAll(f)
		_, _ = io.WriteString(f, c.answer[:9])
		_, _ = io.WriteString(f, c.answer[9:])
		if got != c.want {
			t.Errorf("%q and %q are shared: %v", c.request, c.answer, got)
		}
	}
}
