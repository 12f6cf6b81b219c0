package browser

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestASitesOwnFormIsNamedWithoutACookieOrTheExtension(t *testing.T) {
	block := claim.Address{1}
	login := httptest.NewRequest(http.MethodPost, "http://"+block.Host()+"/login", nil)
	login.Header.Set("Origin", "null") // as Chromium sends it
	(&forms{origins: map[string]string{}}).name(login, block.Host())
	var breach error
	if login.Header.Get("Origin") == "null" {
		breach = errors.New("the site is not told that the form is its own")
	}
	knownbug.Expect(t, "chromium-fails-at-some-sites", breach)
}

func TestAPageThatAFormHasOpenedIsNotShownItsLink(t *testing.T) {
	g, _ := visitedDiary(t, diary)
	var breach error
	if status, _, _ := ask(t, g.address, "POST http://"+diary+"/"+opensWindow); status == http.StatusOK {
		breach = errors.New("the program's page is shown at the link, which its scripts can read")
	}
	knownbug.Expect(t, "link-in-a-body", breach)
}

// A launcher that stays, as Flatpak's does, leaves wick as little say as macOS and Windows do.
func TestNoRequestWaitsInAChromiumBehindALauncher(t *testing.T) {
	var breach error
	changeAddresses(t, "timeout --foreground 10m", func(pauses func() bool) {
		if pauses() {
			breach = errors.New("the page's requests paused")
		}
	})
	knownbug.Unsteady(t, "new-address-stalls-chromium", breach)
}
