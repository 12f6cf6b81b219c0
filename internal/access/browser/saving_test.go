package browser

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// savingDiary returns a gate for Chromium, whose program counts its requests for pictures and answers with their paths.
func savingDiary(t *testing.T) (_ *gate, pictures *atomic.Int32) {
	pictures = new(atomic.Int32)
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) {
		if !asHolder(w, r) {
			if !opensPage(r) {
				pictures.Add(1)
			}
			fmt.Fprint(w, r.URL.RequestURI())
		}
	})
	ask(t, g.address, "GET http://"+diary+"/a"+opensWindow)
	return g, pictures
}

const bareRequest, pagesRequest = " HTTP/1.1\r\nHost: x", " HTTP/1.1\r\nHost: x\r\nAccept: image/*\r\n" + ownField + ": 1"

func TestChromiumGetsThePartsOfAPageThatItSaves(t *testing.T) {
	g, _ := savingDiary(t)
	_, page, _ := ask(t, g.address, "GET http://"+diarysAlias+"/a"+opensWindow+"\r\n"+ownField+": 1")
	preloaded, _, _ := strings.Cut(strings.TrimPrefix(page.Get("Link"), "<"), ">")
	if preloaded == "" {
		t.Fatalf("the page has %v", page)
	}
	_, cached, _ := ask(t, g.address, "GET "+preloaded+pagesRequest)
	if _, last, _ := ask(t, g.address, "GET "+cached.Get("Location")+pagesRequest); !strings.HasSuffix(last.Get("Location"), donePath) {
		t.Errorf("a script would see the secret address: %v", last)
	}
	for _, part := range []string{"/lazy.png?size=2", "/private.png"} {
		if _, first, _ := ask(t, g.address, "GET http://"+diarysAlias+part+bareRequest); first.Get("Location") != preloaded {
			t.Fatalf("the save is led to %v", first)
		} else if status, _, body := ask(t, g.address, "GET "+cached.Get("Location")+bareRequest); status != http.StatusOK || body != part {
			t.Errorf("%s is saved as %d %q", part, status, body)
		}
	}
}

func TestABareRequestWithoutTheSitesCacheReachesNoAlias(t *testing.T) {
	g, pictures := savingDiary(t)
	unknown := "here-" + strings.Repeat("a", 24) + ".wick"
	for _, alias := range []string{diarysAlias, unknown} {
		status, first, _ := ask(t, g.address, "GET http://"+alias+"/lazy.png"+bareRequest)
		if status != http.StatusTemporaryRedirect || first.Get("Location") != "http://"+alias+askPath {
			t.Errorf("%s gives %d %v", alias, status, first)
		}
		expectNoAnswer(t, g, "GET "+first.Get("Location")+" HTTP/1.1")
		expectNoAnswer(t, g, "GET "+first.Get("Location")+" HTTP/1.1\r\nAccept: image/*")
	}
	expectNoAnswer(t, g, "GET http://"+diarysAlias+g.proofPath(unknown)+" HTTP/1.1\r\nAccept: image/*")
	if pictures.Load() > 0 {
		t.Error("the program has been asked")
	}
}
