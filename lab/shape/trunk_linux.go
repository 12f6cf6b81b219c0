package shape

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"
)

// A trunk is a stream of frames: a line (4 bytes), a time on the sender's clock (8), a length (2) and
// a packet. Each write opens with a frame of clockLine, which tells when it was made.
const (
	frameHeader = 4 + 8 + 2
	clockLine   = math.MaxUint32

	trunkBacklog = 8 << 20
	redialPause  = 200 * time.Millisecond
	// A packet may spend this share of its time in flight waiting for others to share a write with.
	gatherShare = 4
	// clockWindow is how long an estimate of another machine's clock is kept.
	clockWindow = 20 * time.Second
)

// trunk sends the packets of all lines to one other machine. Being a stream, it loses none of them
// and works with any MTU; the network's own losses show as lateness.
type trunk struct {
	mu      sync.Mutex
	frames  []byte // begins with room for the clock frame
	writeBy time.Duration
	timer   *time.Timer
}

func newTrunk() *trunk {
	return &trunk{frames: make([]byte, frameHeader), writeBy: math.MaxInt64, timer: time.NewTimer(math.MaxInt64)}
}

func appendFrame(frames []byte, line uint32, at time.Duration, data []byte) []byte {
	frames = binary.BigEndian.AppendUint32(frames, line)
	frames = binary.BigEndian.AppendUint64(frames, uint64(at))
	frames = binary.BigEndian.AppendUint16(frames, uint16(len(data)))
	return append(frames, data...)
}

// add reports whether there was room.
func (t *trunk) add(now time.Duration, line int, arrival time.Duration, data []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.frames) > trunkBacklog {
		return false
	}
	t.frames = appendFrame(t.frames, uint32(line), arrival, data)
	if wait := (arrival - now) / gatherShare; now+wait < t.writeBy {
		t.writeBy = now + wait
		t.timer.Reset(wait)
	}
	return true
}

func (t *trunk) run(ctx context.Context, s *Shaper, machine int) {
	for ctx.Err() == nil {
		if conn, err := s.config.Dial(ctx, machine); err == nil {
			t.write(ctx, s, conn)
		}
		select {
		case <-ctx.Done():
		case <-time.After(redialPause):
		}
	}
}

func (t *trunk) write(ctx context.Context, s *Shaper, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	frames := make([]byte, frameHeader)
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.timer.C:
		}
		t.mu.Lock()
		frames, t.frames, t.writeBy = t.frames, frames[:frameHeader], math.MaxInt64
		t.mu.Unlock()
		appendFrame(frames[:0], clockLine, s.now(), nil)
		if _, err := conn.Write(frames); err != nil {
			return
		}
	}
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

// Receive delivers the packets of a stream that another machine dialled, until it fails.
func (s *Shaper) Receive(stream io.Reader) error {
	frames := bufio.NewReaderSize(stream, 256<<10)
	var clock clockOffset
	var buffer [frameHeader + MaxDatagram]byte
	for {
		if _, err := io.ReadFull(frames, buffer[:frameHeader]); err != nil {
			return err
		}
		id, at := binary.BigEndian.Uint32(buffer[:]), time.Duration(binary.BigEndian.Uint64(buffer[4:]))
		size := int(binary.BigEndian.Uint16(buffer[12:]))
		if id == clockLine {
			clock.observe(at, s.now())
			continue
		}
		if id >= uint32(len(s.lines)) || s.lines[id] == nil || s.lines[id].trunk != nil || size == 0 || size > MaxDatagram {
			return fmt.Errorf("another machine sent %d bytes on line %d, which does not end here", size, id)
		}
		data := buffer[frameHeader:][:size]
		if _, err := io.ReadFull(frames, data); err != nil {
			return err
		}
		line := s.lines[id]
		p := newPacket(line, clock.convert(at), data)
		line.shard.mu.Lock()
		line.shard.inbox = append(line.shard.inbox, p)
		line.shard.mu.Unlock()
	}
}
