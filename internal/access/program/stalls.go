package program

import (
	"net"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

// A program on this machine keeps up to 1.5 MiB in the kernel for each download that its visitor does not take.
// Nothing at our end of the socket makes that less than half a megabyte: see journal/holders-web-side.md.
const (
	mostStalled = (128 << 20) / (1536 << 10)
	// A download has stalled if it has had bytes to send, but has taken less than leastProgress in stallTime.
	stallTime, leastProgress = 30 * time.Second, 128 << 10
)

// Stalls bounds the stalled downloads from all of a router's programs. Beyond mostStalled, it resets the one that has stalled longest.
type Stalls struct {
	mu      sync.Mutex
	stalled []*download // longest first
}

// A download is a visit. The lock of its Stalls guards its fields.
type download struct {
	relay.Wrapper
	stalls  *Stalls
	program net.Conn
	timer   *time.Timer // runs from a write until none is under way
	writing bool
	written int // since the timer began
}

// watch returns the visit to use. A nil Stalls watches nothing.
func (s *Stalls) watch(visit, program net.Conn) net.Conn {
	if s == nil {
		return visit
	}
	return &download{Wrapper: relay.Wrapper{Conn: visit}, stalls: s, program: program}
}

func (d *download) Write(p []byte) (int, error) {
	d.stalls.mu.Lock()
	d.writing = true
	if d.timer == nil {
		d.timer = time.AfterFunc(stallTime, d.review)
	}
	d.stalls.mu.Unlock()
	n, err := d.Conn.Write(p)
	d.stalls.mu.Lock()
	defer d.stalls.mu.Unlock()
	d.writing, d.written = false, d.written+n
	if err != nil {
		d.stalls.remove(d)
	}
	return n, err
}

// review excuses a visitor who is out of touch. That is an outage, which a connection is to outlast, and which ends it in time.
// It also excuses one who waits only for a full link, which may cost time but no answer.
func (d *download) review() {
	s, excused := d.stalls, relay.OutOfTouch(d.Conn) || relay.KeepsUp(d.Conn)
	var longest *download
	s.mu.Lock()
	switch {
	case !d.writing || d.written >= leastProgress || excused:
		s.remove(d)
	case !slices.Contains(s.stalled, d):
		s.stalled = append(s.stalled, d)
	}
	if len(s.stalled) > mostStalled {
		longest = s.stalled[0]
		s.remove(longest)
	}
	d.written, d.timer = 0, nil
	if d.writing {
		d.timer = time.AfterFunc(stallTime, d.review)
	}
	s.mu.Unlock()
	if longest != nil {
		relay.Abort(longest.Conn)
		relay.Abort(longest.program)
	}
}

func (s *Stalls) remove(d *download) {
	s.stalled = slices.DeleteFunc(s.stalled, func(other *download) bool { return other == d })
}
