package program

import (
	"fmt"
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

// How much the kernel keeps depends on its settings.
func TestStalledDownloadsLeaveLittleInTheKernel(t *testing.T) {
	const downloads, allowed, read = 450, 128 << 20, 8 << 20
	listener := listen(t, "tcp", "127.0.0.1:0")
	conn, err := New(home.Service{Target: listener.Addr().String()}).Connect(t.Context(), Visitor{})
	check(t, err)
	defer conn.Close()
	visitor, err := listener.Accept()
	check(t, err)
	defer visitor.Close()
	go func() { _, _ = io.CopyN(io.Discard, conn, read) }()
	check(t, visitor.SetWriteDeadline(time.Now().Add(time.Second)))
	written, _ := visitor.Write(make([]byte, 4*read)) // until the deadline
	var breach error
	if kept := written - read; kept*downloads > allowed {
		breach = fmt.Errorf("each of a holder's %d downloads can leave %d KiB there", downloads, kept>>10)
	}
	knownbug.Unsteady(t, "stalled-downloads-fill-the-kernel", breach)
}
