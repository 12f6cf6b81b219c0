package shape

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// clockWindow is how long an estimate of another machine's clock is kept.
const clockWindow = 20 * time.Second

// inbound is the receiving ends of the trunks that one shard reads.
type inbound struct {
	mu      sync.Mutex
	poller  int
	streams map[int]*stream // by socket; nil once closed
	heard   int64           // packets since the last read
	events  [128]unix.EpollEvent
	buffer  [256 << 10]byte
}

// stream is what is known of one trunk.
type stream struct {
	clock   clockOffset
	partial []byte // read, but not yet taken as frames
}

func newInbound() (*inbound, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &inbound{poller: poller, streams: map[int]*stream{}}, err
}

// Receive has the packets of a TCP stream that another machine dialled delivered, until it fails. It
// takes over conn, from which the caller has read ahead less than 64 KiB.
func (s *Shaper) Receive(conn net.Conn, ahead []byte) error {
	socket, err := detach(conn)
	if err != nil {
		return err
	}
	in := s.shards[int(s.received.Add(1))%len(s.shards)].inbound
	in.mu.Lock()
	defer in.mu.Unlock()
	if err := errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.EpollCtl(in.poller, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)}),
	); err != nil {
		return errors.Join(err, unix.Close(socket))
	}
	st := new(stream)
	in.streams[socket] = st
	heard, _ := s.takeFrames(st, ahead, s.now()) // nonsense is kept, and ends the stream at the next read
	in.heard += heard
	return nil
}

// read reads once from each trunk that has something, and returns the packets heard since the last call.
func (in *inbound) read(s *Shaper) (heard int64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.streams) > 0 {
		ready, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(in.poller), uintptr(unsafe.Pointer(&in.events)), uintptr(len(in.events)), 0, 0, 0)
		for _, event := range in.events[:max(int(ready), 0)] {
			if socket := int(event.Fd); !in.readStream(s, socket) { // the sender dials again, and the counts show what was lost
				// Closing is not enough while a router that is being started still shares the socket.
				_ = unix.EpollCtl(in.poller, unix.EPOLL_CTL_DEL, socket, nil)
				_ = unix.Close(socket)
				delete(in.streams, socket)
			}
		}
	}
	heard, in.heard = in.heard, 0
	return heard
}

func (in *inbound) readStream(s *Shaper, socket int) (ok bool) {
	st := in.streams[socket]
	kept := copy(in.buffer[:], st.partial)
	var stamp struct {
		unix.Cmsghdr
		at unix.Timespec
	}
	vector := unix.Iovec{Base: &in.buffer[kept]}
	vector.SetLen(len(in.buffer) - kept)
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&stamp))}
	header.SetControllen(int(unsafe.Sizeof(stamp)))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(socket), uintptr(unsafe.Pointer(&header)), 0)
	if errno != 0 || n == 0 {
		return errno == unix.EAGAIN
	}
	came := s.now()
	if header.Controllen > 0 {
		came = max(came-pollEvery, s.stampTime(time.Now(), stamp.at.Nano()))
	}
	heard, ok := s.takeFrames(st, in.buffer[:kept+int(n)], came)
	in.heard += heard
	return ok
}

func (in *inbound) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for socket := range in.streams {
		_ = unix.Close(socket)
	}
	_ = unix.Close(in.poller)
	in.streams, in.poller = nil, noSocket
}

// takeFrames passes on the whole frames that came at that time, and keeps the rest. It reports whether they make sense.
func (s *Shaper) takeFrames(st *stream, rest []byte, came time.Duration) (heard int64, ok bool) {
	defer func() { st.partial = append(st.partial[:0], rest...) }()
	for len(rest) >= frameHeader {
		id, at, size := binary.BigEndian.Uint32(rest), time.Duration(binary.BigEndian.Uint64(rest[4:])), int(binary.BigEndian.Uint16(rest[12:]))
		if id == clockLine {
			st.clock.observe(at, came)
			rest = rest[frameHeader:]
			continue
		}
		if id >= uint32(len(s.lines)) || s.lines[id] == nil || s.lines[id].receiver == nil || size == 0 || size > MaxDatagram {
			return heard, false
		}
		if len(rest) < frameHeader+size {
			break
		}
		line := s.lines[id]
		line.receiver.accept(newPacket(line, st.clock.convert(at), rest[frameHeader:][:size]))
		heard, rest = heard+1, rest[frameHeader+size:]
	}
	return heard, true
}

// clockOffset converts another machine's times by the least difference seen lately. That needs no
// synchronised clocks, and adds the network's least one-way delay to a link, but not its jitter.
type clockOffset struct {
	current, previous time.Duration
	until             time.Duration
}

func (c *clockOffset) observe(theirs, ours time.Duration) {
	difference := ours - theirs
	if c.until == 0 {
		c.current = difference
	}
	if ours >= c.until {
		c.previous, c.current, c.until = c.current, difference, ours+clockWindow
	}
	c.current = min(c.current, difference)
}

func (c *clockOffset) convert(theirs time.Duration) time.Duration {
	return theirs + min(c.current, c.previous)
}
