package hide

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/session"
)

// ownTether is the owner's side of the path to one herald, for one beacon.
type ownTether struct {
	cargo
	block   *block
	beacon  *claim.Beacon
	flags   byte
	lines   []*line // the guards' lines, or with fewer legs its own
	expires time.Duration

	latest   *session.Stream // the last one that arrived
	latestAt time.Duration
	provenAt time.Duration // when a session last arrived whose reader then heard us
}

func (b *block) newTether(herald claim.Address) *ownTether {
	h := b.h
	t := &ownTether{block: b, beacon: b.beacon}
	if b.holder.Signed != (claim.Hash{}) {
		t.flags |= flagSigner
	}
	if b.leaveAt != 0 {
		t.flags |= flagWithdraw
	}
	if b.Legs == 0 && herald == h.door.address {
		t.flags |= flagOwn
	}
	name := claim.Derive(h.Secret, "wick own tether 1", b.beacon[:], herald[:], []byte{t.flags})
	t.cargo = cargo{
		id: id(name[:]), herald: herald, seal: t.handOver, deliver: t.serve,
		fresh: func() bool { return b.Legs == 2 && !b.spread }, troubled: func() { h.owner.tester.hasten(b) },
	}
	if b.Legs < 2 {
		t.lines = []*line{h.newLine(herald, true, t.id[:])}
		t.lines[0].add(&t.cargo)
	}
	t.load()
	return t
}

// load puts the tether on the guards' lines.
func (t *ownTether) load() {
	if t.block.Legs < 2 {
		return
	}
	lines := t.block.h.guards.lines()
	for _, l := range t.lines {
		if !slices.Contains(lines, l) {
			l.remove(t.id)
		}
	}
	for _, l := range lines {
		l.add(&t.cargo)
	}
	t.lines = lines
}

func (t *ownTether) cut() {
	for _, l := range t.lines {
		if t.block.Legs < 2 {
			l.close()
		} else {
			l.remove(t.id)
		}
	}
}

// handOver gives one guard the same bytes however often it asks, so that the
// herald can count that guard's copies. The key depends on all that it seals.
func (t *ownTether) handOver(guest id) (sealedHandOver, bool) {
	b := t.block
	to, ok := b.h.doorClaim(t.herald)
	if !ok {
		return sealedHandOver{}, false
	}
	origin := b.Key.Origin(&b.Claim, t.beacon)
	message := fixed.Append(nil, &handOver{
		Claim: b.Claim, Beacon: *t.beacon, Metric: uint16(origin.Metric), Token: origin.Token,
		Proof: b.Key.Appoint(t.herald, t.beacon), Flags: t.flags,
	})
	source := rand.NewChaCha8(claim.Derive(b.h.Secret, "wick seal 1", guest[:], to[:], message))
	sealed, err := channel.Seal(source, &to, tagHandOver, message)
	if err != nil {
		return sealedHandOver{}, false
	}
	return sealedHandOver(sealed), true
}

// serve answers a reader, unless the claim may have been replaced unknown to us.
func (t *ownTether) serve(end *flow.End, hello []byte) {
	b, h := t.block, t.block.h
	b.refresh()
	if b.stopped || b.leaveAt != 0 || !h.Table.CaughtUp() {
		end.Close()
		return
	}
	if s := h.Sessions.Serve(end, hello, &b.holder, t.herald); s != nil {
		t.provenSince(0)
		if t.latest == nil || h.now()-t.latestAt > probeWait {
			t.latest, t.latestAt = s, h.now()
		}
		if s.Service().Kind != session.Ping {
			h.owner.tester.arrived(b)
		}
		if s.Attempts() > troubledAttempts {
			h.owner.tester.hasten(b)
		}
	}
}

// provenSince reports whether a session has worked both ways over t since then.
func (t *ownTether) provenSince(then time.Duration) bool {
	if t.latest != nil && t.latest.Established() {
		t.provenAt, t.latest = t.latestAt, nil
	}
	return t.provenAt >= then
}
