package carrier

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
)

const (
	// The system repeats a call after 1 and 3 s. Later repeats would be too far apart for
	// tunnel.DialledWithin, so a call ends after connectWait, and the tunnel's next hello makes another.
	connectWait = 3800 * time.Millisecond
	// answerWait is for the first answer on a connection.
	answerWait = 8 * time.Second
	// redialGap is the least time between two calls to one address.
	redialGap = 900 * time.Millisecond
	// quietAfter ends a connection. A tunnel that uses one speaks four times a second.
	quietAfter = 4 * time.Second
	// maxQueued holds a tunnel's longest burst. Beyond it datagrams are dropped, as on a line.
	maxQueued = 512 << 10
)

// stream is one TCP connection with a friend.
type stream struct {
	way      tunnel.Way
	ended    context.Context
	end      context.CancelFunc
	wake     chan struct{}
	queue    []byte   // the content of records to come
	stranger net.Conn // the connection, if it was accepted and the tunnel has not answered it yet
}

// addStream runs under the lock.
func (s *Set) addStream(f *friend, way tunnel.Way) *stream {
	c := &stream{way: way, wake: make(chan struct{}, 1)}
	c.ended, c.end = context.WithCancel(s.running)
	f.streams[way] = c
	return c
}

func (s *Set) dropStream(f *friend, c *stream) {
	c.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.streams[c.way] == c {
		delete(f.streams, c.way)
	}
}

func (s *Set) sendInStream(f *friend, to tunnel.Way, datagram []byte) {
	c := f.streams[to]
	if c == nil && to.Carrier == tunnel.Dialled {
		c = s.addStream(f, to)
		local := s.local
		s.workers.Go(func() { s.dial(f, c, local) })
	}
	if c == nil || len(c.queue) >= maxQueued {
		return
	}
	if c.stranger != nil {
		s.admit(f, c)
	}
	c.queue = appendDatagram(c.queue, datagram)
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (s *Set) dial(f *friend, c *stream, local netip.Addr) {
	defer s.dropStream(f, c)
	began := time.Now()
	dialer := net.Dialer{Timeout: connectWait, KeepAlive: -1, Control: smallSegments}
	if local.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	}
	if conn, err := s.sockets.Dial(c.ended, dialer, "tcp", c.way.Address.String()); err == nil {
		s.call(f, c, conn)
	}
	select {
	case <-time.After(redialGap - time.Since(began)):
	case <-c.ended.Done():
	}
}

func (s *Set) call(f *friend, c *stream, conn net.Conn) {
	defer conn.Close()
	context.AfterFunc(c.ended, func() { _ = conn.Close() })
	ours, theirs := newSalt(), make([]byte, saltSize)
	s.workers.Go(func() { s.write(c, conn, ours, newDirection(f.secret, ours)) })
	_ = conn.SetReadDeadline(time.Now().Add(answerWait))
	in := bufio.NewReader(conn)
	if _, err := io.ReadFull(in, theirs); err == nil {
		s.read(c, conn, in, newDirection(f.secret, ours, theirs))
	}
}

// write sends nothing, not even the salt, until the tunnel has something to say.
func (s *Set) write(c *stream, conn net.Conn, salt []byte, records *direction) {
	var content []byte
	for out := append([]byte(nil), salt...); ; out = out[:0] {
		select {
		case <-c.wake:
		case <-c.ended.Done():
			return
		}
		s.mu.Lock()
		content, c.queue = c.queue, content[:0]
		s.mu.Unlock()
		out = records.seal(out, content)
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

// read returns when the connection has failed, fallen silent or sent a bad record.
func (s *Set) read(c *stream, conn net.Conn, in io.Reader, records *direction) {
	var datagrams [][]byte
	for buf := new([maxRecord + tagSize]byte); ; {
		var err error
		if datagrams, err = records.read(in, buf, datagrams[:0]); err != nil {
			return
		}
		s.deliver(c.way, datagrams)
		if s.answered(c) {
			_ = conn.SetReadDeadline(time.Now().Add(quietAfter))
		}
	}
}

func (s *Set) answered(c *stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return c.stranger == nil
}
