package program

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

// visitBackOffice fails if a visitor gets a page that a program keeps for loopback.
func visitBackOffice(t *testing.T) error {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/back-office" && netip.MustParseAddrPort(r.RemoteAddr).Addr().IsLoopback() {
			fmt.Fprint(w, "Signed in as marta")
		}
	}))
	defer server.Close()
	p := New(home.Service{Port: 80, Target: server.Listener.Addr().String()})
	page := visit(t, p, wiki, "GET /back-office HTTP/1.0\r\n\r\n")
	if !strings.Contains(page, "200 OK") {
		t.Fatalf("the visitor got %q", page)
	}
	if strings.Contains(page, "marta") {
		return errors.New("a visitor got the page")
	}
	return nil
}

func TestWithoutTheRoutesAVisitorGetsNoPageThatAProgramKeepsForLoopback(t *testing.T) {
	if routed, _ := routedHome(outsiders.Addr()); routed {
		t.Skip("this machine has the routes")
	}
	knownbug.Expect(t, "visitors-come-from-loopback", visitBackOffice(t))
}
