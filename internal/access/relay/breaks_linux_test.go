package relay

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestABreakWaitsForTheBytesThatTheSystemHolds(t *testing.T) {
	near, far := tcpPair(t)
	_ = far.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	written, _ := far.Write(make([]byte, 64<<20)) // until both buffers are full
	go Break(far)
	if got, err := io.Copy(io.Discard, near); got != int64(written) || err == nil {
		t.Errorf("%d of %d bytes came, and then %v", got, written, err)
	}
}

func TestABreakDoesNotWaitForAnEndThatHasLeft(t *testing.T) {
	near, far := tcpPair(t)
	_ = far.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	_, _ = far.Write(make([]byte, 64<<20))
	Abort(near)
	_, _ = far.Read(make([]byte, 1))
	if left := undelivered(far.(*net.TCPConn)); left != 0 {
		t.Errorf("%d bytes are awaited", left)
	}
}
