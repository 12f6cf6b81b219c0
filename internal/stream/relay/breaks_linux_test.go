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

// asker waits for a page until it has been asked about that so often.
type asker struct {
	net.Conn
	looks  int
	result chan string
}

func (a *asker) Break() { a.result <- "given up" }

func (a *asker) OnlyAsks() bool {
	a.looks--
	if a.looks == 0 {
		a.result <- "answered"
	}
	return a.looks > 0
}

func TestAPageIsGivenUpAtACloseButNotAtAHalfClose(t *testing.T) {
	for want, end := range map[string]func(net.Conn) error{"given up": net.Conn.Close, "answered": CloseWrite} {
		program, client := tcpPair(t)
		if userOf(client) == "" {
			t.Skip("this kernel tells nothing of its sockets")
		}
		_ = end(program)
		_, _ = client.Read(make([]byte, 1))
		site := &asker{looks: 10, result: make(chan string, 1)}
		GiveUpIfClosed(site, client)
		if got := <-site.result; got != want {
			t.Errorf("the page was %s, not %s", got, want)
		}
	}
}
