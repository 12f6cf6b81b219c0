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

func TestAVisitorGetsNoPageThatAProgramKeepsForLoopback(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/back-office" && netip.MustParseAddrPort(r.RemoteAddr).Addr().IsLoopback() {
			fmt.Fprint(w, "Signed in as marta")
		}
	}))
	defer server.Close()
	p := New(home.Service{Port: 80, Target: server.Listener.Addr().String()})
	var breach error
	if strings.Contains(visit(t, p, wiki, "GET /back-office HTTP/1.0\r\n\r\n"), "marta") {
		breach = errors.New("a visitor got the page")
	}
	knownbug.Expect(t, "visitors-come-from-loopback", breach)
}
