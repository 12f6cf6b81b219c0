package browser

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func tellOfSave(t *testing.T, g *gate, origin, page string) int {
	body := "id=1&page=" + page
	status, _, _ := ask(t, g.address, fmt.Sprintf("POST http://%s%s HTTP/1.1\r\nHost: x\r\nOrigin: %s\r\n"+
		"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s", homeHost, savingPath, origin, len(body), body))
	return status
}

const extension = "chrome-extension://abc"

func TestChromiumGetsThePartsOfAPageThatItSaves(t *testing.T) {
	g, _ := visitedDiary(t, diary)
	tellOfSave(t, g, extension, "")
	saved := make(chan int)
	go func() { // the request may come before the news
		status, _, _ := ask(t, g.address, "GET http://7."+diarysAlias+"/lazy.png HTTP/1.1\r\nHost: x")
		saved <- status
	}()
	tellOfSave(t, g, extension, "http://"+diarysAlias+"/a")
	if status := <-saved; status != http.StatusOK {
		t.Errorf("the picture gives %d", status)
	}
	expectNoAnswer(t, g, "GET http://"+diarysAlias+"/a.png HTTP/1.1\r\nAccept: image/*") // which another site's page asks for meanwhile
}

func TestNoOtherSaveReachesAnAlias(t *testing.T) {
	long.Test(t)
	own := "http://" + diarysAlias + "/a"
	for name, news := range map[string][][2]string{
		"another page's":  {{extension, "http://here-" + strings.Repeat("a", 24) + ".wick/"}},
		"one that's over": {{extension, own}, {extension, ""}},
		"a page's word":   {{"http://" + diarysAlias, own}, {"null", own}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, _ := visitedDiary(t, diary)
			for _, told := range news {
				tellOfSave(t, g, told[0], told[1])
			}
			expectNoAnswer(t, g, "GET http://"+diarysAlias+"/lazy.png HTTP/1.1")
		})
	}
}

func TestAPageIsSavedWholeWithoutTheExtension(t *testing.T) {
	g, _ := visitedDiary(t, diary)
	proxy := &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: g.address.String()}), DisableKeepAlives: true}
	saving, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+diarysAlias+"/lazy.png", nil)
	answer, breach := proxy.RoundTrip(saving)
	if breach == nil {
		answer.Body.Close()
	}
	knownbug.Expect(t, "saved-page-needs-the-extension", breach)
}
