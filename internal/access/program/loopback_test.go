package program

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/visitors"
	"lanternwick.org/wick/internal/member/home"
)

func TestMain(m *testing.M) {
	SpareRoutes = "yes"
	m.Run()
}

// backOffice starts a program that signs in whoever comes from loopback.
func backOffice(t *testing.T, address string) string {
	return webServer(t, "tcp", address, func(w http.ResponseWriter, r *http.Request) {
		if netip.MustParseAddrPort(r.RemoteAddr).Addr().IsLoopback() {
			fmt.Fprint(w, "signed in")
		} else {
			fmt.Fprint(w, "a stranger")
		}
	}).String()
}

const askOffice = "GET /back-office HTTP/1.0\r\n\r\n"

func expectRefusal(t *testing.T, service home.Service) {
	t.Helper()
	p := New(service)
	_, examined := p.Examine(t.Context())
	_, visited := p.Connect(t.Context(), wiki)
	for _, err := range []error{examined, visited, p.Check(t.Context())} {
		if !errors.Is(err, ErrPassesForLocal) {
			t.Errorf("%+v: %v", service, err)
		}
	}
}

func TestAVisitorComesAsLocalUsersDoOnlyByTheMembersWord(t *testing.T) {
	target := backOffice(t, "127.0.0.1:0")
	chat := home.Service{Port: 6667, Target: target}
	if visitors.Named(visitors.For(localhost[0]).Addr()) {
		t.Skip("root has prepared this machine")
	}
	expectRefusal(t, chat)
	expectRefusal(t, chat.Lifting(home.PrivatePages))
	expectRefusal(t, home.Service{Port: 80, Target: home.SocketPrefix + filepath.Join(t.TempDir(), "s")})
	for _, agreed := range []home.Service{chat.Lifting(home.LocalVisitors), {Port: 80, Target: target, From: localhost[0]}} {
		if page := visit(t, New(agreed), wiki, askOffice); !strings.Contains(page, "signed in") {
			t.Errorf("%+v: the visitor got %q", agreed, page)
		}
	}
}
