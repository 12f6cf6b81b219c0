// Package shape gives packets the delay, jitter, loss and rate of a workload's links. Line is the
// model alone, with no clock or socket; Shaper applies it to real UDP traffic.
package shape

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/lab/workload"
)

const (
	// MaxDatagram is the most UDP payload that fits a link's 1,500-byte packet.
	MaxDatagram = 1500 - headerBytes
	// QueueLimit is how much sending time a link's drop-tail queue holds.
	QueueLimit = 100 * time.Millisecond

	// DefaultTick is how often a Shaper releases packets, so each is late by half of it on average.
	// Halving it gains a page 8 ms and costs the lab more processor time; see journal/lab-machines.md.
	DefaultTick = 500 * time.Microsecond

	headerBytes = 28 // IPv4 and UDP; they count against the rate
)

// Fate is what a Line does with a packet.
type Fate int

// The fates of a packet.
const (
	Arrives   Fate = iota
	Lost           // by chance, after using the line
	Overflows      // the queue was full
	TooLarge
)

// Line is one direction of a link. Whether it is cut is up to the caller: see workload.State.
type Line struct {
	direction   workload.Direction
	random      rand.PCG
	holds       *workload.Holds
	idleAt      time.Duration // when the queue will be empty
	lastArrival time.Duration
	tally       tally
}

// LineOf makes the direction of a link that starts at the router from. Its losses, jitter and spikes
// depend only on the arguments.
func LineOf(w *workload.Workload, seed uint64, link, from int) Line {
	_, _, d := w.Line(w.LineFrom(link, from))
	return Line{direction: d, random: *rand.NewPCG(seed, uint64(link)<<32|uint64(from)), holds: w.Holds(seed, link)}
}

// Send offers a UDP payload of that size. Packets arrive in the order they were sent.
func (l *Line) Send(now time.Duration, size int) (arrival time.Duration, fate Fate) {
	if size > MaxDatagram {
		return 0, TooLarge
	}
	l.tally.packets.Add(1)
	sending := time.Duration(size+headerBytes) * 8 * time.Millisecond / time.Duration(l.direction.RateKbit)
	// An idle line takes any packet, even one that needs longer than the queue holds.
	if l.idleAt > now && l.idleAt+sending-now > QueueLimit {
		l.tally.dropped.Add(1)
		return 0, Overflows
	}
	raise(&l.tally.buffered, l.idleAt-now)
	l.idleAt = max(l.idleAt, now) + sending
	chance := l.random.Uint64()
	if (chance>>32)*1_000_000>>32 < uint64(l.direction.LossPPM) {
		l.tally.dropped.Add(1)
		return 0, Lost
	}
	jitter := float64(uint32(chance)) / (1 << 32) * float64(l.direction.JitterUS) * float64(time.Microsecond)
	arrival = l.idleAt + time.Duration(l.direction.DelayUS)*time.Microsecond + time.Duration(jitter)
	arrival = max(l.lastArrival, arrival)
	l.lastArrival = l.holds.Release(arrival)
	raise(&l.tally.held, l.lastArrival-arrival)
	l.tally.bytes.Add(int64(size))
	return l.lastArrival, Arrives
}
