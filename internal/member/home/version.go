package home

import (
	"encoding/binary"
	"math"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A claim's version is, from the top: one bit, the block's serial, and a generation.
//
// A block's key derives from a seed and the random serial. So a seed finds its
// blocks among the mesh's claims, and no counter has to survive or be shared.
// The bit says that the block may have been unlisted, so that a member who has only the
// phrase or an old backup does not publish it to everyone. It outranks the generation, so
// every claim after a block's first has it, and a notice says if the block is public all the same.
const (
	generationBits = 24
	serialBits     = 39
	unlistedBit    = 1 << (serialBits + generationBits)
)

// The friends whom a router asks for the newest claim may be cut off and out of date themselves. So claims are ordered by the clock.
// A claim's generation and rank together count ticks, from a start that only the block's key tells: journal/claims-by-the-clock.md.
const (
	rankBits    = 8
	ticksPerDay = 1 << 16
	// TickLength is how finely claims are ordered.
	TickLength = 24 * time.Hour / ticksPerDay
	// The count has room for four times lastTick. The first is for earlier releases, which counted whole days from zero.
	// The start lies in the second, and the last is spare, whatever a wrong clock says.
	lastTick = 1 << (generationBits + rankBits - 2)
	// Clocks that agree may still differ by slackTicks.
	slackTicks = 4
	// A clock that is wellBehind the newest claim orders nothing. A router that takes a block over then counts on by takeoverStep, and any other by one.
	wellBehind   = 256
	takeoverStep = 16
	// A clock that is over a day behind the newest claim is moved on by whole laps. If that claim's clock was the wrong one,
	// all right clocks move alike, and still order the claims that follow it.
	lap = 256 * ticksPerDay
)

var firstDay = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// WasUnlisted reports whether a claim's block may be unlisted or may ever have been.
func WasUnlisted(c *claim.Claim) bool { return c.Version()&unlistedBit != 0 }

func firstVersion(serial uint64) uint64 { return serial<<generationBits + 1 }

func isFirst(c *claim.Claim) bool { return c.Version()&^unlistedBit == firstVersion(serialOf(c)) }

func serialOf(c *claim.Claim) uint64 { return serialIn(c.Version()) }

func serialIn(version uint64) uint64 { return version &^ unlistedBit >> generationBits }

// A place is where a claim stands among those on its block.
type place struct {
	version uint64
	rank    byte
}

func placeOf(c *claim.Claim) place { return place{c.Version(), c.Rank()} }

func (p place) beats(other place) bool {
	return p.version > other.version || p.version == other.version && p.rank > other.rank
}

// start returns the count that stands for firstDay.
func (k *BlockKey) start() uint64 {
	raw := claim.Derive(k.Key, "wick claim clock 1")
	return lastTick + binary.BigEndian.Uint64(raw[:])%lastTick
}

// tickOf returns when a claim was signed. For one of an earlier release, that is the start of the day.
func (k *BlockKey) tickOf(p place) uint64 {
	count := p.version%(1<<generationBits)<<rankBits | uint64(p.rank)
	if count < k.start() {
		return count - count%ticksPerDay
	}
	return count - k.start()
}

// tickAt returns what a clock says, for a claim that is to follow one with the tick last. A clock that was never set takes no lap.
func tickAt(now time.Time, last uint64) uint64 {
	tick := uint64(min(max(now.Sub(firstDay)/TickLength, 0), lastTick))
	for tick > 0 && tick+ticksPerDay < last && tick+lap <= lastTick {
		tick += lap
	}
	return tick
}

// Lead returns how far a claim of this key's is dated ahead of a clock, or zero if they agree.
func (k *BlockKey) Lead(c *claim.Claim, now time.Time) time.Duration {
	last := k.tickOf(placeOf(c))
	if tick := tickAt(now, last); last > tick+slackTicks {
		return time.Duration(last-tick) * TickLength
	}
	return 0
}

// UntilTurn returns how long a claim on a named block must wait, so as to beat ours and newest without being dated ahead.
// Claims in quick succession would otherwise outrun the clock, and beat later ones. It is zero if no short wait helps, as Lead then tells.
func (o Owner) UntilTurn(name string, newest claim.Claim) time.Duration {
	key, err := o.Key(name)
	if err != nil {
		return 0
	}
	if b := o.State.Block(name); b != nil && b.Claim.Beats(&newest) {
		newest = b.Claim
	}
	last := key.tickOf(placeOf(&newest))
	tick := tickAt(time.Now().Add(-o.ClockAhead), last)
	if stopped := tick == 0 || tick == lastTick; stopped || last <= tick || last > tick+slackTicks {
		return 0
	}
	return time.Duration(last-tick) * TickLength
}

// placeAfter returns the place of the claim that is to replace the newest, unless that has the last one.
func (k *BlockKey) placeAfter(newest place, takeover bool, now time.Time) (_ place, ok bool) {
	step := uint64(1)
	if takeover {
		step = takeoverStep
	}
	last := k.tickOf(newest)
	tick := tickAt(now, last) + 1
	if tick+wellBehind <= last || !now.After(firstDay) {
		tick = last + step
	}
	tick = max(tick, last+1)
	count := k.start() + tick
	next := place{(unlistedBit | k.Serial<<generationBits) + count>>rankBits, byte(count)}
	if count <= math.MaxUint32 && next.beats(newest) {
		return next, true
	}
	// Somebody with the key has signed a version that no clock gives.
	return place{version: newest.version + min(step, ^newest.version)}, newest.version < math.MaxUint64
}
