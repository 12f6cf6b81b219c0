package e2e

import (
	"io"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/mesh"
)

func TestAForwardCarriesNoSSHOnAnyPortUnasked(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	host := w.run(owner, "claim", "workshop")
	listener, err := mesh.Router{Dir: owner.Dir}.Listen(w.ctx, "tcp", "workshop:2222")
	w.check(err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	w.check(owner.AwaitReachable(w.ctx, host))
	address := w.forward(reader, host, "2222")
	echoes := func(pieces ...string) bool {
		conn := w.dial(address)
		defer conn.Close()
		w.check(conn.SetDeadline(time.Now().Add(time.Minute)))
		for _, piece := range pieces {
			_, _ = io.WriteString(conn, piece) // a failure shows in the echo
			if _, err := io.ReadFull(conn, make([]byte, len(piece))); err != nil {
				return false
			}
		}
		return true
	}
	if !echoes("SS", "H is no banner", "SSH-") {
		t.Error("another protocol is refused")
	}
	if echoes("SSH-2.0-OpenSSH_9.2\r\n") || echoes("S", "SH", "-2.0-OpenSSH_9.2\r\n") {
		t.Error("ssh reaches the site")
	}
	if problems := w.status(reader).Problems; len(problems) != 1 || !strings.Contains(problems[0], "wick connect") {
		t.Errorf("the status has %q", problems)
	}
	w.run(reader, "forward", "add", address, host+":2222", "--ssh")
	if !echoes("SSH-2.0-OpenSSH_9.2\r\n") {
		t.Error("ssh is refused, although the member has let it through")
	}
}
