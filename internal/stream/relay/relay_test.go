package relay

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func tcpPair(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	_ = near.SetDeadline(time.Now().Add(20 * time.Second))
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

// joined returns two ends with a Join between them.
func joined(t *testing.T) (client, server net.Conn) {
	client, a := tcpPair(t)
	server, b := tcpPair(t)
	go Join(Guard(a), Guard(b))
	return client, server
}

func TestHalfCloseLeavesTheOtherDirectionOpen(t *testing.T) {
	client, server := joined(t)
	answer := bytes.Repeat([]byte("answer "), 300_000)
	go func() {
		if question, _ := io.ReadAll(server); string(question) == "question" {
			_, _ = server.Write(answer)
		}
		server.Close()
	}()
	_, _ = io.WriteString(client, "question")
	_ = CloseWrite(client)
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, answer) {
		t.Fatalf("got %d of %d bytes, %v", len(got), len(answer), err)
	}
}

func TestAGuardedSocketKeepsItsDeadlines(t *testing.T) {
	_, far := tcpPair(t)
	conn := Guard(far)
	_ = conn.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := conn.Write(make([]byte, 64<<20)); n == 64<<20 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that nobody reads took %d bytes, with %v", n, err)
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read ended with %v", err)
	}
	conn.Close()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close ended with %v", err)
	}
}

func TestResetIsPassedOn(t *testing.T) {
	client, server := joined(t)
	_, _ = io.WriteString(server, "half a docu")
	Abort(server)
	if got, err := io.ReadAll(client); err == nil {
		t.Fatalf("%q looked complete", got)
	}
}

// toldOnce is a reset socket on Linux, when Write is the first to ask.
type toldOnce struct {
	net.Conn
	asked chan struct{}
}

func (c toldOnce) Write([]byte) (int, error) {
	close(c.asked)
	return 0, &net.OpError{Op: "write", Err: syscall.ECONNRESET}
}

func (c toldOnce) Read([]byte) (int, error) {
	<-c.asked
	return 0, io.EOF
}

func TestResetSeenOnlyByTheWriterIsPassedOn(t *testing.T) {
	client, a := tcpPair(t)
	_, b := tcpPair(t)
	go Join(a, toldOnce{b, make(chan struct{})})
	_, _ = io.WriteString(client, "upload")
	if _, err := io.ReadAll(client); err == nil {
		t.Fatal("the download looked complete")
	}
}

func TestGuardedSocketResetsUnlessClosed(t *testing.T) {
	for _, orderly := range []bool{true, false} {
		near, far := tcpPair(t)
		if guarded := Guard(far); orderly {
			guarded.Close()
		} else {
			far.Close() // as the system does for a killed process
		}
		if _, err := io.ReadAll(near); (err == nil) != orderly {
			t.Errorf("orderly %v: read ended with %v", orderly, err)
		}
	}
}

type evictable struct {
	net.Conn
	evict chan func()
}

func (c evictable) WhenEvicted(f func()) { c.evict <- f }

func TestAnEvictionFreesCopiesThatAreStuckOnTheProgram(t *testing.T) {
	client, visitor := net.Pipe()
	deaf, program := net.Pipe()
	defer deaf.Close()
	evict, ended := make(chan func(), 1), make(chan struct{})
	go func() {
		Join(evictable{visitor, evict}, program)
		close(ended)
	}()
	_, _ = io.WriteString(client, "never read")
	(<-evict)()
	select {
	case <-ended:
	case <-time.After(drainWait / 2):
		t.Fatal("the copies are still waiting")
	}
}
