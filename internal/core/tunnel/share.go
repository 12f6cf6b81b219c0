package tunnel

import (
	"encoding/binary"
	"math/bits"
	"time"
)

// No tunnel goes below minRate by itself, or any download on a member's line could starve it. So
// enough friends can swamp a slow line, which only their receiver can tell. It then gives each a share.
const (
	// A full line delivers without a pause, so the time from one large packet to the next matches the bytes that came in it.
	// The evenness of those times is then 1, and for packets that come at random it is a half.
	largePacket = 400
	evenFrom    = 0.85
	// A spell has spellSamples large packets or more. It is bad if the line was full, and several friends were missed.
	// So few are often even by chance. Friends who are silent may be dead, so at first they count only beside surelyFull bytes.
	spellSamples, surelyFull = 2, 2 * MaxDatagram
	// Shares are given after so many large packets in bad spells, if the line has under swampBelow for each friend.
	swampSamples = 24
	swampBelow   = 2 * minRate
	// Less than this in all is a trickle, and no line that could carry a tunnel.
	swampFrom = minRate / 2
	// swampMemory is how long a bad spell explains a friend's silence, and how long a share lasts unless it is repeated.
	swampMemory = 5 * time.Second

	// Shares begin by adding up to sharedPart of the line. They then grow by so much a second, until they
	// reach swampBelow: slowly while the line is used by more than that part, and carries no more than it did.
	sharedPart            = 0.5
	shareLeap, shareCreep = 0.25, 0.02
	leastShare            = 100 // bytes a second
)

// intake watches all that comes in from friends.
type intake struct {
	sampledAt time.Duration
	unsampled int
	spell     samples
	bad       samples // of the latest spells, if they were bad
	badAt     time.Duration

	capacity, share float64 // bytes a second; 0 while there are no shares
}

// samples sums up the times between large packets.
type samples struct {
	count                   int
	seconds, bytes, squares float64
	senders, losers         uint32 // a bit for each friend that sent a large packet, and that lost any
}

func (s *samples) join(o samples) {
	*s = samples{s.count + o.count, s.seconds + o.seconds, s.bytes + o.bytes, s.squares + o.squares, s.senders | o.senders, s.losers | o.losers}
}

func (s *samples) rate() float64 { return s.bytes / s.seconds }

func (s *samples) even() bool { return s.seconds*s.seconds > evenFrom*s.bytes*s.squares }

func several(friends uint32) bool { return bits.OnesCount32(friends) > 1 }

func (in *intake) arrive(at time.Duration, from PeerID, bytes int, data, afterLoss bool) {
	if afterLoss {
		in.spell.losers |= 1 << from
	}
	if in.unsampled += bytes; data && bytes >= largePacket {
		took := (at - in.sampledAt).Seconds()
		if at-in.sampledAt < swampMemory {
			in.spell.join(samples{1, took, float64(in.unsampled), took * took / float64(in.unsampled), 1 << from, 0})
		}
		in.sampledAt, in.unsampled = at, 0
	}
}

// reviewIntake ends a spell if it has been long enough, and sets the shares.
func (e *Endpoint) reviewIntake(now time.Duration) {
	in, friends, silent := &e.intake, 0.0, uint32(0)
	for _, p := range e.peers {
		if p.current != nil {
			friends++
		}
		if p.up && now-p.silentSince() >= suspectAfter {
			silent |= 1 << p.id
		}
	}
	growth := shareCreep
	switch spell := in.spell; {
	case now-in.sampledAt > time.Second:
		growth, in.spell, in.bad = shareLeap, samples{}, samples{}
	case spell.count >= spellSamples:
		missed := several(spell.losers) || (spell.bytes >= surelyFull || e.swamped(now)) && several(spell.losers|silent)
		if spell.even() && missed && swampFrom <= spell.rate() && spell.rate() < friends*swampBelow {
			in.bad.join(spell)
			in.badAt = now
		} else if !e.swamped(now) || !spell.even() {
			in.bad = samples{}
		}
		if spell.rate() < sharedPart*in.capacity || spell.rate() > (1+shareLeap)*in.capacity {
			growth = shareLeap
		}
		in.spell = samples{}
	}
	if in.share *= 1 + growth*heartbeatInterval.Seconds(); in.share >= swampBelow {
		in.share, in.capacity = 0, 0
	}
	if in.bad.count >= swampSamples {
		if in.bad.even() && several(in.bad.senders) && several(in.bad.losers) {
			in.capacity = in.bad.rate()
			in.share = max(sharedPart*in.capacity/friends, leastShare)
		}
		in.bad = samples{}
	}
}

// swamped reports whether our own line may be why a friend is silent.
func (e *Endpoint) swamped(now time.Duration) bool { return now-e.intake.badAt < swampMemory }

// allotment is the share that a friend has given us.
type allotment struct {
	rate    float64
	heardAt time.Duration
	pacer   pacer
}

func (p *peer) shareOnTick(now time.Duration) {
	if p.endpoint.intake.share == 0 || !p.proven {
		return
	}
	var room [2]byte
	p.sendControlFrame(now, controlShare, binary.BigEndian.AppendUint16(room[:0], uint16(p.endpoint.intake.share)))
}

func (p *peer) receiveShare(now time.Duration, body []byte) {
	p.allotment.rate, p.allotment.heardAt = max(float64(binary.BigEndian.Uint16(body)), leastShare), now
}

// sharing reports whether we keep to a share. Losses then come of load, and do not make the link lossy.
func (p *peer) sharing(now time.Duration) bool {
	return now-p.allotment.heardAt < swampMemory
}

// shareAt is when the share lets the next payload leave.
func (p *peer) shareAt() time.Duration {
	if !p.sharing(p.endpoint.now) {
		return longAgo
	}
	return p.allotment.pacer.busyUntil
}

// chargeShare varies the gap behind a payload, or friends with equal shares would collide at each one.
func (p *peer) chargeShare(now time.Duration, cost int) {
	if p.sharing(now) {
		p.allotment.pacer.charge(now, cost/2+int(p.endpoint.config.Rand.Uint64()%uint64(cost)), p.allotment.rate)
	}
}
