package program

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

func TestAPrivatePageIsJudgedUnderTheVisitorsNameThroughTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "intranet.example" {
			fmt.Fprint(w, "Apache Server Status for marta.example")
		}
	}))
	defer server.Close()
	p := New(home.Service{Port: 443, Target: server.Listener.Addr().String()})
	browser := &http.Transport{
		DialContext:     func(context.Context, string, string) (net.Conn, error) { return begin(t, p, wiki) },
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true,
	}
	if _, found, err := ask(t.Context(), browser, http.MethodGet, "https://"+wiki.Link.Host()+"/"); !found {
		t.Fatal(err)
	}
	var breach error
	if text, _, _ := ask(t.Context(), browser, http.MethodGet, "https://intranet.example/server-status"); strings.Contains(string(text), "marta") {
		breach = errors.New("a visitor got the status page")
	}
	knownbug.Expect(t, "private-page-under-tls", breach)
}
