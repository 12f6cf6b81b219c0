package daemon

import (
	"net"
	"testing"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/member/home"
)

func TestAReaderLearnsWhoMayBeAskedAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		target := programAt(t, func(conn net.Conn) { _, _ = conn.Read(make([]byte, 1)) })
		host := owner.hold(0, folderOn(t, 1), home.Service{Port: 2, Target: target}, home.Service{Port: 3, Target: target, AfterHandshake: true})
		for port, want := range map[uint16]session.Repetition{1: session.AtAnyHolder, 2: session.AtOtherHolders, 3: session.Nowhere} {
			conn, err := reader.connect(t.Context(), host, session.Service{Kind: session.TCP, Port: port})
			check(t, err)
			if got := conn.Repetition(); got != want {
				t.Errorf("port %d says %d", port, got)
			}
			conn.Abort()
		}
	})
}
