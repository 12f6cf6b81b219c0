//go:build unix

package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/web/along"
	"lanternwick.org/wick/internal/web/message"
)

// parcelOf returns the page's answer, and each part's target and status.
func parcelOf(t *testing.T, h *Handler, path string, fields ...string) (page, parts string) {
	t.Helper()
	reply := get(h, path, append(fields, along.AskField, "1")...)
	var parser message.Parser
	parser.Asked = func() string { return "GET" }
	_, first, _, err := parser.Parse((&along.Answer{Status: reply.Code, Header: reply.Header()}).Bytes())
	must(t, err)
	size, listed := along.Contents(first.Head)
	if size == 0 {
		return fmt.Sprint(reply.Code, " ", reply.Body), "none"
	}
	page = string(reply.Body.Next(int(size)))
	for _, l := range listed {
		part := l.Read(reply.Body)
		if alone := get(h, l.Target, fields...); part.Status == 200 && string(part.Body) != alone.Body.String() {
			t.Errorf("%s came along as %q", l.Target, part.Body)
		}
		parts += fmt.Sprint(l.Target, " ", part.Status, ";")
	}
	return page, parts
}

func TestAPageBringsItsPublishedPartsThatTheReaderLacks(t *testing.T) {
	h := &Handler{Path: t.TempDir(), gatherWait: time.Hour}
	write := func(name, text string) { must(t, os.WriteFile(filepath.Join(h.Path, name), []byte(text), 0o600)) }
	write("index.html", `<img src=large.bin><img src=a.svg><img src=a.svg><link rel=stylesheet href=style.css><img src=.hidden.svg><img src=missing><img src=late.svg loading=lazy>`+strings.Repeat(" ", 2000))
	write("style.css", "p { background: url(paper.svg) }"+strings.Repeat(" ", 2000))
	write("essay.md", "![a](a.svg)")
	write("large.bin", strings.Repeat("\x00", along.MostBytes))
	for _, name := range []string{"a.svg", ".hidden.svg", "late.svg", "paper.svg"} {
		write(name, "<svg><!--"+name+"--></svg>")
	}
	expect := func(path, wantPage, want string, fields ...string) {
		t.Helper()
		if page, parts := parcelOf(t, h, path, fields...); !strings.HasPrefix(page, wantPage) || parts != want {
			t.Errorf("%s with %q gives %.40q and %q, not %q", path, fields, page, parts, want)
		}
	}
	tag := func(path string) string { return get(h, path, "Accept-Encoding", "gzip").Header().Get("Etag") }
	has := along.Mark(tag("/style.css")) + " " + along.Mark(tag("/paper.svg")) + " " + along.Mark(tag("/late.svg"))

	expect("/", "HTTP/1.1 200", "/style.css 200;/a.svg 200;")
	expect("/", "HTTP/1.1 304", "/style.css 200;/a.svg 200;", "Accept-Encoding", "gzip", "If-None-Match", tag("/"))
	expect("/", "HTTP/1.1 200", "/style.css 304;/a.svg 200;/late.svg 304;/paper.svg 304;", "Accept-Encoding", "gzip", along.HasField, has)
	write("style.css", "p { color: red }")
	expect("/", "HTTP/1.1 200", "/style.css 200;/a.svg 200;/late.svg 304;", "Accept-Encoding", "gzip", along.HasField, has)
	expect("/essay.md", "HTTP/1.1 200", "/a.svg 200;", "Accept", "text/html")
	expect("/style.css", "200 p { color: red }", "none")
	expect("/", "206 <img", "none", "Range", "bytes=0-3")
	expect("/missing", "404", "none")
}
