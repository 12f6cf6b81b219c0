package sim

import (
	"crypto/sha256"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/standin"
)

// The simulator runs the vault, the lock and its keeping at friends as members do, but computes no pairing.
// A stand-in with the same sizes on the wire takes these times instead; see BenchmarkSeal and its neighbours in package slotkey.
const (
	sealTime   = 9 * time.Millisecond
	openTime   = 6 * time.Millisecond
	deriveTime = 850 * time.Microsecond
)

// pairings is one process's slotkey.Scheme.
type pairings struct {
	standin.Scheme
	spent time.Duration // by the job under way
}

func (p *pairings) Derive(to []byte, s *slotkey.Secret, from claim.Slot, count int) []byte {
	p.spent += time.Duration(count) * deriveTime
	return p.Scheme.Derive(to, s, from, count)
}

func (p *pairings) Seal(m *claim.Master, s claim.Slot, content *[32]byte) (slotkey.Capsule, bool) {
	p.spent += sealTime
	return p.Scheme.Seal(m, s, content)
}

func (p *pairings) Open(key []byte, c *slotkey.Capsule) ([32]byte, bool) {
	p.spent += openTime
	return p.Scheme.Open(key, c)
}

// work is node.Config.Work. The disk takes no time.
func (r *Router) work(job, done func()) {
	r.pairings.spent = 0
	if job(); r.pairings.spent == 0 {
		done()
		return
	}
	process := r.node
	r.after(r.now+r.pairings.spent, r.when(func(now time.Duration) {
		if r.node == process {
			r.node.Advance(now)
			done()
		}
	}))
}

// quickOpener stands in for keylist.OpenerOf, whose 2 ms are beside the point where nobody guesses.
func quickOpener(link claim.Link) keylist.Opener {
	gate := link.Secret.Gate()
	return sha256.Sum256(append(gate[:], link.Pass[:]...))
}
