// Package shape gives packets the delay, jitter, loss and rate of a workload's links. Line is the
// model alone, with no clock or socket; Shaper applies it to real UDP traffic.
package shape

import (
	"cmp"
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
	own, uplink *queue // the uplink is this line's alone, unless it was given one
	lastArrival time.Duration
	tally       tally
}

// LineOf makes the direction of a link that starts at the router from. Its losses, jitter and spikes
// depend only on the arguments.
func LineOf(w *workload.Workload, seed uint64, link, from int, uplink Uplink) Line {
	_, _, d := w.Line(w.LineFrom(link, from))
	return Line{
		direction: d, random: *rand.NewPCG(seed, uint64(link)<<32|uint64(from)), holds: w.Holds(seed, link),
		own: newQueue(d.RateKbit), uplink: cmp.Or(uplink.queue, newQueue(d.RateKbit)),
	}
}

// Follow narrows the line from one router to another as the state says, or widens it again. It may be called during a Send.
func (l *Line) Follow(state *workload.State, from, to int) {
	l.own.limit(min(state.MostKbit(from), state.MostKbit(to)))
	l.uplink.limit(state.MostKbit(from))
}

// RateKbit is the most that the line carries.
func (l *Line) RateKbit() int { return int(l.own.rateKbit.Load()) }

// UplinkKbit is the most that the line and those that share its uplink carry together.
func (l *Line) UplinkKbit() int { return int(l.uplink.rateKbit.Load()) }

// IdleAt is when a packet would no longer have to wait.
func (l *Line) IdleAt() time.Duration { return max(l.own.idleAt, l.uplink.idleAt) }

// Occupy queues a packet of so many bytes, headers included, however long the queue is. It returns when the packet
// has left. A line is never faster than its uplink, so the two send at once and the line ends last.
func (l *Line) Occupy(now time.Duration, bytes int) (left time.Duration) {
	l.own.add(l.uplink.add(now, bytes), bytes)
	return l.own.idleAt
}

// Send offers a UDP payload of that size. Packets arrive in the order they were sent.
func (l *Line) Send(now time.Duration, size int) (arrival time.Duration, fate Fate) {
	if size > MaxDatagram {
		return 0, TooLarge
	}
	l.tally.packets.Add(1)
	if l.uplink.overflows(now, size+headerBytes) || l.own.overflows(now, size+headerBytes) {
		l.tally.dropped.Add(1)
		return 0, Overflows
	}
	raise(&l.tally.buffered, l.IdleAt()-now)
	left := l.Occupy(now, size+headerBytes)
	chance := l.random.Uint64()
	if (chance>>32)*1_000_000>>32 < uint64(l.direction.LossPPM) {
		l.tally.dropped.Add(1)
		return 0, Lost
	}
	jitter := float64(uint32(chance)) / (1 << 32) * float64(l.direction.JitterUS) * float64(time.Microsecond)
	arrival = left + time.Duration(l.direction.DelayUS)*time.Microsecond + time.Duration(jitter)
	arrival = max(l.lastArrival, arrival)
	l.lastArrival = l.holds.Release(arrival)
	raise(&l.tally.held, l.lastArrival-arrival)
	l.tally.bytes.Add(int64(size))
	return l.lastArrival, Arrives
}
