package shape

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/lab/record"
)

const (
	tick       = time.Millisecond
	wheelSlots = 1024
	// readsPerTick keeps a flood from holding up deliveries.
	readsPerTick = 32
	// shardNiceness puts the links ahead of the routers, where the user may.
	shardNiceness = -15
)

type packet struct {
	line *liveLine
	due  time.Duration
	size int
	data [MaxDatagram]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

func newPacket(line *liveLine, due time.Duration, data []byte) *packet {
	p := packets.Get().(*packet)
	p.line, p.due, p.size = line, due, copy(p.data[:], data)
	return p
}

// shard is one thread with one socket. It never waits for packets: it wakes once a tick, and the
// kernel's timestamps tell it when each was sent. So senders pay for no wake-up, and reading late
// adds no delay.
type shard struct {
	shaper   *Shaper
	socket   *socket
	wheel    [wheelSlots][]*packet
	nextTick int64 // the first whose slot has not been emptied
	due      []*packet
	counts   record.Packets

	mu        sync.Mutex
	inbox     []*packet // from other machines
	published record.Packets
}

func newShard(s *Shaper) (*shard, error) {
	socket, err := openSocket(s.config.RouterPort)
	return &shard{shaper: s, socket: socket}, err
}

func (sh *shard) run(ctx context.Context) {
	runtime.LockOSThread()                                                // never unlocked: the thread's settings end with it
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), shardNiceness) // a refusal shows as lateness, if it matters
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	for ctx.Err() == nil {
		sh.read()
		sh.exchange()
		sh.deliver()
		pause := unix.NsecToTimespec(int64(time.Duration(sh.nextTick)*tick - sh.shaper.now()))
		_ = unix.Nanosleep(&pause, nil) // fails at once if the tick is already here
	}
	sh.exchange()
}

func (sh *shard) read() {
	for range readsPerTick {
		wall := time.Now()
		now := wall.Sub(sh.shaper.epoch)
		more := sh.socket.receive(func(source, destination int, stampNS int64, data []byte) {
			id := destination - firstLineIP
			if id < 0 || id >= len(sh.shaper.lines) {
				return
			}
			line := sh.shaper.lines[id]
			if line == nil || line.shard != sh || source != firstRouterIP+line.from {
				return
			}
			// Stamps are of the wall clock, so bound the harm of its being set.
			age := min(max(time.Duration(wall.UnixNano()-stampNS), 0), wheelSlots*tick)
			sh.admit(line, now-age, now, data)
		})
		if !more {
			return
		}
	}
}

func (sh *shard) admit(line *liveLine, sent, now time.Duration, data []byte) {
	if line.cut.Load() {
		sh.counts.Cut++
		return
	}
	arrival, fate := line.Send(sent, len(data))
	switch {
	case fate == Lost:
		sh.counts.Lost++
	case fate == Overflows:
		sh.counts.Overflowed++
	case fate == TooLarge:
		sh.counts.TooLarge++
	case line.trunk == nil:
		sh.schedule(newPacket(line, arrival, data))
	case line.trunk.add(now, line.id, arrival, data):
		sh.counts.RemoteSent++
		sh.counts.RemoteBytes += int64(frameHeader + len(data))
	default:
		sh.counts.Unsent++
	}
}

func (sh *shard) schedule(p *packet) {
	// A new estimate of another machine's clock must not reorder a line.
	p.due = max(p.due, p.line.lastDue)
	p.line.lastDue = p.due
	slot := &sh.wheel[max(int64((p.due+tick-1)/tick), sh.nextTick)%wheelSlots]
	*slot = append(*slot, p)
}

// exchange takes in other machines' packets and hands out the counts.
func (sh *shard) exchange() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, p := range sh.inbox {
		sh.schedule(p)
	}
	sh.counts.RemoteHeard += int64(len(sh.inbox))
	sh.inbox = sh.inbox[:0]
	sh.published.Add(sh.counts)
	sh.counts = record.Packets{}
}

// deliver sends what is due: never early, and so half a tick late on average.
func (sh *shard) deliver() {
	sh.due = sh.due[:0]
	for now := sh.shaper.now(); time.Duration(sh.nextTick)*tick <= now; sh.nextTick++ {
		slot := &sh.wheel[sh.nextTick%wheelSlots]
		later := (*slot)[:0]
		for _, p := range *slot {
			switch {
			case p.due > time.Duration(sh.nextTick)*tick:
				later = append(later, p)
			case p.line.cut.Load():
				sh.counts.Cut++
				packets.Put(p)
			default:
				sh.due = append(sh.due, p)
			}
		}
		*slot = later
	}
	for rest := sh.due; len(rest) > 0; {
		taken, sent := sh.socket.send(rest)
		now := sh.shaper.now()
		for _, p := range rest[:taken] {
			sh.count(p, sent, now)
			packets.Put(p)
		}
		rest = rest[taken:]
	}
}

func (sh *shard) count(p *packet, sent bool, now time.Duration) {
	if !sent {
		sh.counts.Unsent++
		return
	}
	lateness := now - p.due
	sh.counts.Carried++
	sh.counts.Bytes += int64(p.size)
	sh.counts.LatenessUS += lateness.Microseconds()
	sh.counts.WorstLateUS = max(sh.counts.WorstLateUS, lateness.Microseconds())
	if lateness > record.LateAfter.Duration() {
		sh.counts.Late++
	}
}
