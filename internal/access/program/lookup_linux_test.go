package program

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

func TestLookingAVisitorUpAsksNoNameServer(t *testing.T) {
	conn, err := local(home.Service{Port: 7000, Target: listen(t, "tcp", "127.0.0.1:0").Addr().String()}).dialTarget(t.Context())
	check(t, err)
	defer conn.Close()
	var asked atomic.Bool
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asked.Store(true)
		return nil, errors.ErrUnsupported
	}}
	visitor, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	_, _ = resolver.LookupAddr(t.Context(), visitor)
	var breach error
	if asked.Load() {
		breach = errors.New("the name server is asked about " + visitor)
	}
	knownbug.Expect(t, "programs-look-visitors-up", breach)
}
