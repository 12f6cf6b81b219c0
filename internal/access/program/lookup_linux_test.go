package program

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/access/visitors"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

// lookUpVisitor does what an IRC server does, and fails if that would ask a name server.
func lookUpVisitor(t *testing.T, port uint16, at string) error {
	conn, err := New(home.Service{Port: port, Target: listen(t, "tcp", at).Addr().String()}).dialAsVisitor(t.Context(), "")
	check(t, err)
	defer conn.Close()
	var asked atomic.Bool
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asked.Store(true)
		return nil, errors.ErrUnsupported
	}}
	visitor, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	names, _ := resolver.LookupAddr(t.Context(), visitor)
	for _, name := range names {
		_, _ = resolver.LookupHost(t.Context(), name)
	}
	if asked.Load() {
		return errors.New("the name server is asked about " + visitor)
	}
	return nil
}

func TestLookingAVisitorUpAsksNoNameServer(t *testing.T) {
	if !onFreshMachine(t) {
		return
	}
	check(t, os.WriteFile("/etc/nsswitch.conf", []byte("hosts: files dns\n"), 0o644))
	check(t, visitors.Prepare())
	for _, port := range []uint16{7000, 6667} {
		check(t, errors.Join(lookUpVisitor(t, port, "127.0.0.1:0"), lookUpVisitor(t, port, "[::1]:0")))
	}
}

func TestARouterThatHasAddedTheRoutesItselfLetsNoNameServerBeAsked(t *testing.T) {
	if onFreshMachine(t) {
		check(t, os.WriteFile("/etc/nsswitch.conf", []byte("hosts: files dns\n"), 0o644))
		check(t, lookUpVisitor(t, 7000, "127.0.0.1:0"))
	}
}

// leaveMachinesNetwork makes it look as if the first process had another network namespace.
func leaveMachinesNetwork(t *testing.T) {
	isolate.Empty(t, "/proc")
	for _, process := range []string{"1", "self"} {
		check(t, errors.Join(os.MkdirAll("/proc/"+process+"/ns", 0o755), os.Symlink("net:"+process, "/proc/"+process+"/ns/net")))
	}
}

func TestARouterInANetworkNamespaceLetsNoNameServerBeAsked(t *testing.T) {
	if onFreshMachine(t) {
		leaveMachinesNetwork(t)
		knownbug.Expect(t, "namespaced-router-leaves-visitors-nameless", lookUpVisitor(t, 7000, "127.0.0.1:0"))
	}
}

func TestARouterKnowsThatItsVisitorsLackNames(t *testing.T) {
	if !onFreshMachine(t) {
		return
	}
	leaveMachinesNetwork(t)
	p := New(home.Service{Port: 80, Target: listen(t, "tcp", "127.0.0.1:0").Addr().String()})
	before := p.HasNamelessVisitors()
	if check(t, visitors.Prepare()); !before || p.HasNamelessVisitors() {
		t.Errorf("they lacked names at first: %v, and once root has helped: %v", before, p.HasNamelessVisitors())
	}
}
