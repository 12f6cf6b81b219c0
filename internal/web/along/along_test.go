package along

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/web/message"
)

func TestOnlyWhatABrowserLoadsFromTheSameSiteIsSure(t *testing.T) {
	for page, want := range map[string]string{
		`<img src=a.png><script src=" /b.js "></script><link href=../c.css?v=1#x REL=StyleSheet>`:  "[/b.js /c.css?v=1 /dir/a.png] []",
		`<img src=//other.wick/a><img src="data:,x"><img src=http:/a><img src=/.wick/list><img>`:   "[] []",
		`<img src=a loading=LAZY><img src=b srcset="c 2x, d 3x"><link rel="shortcut icon" href=e>`: "[] [/dir/a /dir/b /dir/c /dir/d /dir/e]",
		`<picture><source srcset=a><img src=b></picture><img src="c d">`:                           "[/dir/c%20d] [/dir/a /dir/b]",
		`<!-- <img src=a> --><noscript><img src=b></noscript><script>"<img src=c>"</script>`:       "[] []",
		`<base href=/top/><img src=a>`:              "[/top/a] []",
		`<base href=http://other.wick/><img src=a>`: "[] []",
	} {
		named := InPage(&url.URL{Path: "/dir/page.html"}, []byte(page))
		if got := fmt.Sprint(named.Sure, named.Perhaps); got != want {
			t.Errorf("%s names %s, not %s", page, got, want)
		}
	}
}

// A site may make a parcel by hand. Whatever it holds, its parts stay within the bounds.
func FuzzParcel(f *testing.F) {
	w, answer := httptest.NewRecorder(), &Answer{http.StatusOK, http.Header{"Content-Length": {"2"}}, []byte("ab")}
	Send(w, answer, []Part{{"/a", answer.Bytes()}, {"/b", answer.NotModified().Bytes()}})
	parcel := (&Answer{http.StatusOK, w.Header(), w.Body.Bytes()}).Bytes()
	f.Add(parcel)
	f.Add(parcel[:len(parcel)-tail-1])
	f.Add([]byte(`<base href=x><img srcset=", a 1x">url(b)`))
	f.Fuzz(func(t *testing.T, text []byte) {
		named := InPage(&url.URL{Path: "/"}, text)
		for _, u := range append(append(named.Sure, named.Perhaps...), InStyle(&url.URL{Path: "/"}, text)...) {
			if u.Host != "" || strings.ContainsAny(u.RequestURI(), "\r\n") {
				t.Errorf("it names %q", u)
			}
		}
		in := bufio.NewReader(bytes.NewReader(text))
		first, err := message.Answers(in, func() string { return http.MethodGet }).Next(nil)
		if err != nil {
			return
		}
		page, listed := Contents(first.Head)
		_, _ = in.Discard(int(page))
		whole, size := 0, 0
		for _, l := range listed {
			if a := l.Read(in); a != nil {
				whole, size = whole+1, size+len(a.Body)
			}
		}
		if size > MostBytes || whole > MostParts || bytes.Equal(text, parcel) && whole != 2 || bytes.Equal(text, parcel[:len(parcel)-tail-1]) && whole != 1 {
			t.Errorf("it has %d whole parts of %d bytes", whole, size)
		}
	})
}
