package daemon

import (
	"net"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestAForwardOpensOnceItsPortIsFree(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		taken := listen(t, "127.0.0.1:0")
		r := start(t, newDir(t), Options{})
		r.write(func(s *home.State) {
			s.Forwards = []home.Forward{{Listen: taken.Addr().String(), Host: claim.BlockKey{1}.MainLink(testNetwork).Host(), Port: 80}}
		})
		eventually(t, "the status names the port", func() bool { return len(r.status().Problems) == 1 })
		check(t, taken.Close())
		eventually(t, "the problem ends", func() bool { return len(r.status().Problems) == 0 })
		conn, err := socketsOf(t).Dial(t.Context(), net.Dialer{}, "tcp", taken.Addr().String())
		check(t, err)
		check(t, conn.Close())
	})
}
