package browser

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestASiteUnderTLSHearsNoOtherSitesLink(t *testing.T) {
	site := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Origin"), diary) && r.Host != diary {
			t.Error("the site has heard the link")
		}
	}))
	defer site.Close()
	g, browser := gateToServer(t, "", site), site.Client().Transport.(*http.Transport)
	browser.Proxy, browser.TLSClientConfig.ServerName = http.ProxyURL(&url.URL{Scheme: "http", Host: g.address.String()}), "example.com"
	for i, step := range []struct{ host, page string }{{other, other}, {diary, diary}, {other, diary}, {other, diary}, {diary, diary}} {
		answer, err := browser.RoundTrip(&http.Request{URL: &url.URL{Scheme: "https", Host: step.host}, Header: http.Header{"Origin": {"https://" + step.page}}})
		if err == nil {
			answer.Body.Close()
		} else if step.host == step.page {
			t.Errorf("step %d: %v", i, err)
		}
	}
}
