package tunnel

import (
	"math/bits"
	"time"
)

const (
	// replayWindow is how many packet numbers back we can tell new from seen.
	replayWindow = 2048
	// An acknowledgement goes out at the next Flush after ackEvery packets, and
	// from inside a batch before it would outgrow the window or its runs.
	ackEvery       = 64
	ackOverdue     = 256
	ackOverdueGaps = 12
	// ackAfter is when a router that is awake anyway acknowledges.
	ackAfter = maxAckDelay * 3 / 4
	// ackRepeats is how many acknowledgements mention each packet, in case some are lost.
	ackRepeats = 4
	// reorderMemory is how long one late packet makes the sender patient.
	reorderMemory = time.Minute
)

// arrivals records which packets have come. It is both the replay filter and
// the source of acknowledgements.
type arrivals struct {
	seen        [replayWindow / 64]uint64
	next        uint64 // one above the largest number seen
	newestAt    time.Duration
	reorderedAt time.Duration

	ackAt       time.Duration // when an acknowledgement is due, or Never
	owedSince   time.Duration
	pressing    bool // it tells of a gap, or answers a bare ping
	unacked     int
	gaps        int
	earlierNext [ackRepeats]uint64 // next, at the last few acknowledgements
}

func (a *arrivals) word(n uint64) *uint64 { return &a.seen[n/64%uint64(len(a.seen))] }

func (a *arrivals) isNew(n uint64) bool {
	return n >= a.next || a.next-n <= replayWindow && *a.word(n)>>(n%64)&1 == 0
}

// add records a new packet, and decides when to acknowledge it.
func (a *arrivals) add(now time.Duration, n uint64, f flags, patient bool) {
	inOrder := n == a.next
	if n < a.next {
		a.reorderedAt = now
	} else {
		for skipped := n - min(n-a.next, replayWindow); skipped < n; skipped++ {
			*a.word(skipped) &^= 1 << (skipped % 64)
		}
		a.next, a.newestAt = n+1, now
	}
	*a.word(n) |= 1 << (n % 64)

	a.unacked++
	if !inOrder {
		a.gaps++
	}
	switch {
	case !inOrder, f&(flagPing|flagData) == flagPing:
		a.ackAt, a.pressing = now, true
	case f&flagPing != 0, f&flagData != 0 && a.unacked >= ackEvery:
		a.ackAt = now
	case f&flagData == 0 || a.owesAck():
	case patient:
		a.owedSince, a.ackAt = now, now+2*maxAckDelay
	default:
		a.owedSince, a.ackAt = now, now+maxAckDelay
	}
}

// ackRipe also holds for an acknowledgement that would soon need a wake-up of its own.
func (a *arrivals) ackRipe(now time.Duration) bool {
	return a.owesAck() && now >= min(a.ackAt, a.owedSince+ackAfter)
}

func (a *arrivals) owesAck() bool { return a.ackAt != Never }

func (a *arrivals) ackOverdue() bool {
	return a.owesAck() && (a.unacked >= ackOverdue || a.gaps >= ackOverdueGaps)
}

// describe fills in an acknowledgement. clock is added to the arrival time.
func (a *arrivals) describe(now time.Duration, clock uint32, into *ack) {
	into.largest = uint32(a.next - 1)
	into.arrival = clock + microseconds(a.newestAt)
	into.delay = now - a.newestAt
	into.reordered = now-a.reorderedAt < reorderMemory
	into.count = 0

	// Reaching back a fixed amount as well covers packets that came late.
	const leastCovered = 100
	floor := a.next - min(max(a.next-a.earlierNext[0], leastCovered), replayWindow, a.next)
	for end := a.next; end > floor && into.count < maxAckRuns; into.count++ {
		run := a.runBelow(end, floor, into.count%2 == 0)
		into.runs[into.count] = uint16(run)
		end -= run
	}
	into.count -= 1 - into.count%2 // a last run of missing packets says nothing
}

// runBelow counts the numbers just below end, down to floor, that all have or all have not arrived.
func (a *arrivals) runBelow(end, floor uint64, arrived bool) uint64 {
	n := end
	for n > floor {
		word, width := *a.word(n - 1), (n-1)%64+1
		if arrived {
			word = ^word
		}
		same := min(uint64(bits.LeadingZeros64(word<<(64-width))), width)
		n -= same
		if same < width {
			break
		}
	}
	return end - max(n, floor)
}

func (a *arrivals) ackSent() {
	copy(a.earlierNext[:], a.earlierNext[1:])
	a.earlierNext[ackRepeats-1] = a.next
	a.ackAt, a.pressing, a.unacked, a.gaps = Never, false, 0, 0
}

// microseconds wraps every 71 minutes; only differences are used.
func microseconds(t time.Duration) uint32 { return uint32(t / time.Microsecond) }
