package carrier

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
)

// A caller is a stranger until the tunnel answers it. Whatever a stranger sends,
// even a friend's recorded words, it is read in silence until strangerWait is over.
const (
	strangerWait = 30 * time.Second
	maxStrangers = 128 // one more ends the oldest, so that friends still get in
	// maxAccepted is the most connections that one friend may keep.
	maxAccepted = 8
	acceptRest  = 100 * time.Millisecond // after a failure, such as a lack of descriptors
)

// Listen takes friends' connections on a port. It does nothing if the Set listens already.
func (s *Set) Listen(port uint16) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listener != nil || s.running.Err() != nil {
		return nil
	}
	config := net.ListenConfig{KeepAlive: -1, Control: smallSegments}
	config.SetMultipathTCP(false)
	listener, err := s.sockets.Listen(s.running, config, "tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.local, port)).String())
	if err != nil {
		return err
	}
	s.listener = listener
	s.workers.Go(func() { s.accept(listener) })
	return nil
}

// StopListening frees the port. Friends' connections stay.
func (s *Set) StopListening() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopListening()
}

func (s *Set) stopListening() {
	if s.listener != nil {
		_ = s.listener.Close()
		s.listener = nil
	}
}

func (s *Set) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRest)
			continue
		}
		s.mu.Lock()
		s.strangers = append(s.strangers, conn)
		if len(s.strangers) > maxStrangers {
			_ = s.strangers[0].Close()
			s.strangers = s.strangers[1:]
		}
		s.mu.Unlock()
		s.workers.Go(func() { s.answer(conn) })
	}
}

func (s *Set) answer(conn net.Conn) {
	defer conn.Close()
	stop := context.AfterFunc(s.running, func() { _ = conn.Close() })
	defer stop()
	_ = conn.SetReadDeadline(time.Now().Add(strangerWait))
	in := bufio.NewReader(conn)
	if !s.converse(conn, in) {
		_, _ = io.Copy(io.Discard, in)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetStranger(conn)
}

// converse reports whether the tunnel has answered the caller.
func (s *Set) converse(conn net.Conn, in *bufio.Reader) bool {
	opening, err := in.Peek(saltSize + headSize)
	if err != nil {
		return false
	}
	theirs := slices.Clone(opening[:saltSize])
	f, c := s.recognise(conn, theirs, opening[saltSize:])
	if f == nil {
		return false
	}
	defer s.dropStream(f, c)
	context.AfterFunc(c.ended, func() {
		if s.answered(c) {
			_ = conn.Close()
		}
	})
	_, _ = in.Discard(saltSize) // they are in the buffer
	ours := newSalt()
	s.workers.Go(func() { s.write(c, conn, ours, newDirection(f.secret, theirs, ours)) })
	s.read(c, conn, in, newDirection(f.secret, theirs))
	return s.answered(c)
}

// recognise finds the friend who sealed the head of a first record.
func (s *Set) recognise(conn net.Conn, salt, head []byte) (*friend, *stream) {
	s.mu.Lock()
	friends := slices.Collect(maps.Values(s.friends))
	s.mu.Unlock()
	i := slices.IndexFunc(friends, func(f *friend) bool { return newDirection(f.secret, salt).opens(head) })
	if i < 0 {
		return nil, nil
	}
	from := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.addStream(friends[i], tunnel.Way{Address: netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), Carrier: tunnel.Accepted})
	c.stranger = conn
	return friends[i], c
}

// admit ends a stream's time as a stranger. It runs under the lock.
func (s *Set) admit(f *friend, c *stream) {
	s.forgetStranger(c.stranger)
	accepted := 0
	for _, other := range f.streams {
		if other.way.Carrier == tunnel.Accepted && other.stranger == nil {
			accepted++
			if accepted >= maxAccepted {
				other.end()
			}
		}
	}
	c.stranger = nil
}

func (s *Set) forgetStranger(conn net.Conn) {
	s.strangers = slices.DeleteFunc(s.strangers, func(other net.Conn) bool { return other == conn })
}
