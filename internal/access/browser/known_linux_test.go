package browser

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestASitesOwnFormIsNamedWithoutACookieOrTheExtension(t *testing.T) {
	block := claim.Address{1}
	login := httptest.NewRequest(http.MethodPost, "http://"+block.Host()+"/login", nil)
	login.Header.Set("Origin", "null") // as Chromium sends it
	(&forms{origins: map[claim.Address]string{}}).name(login, block)
	var breach error
	if login.Header.Get("Origin") == "null" {
		breach = errors.New("the site is not told that the form is its own")
	}
	knownbug.Expect(t, "chromium-fails-at-some-sites", breach)
}

func TestNoRequestWaitsAfterAChangeOfAddress(t *testing.T) {
	long.Test(t)
	asked := make(chan struct{})
	inChromiumWindow(t, "--incognito", "http://"+other+"/", func(f *findings, w http.ResponseWriter, _ *http.Request) {
		f.note("asked", "yes")
		select {
		case asked <- struct{}{}:
		default:
		}
		w.Header().Set("Cache-Control", "no-store")
		fmt.Fprint(w, `<script>(async () => { for (;;) await fetch("/more").catch(String) })()</script>`)
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, "asked")
		run(t, "ip", "address", "add", "192.0.2.3/24", "dev", "uplink")
		var breach error
		for end := time.Now().Add(4 * time.Second); breach == nil && time.Now().Before(end); {
			select {
			case <-asked:
			case <-time.After(1500 * time.Millisecond):
				breach = errors.New("the page's requests paused")
			}
		}
		knownbug.Unsteady(t, "new-address-stalls-chromium", breach)
	})
}
