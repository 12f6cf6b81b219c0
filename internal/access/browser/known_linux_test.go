package browser

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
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

func TestASiteUnderTLSHearsNoOtherSitesLink(t *testing.T) {
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header()["Heard"] = r.Header["Origin"] }))
	defer site.Close()
	g, browser := gateToServer(t, "", site), site.Client().Transport.(*http.Transport)
	browser.Proxy, browser.TLSClientConfig.ServerName = http.ProxyURL(&url.URL{Scheme: "http", Host: g.address.String()}), "example.com"
	answer, err := browser.RoundTrip(&http.Request{URL: &url.URL{Scheme: "https", Host: other}, Header: http.Header{"Origin": {"http://" + diary}}})
	must(t, err)
	defer answer.Body.Close()
	var breach error
	if strings.Contains(answer.Header.Get("Heard"), diary) {
		breach = errors.New("the site has heard the link")
	}
	knownbug.Expect(t, "https-site-hears-links", breach)
}
