package program

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

type cutOff struct{ net.Conn }

func (cutOff) OutOfTouch() bool { return true }

func TestStalledDownloadsLeaveLittleInTheKernel(t *testing.T) {
	const downloads, allowed, read = 450, 128 << 20, 8 << 20
	listener := listen(t, "tcp", "127.0.0.1:0")
	conn, err := local(home.Service{Target: listener.Addr().String()}).Connect(t.Context(), Visitor{})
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

func TestOnlySoManyDownloadsStayStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, allowed = 1536 << 10, 128 << 20
		var stalls Stalls
		var stalled, steady, outOfTouch atomic.Int64
		start := func(open *atomic.Int64) net.Conn {
			visitor, visit := net.Pipe()
			program, conn := net.Pipe()
			t.Cleanup(func() { _, _ = visitor.Close(), program.Close() })
			if open == &outOfTouch {
				visit = cutOff{visit}
			}
			p := local(home.Service{Target: "localhost:1", Insist: true})
			p.Stalls = &stalls
			open.Add(1)
			go p.Serve(t.Context(), Visitor{}, visit, conn)
			go func() {
				defer open.Add(-1)
				for piece, err := make([]byte, 16<<10), error(nil); err == nil; {
					_, err = program.Write(piece)
				}
			}()
			return visitor
		}
		for range 100 {
			start(&outOfTouch)
			go func(visitor net.Conn) { // at 20 kB/s
				for err := error(nil); err == nil && t.Context().Err() == nil; {
					_, err = io.CopyN(io.Discard, visitor, 60_000)
					select {
					case <-time.After(3 * time.Second):
					case <-t.Context().Done():
					}
				}
			}(start(&steady))
		}
		for range 450 {
			start(&stalled)
		}
		time.Sleep(2*stallTime + time.Second)
		if kept := stalled.Load() * each; kept > allowed || kept <= allowed-each || steady.Load() != 100 || outOfTouch.Load() != 100 {
			t.Errorf("still open: %d stalled downloads, %d steady ones and %d in an outage", stalled.Load(), steady.Load(), outOfTouch.Load())
		}
	})
}
