package browser

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/web/along"
)

func aFile(text string) *along.Answer {
	return &along.Answer{Status: http.StatusOK, Body: []byte(text), Header: http.Header{
		"Content-Length": {fmt.Sprint(len(text))}, "Etag": {`"` + text + `"`}, "Wick-Resumable": {"yes"},
	}}
}

func TestAPartAnswersOneRequestOfItsOwnSite(t *testing.T) {
	var has atomic.Value
	g := gateTo(t, "a long password", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(along.AskField) == "" {
			fmt.Fprint(w, "asked")
			return
		}
		has.Store(r.Header.Get(along.HasField))
		along.Send(w, aFile("page"), []along.Part{
			{Target: "/style", Text: aFile("style").Bytes()}, {Target: "/logo", Text: aFile("logo").NotModified().Bytes()},
			{Target: "/damaged", Text: append(aFile("damaged").Bytes(), '!')},
		})
	})
	const password = "\r\nProxy-Authorization: Basic OmEgbG9uZyBwYXNzd29yZA=="
	own := password + "\r\nReferer: http://" + diary + "/"
	for _, c := range []struct{ path, fields, want string }{
		{"/", own + "\r\nUpgrade-Insecure-Requests: 1", "200 page"},
		{"/style", password, "200 asked"}, // another site embeds it
		{"/style", strings.TrimPrefix(own, password), "407"},
		{"/style", own + "\r\nCache-Control: no-cache", "200 asked"},
		{"/style", own + "\r\nRange: bytes=1-", "200 asked"},
		{"/style", own, "200 style"},
		{"/style", own, "200 asked"},
		{"/logo", own + "\r\nIf-None-Match: \"older\"", "200 asked"},
		{"/damaged", own, "200 asked"},
		{"/", own + "\r\nUpgrade-Insecure-Requests: 1", "200 page"},
		{"/logo", own + "\r\nIf-None-Match: \"logo\"", "304"},
		{"/", own + "\r\nUpgrade-Insecure-Requests: 1\r\nCache-Control: no-cache", "200 asked"},
		{"/style", own, "200 asked"},
	} {
		status, header, body := ask(t, g.address, "GET http://"+diary+c.path+" HTTP/1.1\r\nHost: "+diary+c.fields)
		if got := fmt.Sprint(status, " ", body); !strings.HasPrefix(got, c.want) || status == http.StatusOK && header["Content-Security-Policy"] == nil {
			t.Errorf("%s with %q gives %q and %v, not %q", c.path, c.fields, got, header, c.want)
		}
	}
	if has.Load() != "style" {
		t.Errorf("the second page said that the browser has %q", has.Load())
	}
}

func TestNoPageGetsAPartThatMayBeOlderThanItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ps parts
		open := func() func([]*arriving) bool { return ps.open(http.Header{}, "", true) }
		style := func() []*arriving {
			p := &arriving{along.Listed{Target: "/style"}, aFile("style"), make(chan struct{})}
			close(p.done)
			return []*arriving{p}
		}
		for name, c := range map[string]struct {
			play  func()
			gives bool
		}{
			"its own page":           {func() { open()(style()) }, true},
			"a later page":           {func() { open()(style()); open()(nil) }, false},
			"a page that overtakes":  {func() { first := open(); open()(nil); first(style()) }, false},
			"a page that lags":       {func() { first, second := open(), open(); first(style()); second(nil) }, false},
			"a late request":         {func() { open()(style()); time.Sleep(partsLast + time.Second) }, false},
			"an earlier page's time": {func() { open()(style()); time.Sleep(partsLast / 2); open()(style()); time.Sleep(partsLast * 3 / 4) }, true},
		} {
			c.play()
			if got := ps.take(httptest.NewRequest(http.MethodGet, "/style", nil)); (got != nil) != c.gives {
				t.Errorf("%s: the part is %v", name, got)
			}
		}
	})
}

func TestAPageThatIsCutOffHoldsUpNoPart(t *testing.T) {
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			parcel := httptest.NewRecorder()
			along.Send(parcel, aFile("page"), []along.Part{{Target: "/style", Text: aFile("style").Bytes()}})
			maps.Copy(w.Header(), parcel.Header())
			_, _ = w.Write(parcel.Body.Bytes()[:9])
		}
	})
	request := func(path string) string {
		return "GET http://" + other + path + " HTTP/1.1\r\nHost: a\r\nReferer: http://" + other + "/"
	}
	if status, _, _ := ask(t, g.address, request("/")+"\r\nUpgrade-Insecure-Requests: 1"); status != http.StatusBadGateway {
		t.Errorf("the page has %d", status)
	}
	if status, _, body := ask(t, g.address, request("/style")); status != http.StatusOK || body != "" {
		t.Errorf("the style has %d and %q", status, body)
	}
}
