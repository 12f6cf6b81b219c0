package owner

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/leg"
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
}

// gating is a block's inner gate, and what that is made from.
type gating struct {
	inner   innerGate
	gated   bool // inner is that of the Holding
	openers map[claim.Link]keylist.Opener
}

// gate brings the inner gate up to date, and reports whether it is. If not, the block will be woken.
func (b *block) gate() bool {
	if b.gated {
		return true
	}
	if len(b.Revoked) == 0 || b.Secret == (claim.Secret{}) || len(b.Passes) >= keylist.MaxLinks {
		b.gating = gating{gated: true}
		return true
	}
	if b.openers == nil {
		b.openers = map[claim.Link]keylist.Opener{}
	}
	var openers []keylist.Opener
	for _, pass := range append([]claim.Pass{b.holder.Probe}, b.Passes...) {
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
	key := keylist.NewKey(b.Key, b.Revoked)
	b.inner = innerGate{key, string(key.List(b.Key, b.Secret, leg.GateKey, openers)), string(key.List(b.Key, b.Secret, leg.BlindKey, openers))}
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

// fit gives a tether the gate, if there is one.
func (g *innerGate) fit(t *leg.Tether, c *claim.Claim) {
	purpose, list := leg.GateKey, g.list
	if t.Blinded() {
		purpose, list = leg.BlindKey, g.blindedList
	}
	for _, signer := range g.signers(purpose, c) {
		t.Inner, t.KeyList = signer.Public(), list
	}
}
