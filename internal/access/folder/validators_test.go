//go:build unix

package folder

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func head(h *Handler, path string) http.Header {
	reply := httptest.NewRecorder()
	h.ServeHTTP(reply, httptest.NewRequest(http.MethodHead, path, nil))
	return reply.Header()
}

func TestAPartHasTheWholeFilesDigestAndComesOnlyOfTheVersionAskedFor(t *testing.T) {
	const digest = "sha-256=:LPJNul+wow4m6DsqxbninhsWHlwfp0JecwQzYpOLmCQ=:"
	h := folderOf(t, map[string]string{"a.txt": "hello"})
	first := get(h, "/a.txt").Header()
	rest := get(h, "/a.txt", "Range", "bytes=3-", "If-Match", first.Get("ETag"))
	if first.Get("Repr-Digest") != digest || rest.Header().Get("Repr-Digest") != digest || rest.Code != http.StatusPartialContent || rest.Body.String() != "lo" {
		t.Errorf("first %v, then %d %v %q", first, rest.Code, rest.Header(), rest.Body)
	}
	put(t, h, "a.txt", "jello")
	if got := get(h, "/a.txt", "Range", "bytes=3-", "If-Match", first.Get("ETag")).Code; got != http.StatusPreconditionFailed {
		t.Errorf("after an edit: %d", got)
	}
}

func TestWhoeverComparesTheDateOfAHeadSeesEachEdit(t *testing.T) {
	long.Test(t)
	for _, name := range []string{"a.txt", "a.html"} {
		h, before := folderOf(t, nil), ""
		for _, text := range strings.Split("abcdefgaba", "") {
			put(t, h, name, text)
			now := head(h, "/"+name).Get("Last-Modified")
			asked, err := http.ParseTime(now)
			must(t, err)
			downloaded, err := http.ParseTime(get(h, "/"+name).Header().Get("Last-Modified"))
			must(t, err)
			if now == before || now != head(h, "/"+name).Get("Last-Modified") || downloaded.Year() != 1980 || !asked.Equal(downloaded) {
				t.Fatalf("%s: after %q came %q, and a download has %v", name, before, now, downloaded)
			}
			before = now
		}
	}
}

func TestConditionsOnDatesFollowRFC9110(t *testing.T) {
	h := folderOf(t, map[string]string{"a.txt": "hello", "a.html": "<p>hello"})
	date := get(h, "/a.txt").Header().Get("Last-Modified")
	if reply := get(h, "/a.txt", "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat)); reply.Code != http.StatusOK || reply.Header().Get("Last-Modified") != "" {
		t.Errorf("asked with today's date: %d %v", reply.Code, reply.Header())
	}
	if got := get(h, "/a.txt", "If-Modified-Since", date, "If-Match", `"other"`).Code; got != http.StatusPreconditionFailed {
		t.Errorf("a false If-Match beside a current date: %d", got)
	}
	for _, date := range []string{date, head(h, "/a.txt").Get("Last-Modified")} {
		if reply := get(h, "/a.txt", "If-Range", date, "Range", "bytes=3-"); reply.Code != http.StatusPartialContent || reply.Body.String() != "lo" {
			t.Errorf("resumed by %s: %d %q", date, reply.Code, reply.Body)
		}
	}
	if reply := get(h, "/a.html", "If-Modified-Since", get(h, "/a.html").Header().Get("Last-Modified")); reply.Code != http.StatusOK || reply.Header().Get("Last-Modified") != "" {
		t.Errorf("wget would follow no link after %d %v", reply.Code, reply.Header())
	}
}
