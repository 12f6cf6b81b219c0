package owner

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

// Openers take so long to make that their gate lets only a few through at once.
const (
	openerGap   = 4 * time.Millisecond
	openerBurst = 4
)

// innerGate keeps revoked links from passing heralds. It is zero for a block that has revoked none.
type innerGate struct {
	key               keylist.Key
	list, blindedList string
	parting           bool // it lets some through for now
}

// gating is a block's inner gate, and what that is made from.
type gating struct {
	inner   innerGate
	gated   bool // inner is that of the Holding
	openers map[claim.Link]keylist.Opener
}

// parting is the links that were revoked while they had streams. A reset may be lost, and only the holder
// can repeat it, so the gate lets their hellos through for a little longer. The holder serves none of those.
type parting struct {
	parted      []claim.Pass
	partedUntil time.Duration
}

// commonPass follows the stopped links at once, whereas the gate waits for openers and lets parting links through.
func (h *Holding) commonPass() claim.Pass {
	if h.SecretIsOut || h.Secret.Gate() == h.Secret {
		return claim.Pass{}
	}
	var key keylist.Key
	if len(h.Revoked) > 0 {
		key = keylist.NewKey(h.Key, h.Revoked)
	}
	return session.CommonPass(h.Secret, key)
}

func (b *block) cutOff(admits func(claim.Link) bool) {
	cut := b.o.Sessions.Review(b.holder.Block, admits)
	if len(cut) > 0 {
		b.parting = parting{append(b.parted, cut...), b.o.loop.Now() + linger}
	}
}

// endParting returns when to look again.
func (b *block) endParting() time.Duration {
	if b.o.loop.Now() < b.partedUntil {
		return b.partedUntil
	}
	if b.parted != nil {
		b.parted, b.gated = nil, false
	}
	return sched.Never
}

// gatedLinks returns the passes that the gate lets through, and those that it stops.
func (b *block) gatedLinks() (passes, revoked []claim.Pass) {
	passes = slices.Clip(b.Passes)
	for _, pass := range b.Revoked {
		if slices.Contains(b.parted, pass) {
			passes = append(passes, pass)
		} else {
			revoked = append(revoked, pass)
		}
	}
	return passes, revoked
}

// gate brings the inner gate up to date, and reports whether it is. If not, the block will be woken.
func (b *block) gate() bool {
	if b.gated {
		return true
	}
	passes, revoked := b.gatedLinks()
	if len(revoked) == 0 || b.Secret == (claim.Secret{}) {
		b.gating = gating{inner: innerGate{parting: len(revoked) < len(b.Revoked)}, gated: true}
		return true
	}
	if b.openers == nil {
		b.openers = map[claim.Link]keylist.Opener{}
	}
	passes = passes[:min(len(passes), keylist.MaxLinks-1)] // to go without a list would let every revoked link through
	var openers []keylist.Opener
	for _, pass := range append([]claim.Pass{b.holder.Probe}, passes...) {
		link := claim.Link{Secret: b.Secret, Pass: pass}
		if _, made := b.openers[link]; !made {
			turn := b.o.openers.Pass(&b.task)
			if !turn {
				return false
			}
			b.openers[link] = keylist.OpenerOf(link)
		}
		openers = append(openers, b.openers[link])
	}
	key := keylist.NewKey(b.Key, revoked)
	b.inner = innerGate{key, string(key.List(b.Key, b.Secret, leg.GateKey, openers)), string(key.List(b.Key, b.Secret, leg.BlindKey, openers)), len(revoked) < len(b.Revoked)}
	b.gated = true
	return true
}

// signers returns what a hello must be signed with, beside the first gate's key.
func (g *innerGate) signers(purpose string, c *claim.Claim) []claim.Signer {
	if g.list == "" {
		return nil
	}
	return []claim.Signer{g.key.Signer(purpose, c)}
}

// fit gives a tether the gate, if there is one, and says whether it is exact.
func (g *innerGate) fit(t *leg.Tether, c *claim.Claim) {
	if !g.parting {
		t.Exact[0] = 1
	}
	purpose, list := leg.GateKey, g.list
	if t.Blinded() {
		purpose, list = leg.BlindKey, g.blindedList
	}
	for _, signer := range g.signers(purpose, c) {
		t.Inner, t.KeyList = signer.Public(), list
	}
}
