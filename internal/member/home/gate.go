package home

import (
	"encoding/binary"
	"fmt"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
)

// Once a block has revoked a link, heralds stop all but those in its key list: journal/inner-gates.md.
// So its good links must fit in that list, and every copy of the block must learn of each revocation, even of a link that it never had.

const (
	// mostInForce leaves room in a key list for the holders, their common pass, the main link and the owner's tests.
	mostInForce = keylist.MaxLinks - MaxHolders - 3
	// maxReaders leaves some for spare links too.
	maxReaders = mostInForce - 8
	// mostTallied bounds the work that a damaged file can cause.
	mostTallied = 1 << 16
)

func (b *Block) errFull() error {
	return fmt.Errorf("%s has links for %d readers, and with more a revoked reader could look for its owner: remove one, or claim another site", b.Name, len(b.Links.Readers))
}

func (l *Links) inForce() (n int) {
	for _, r := range l.Readers {
		if !r.Paused {
			n++
		}
	}
	return n
}

func (b *Block) resumeReader(r *Reader) error {
	if r.Paused && b.Links.inForce() >= mostInForce {
		return b.errFull()
	}
	r.Paused = false
	return nil
}

// CheckRoom fails if the block needs a key list, and its links do not fit in one.
func (b *Block) CheckRoom() error {
	if b.Public() || b.Links.inForce() <= mostInForce {
		return nil
	}
	if _, stopped := b.Passes(); len(stopped) > 0 {
		return b.errFull()
	}
	return nil
}

// fitGate pauses the newest links that do not fit, as when an earlier release or a merged copy has brought more.
func (s *State) fitGate(b *Block) {
	if b.CheckRoom() == nil {
		return
	}
	for i, over := len(b.Links.Readers)-1, b.Links.inForce()-mostInForce; over > 0; i-- {
		if r := &b.Links.Readers[i]; !r.Paused {
			r.Paused, over = true, over-1
		}
	}
	s.remark(Remark{Text: fmt.Sprintf("The newest links of %s are paused, since with over %d a revoked reader could look for its owner. \"wick link list\" shows them. Move some readers to another site.", b.Name, mostInForce)})
}

// tally returns the number of revocations.
func (l *Links) tally() int { return max(l.Tally, len(l.Revoked)) }

func (l *Links) raiseTally(to int) {
	if to > l.tally() {
		l.Tally = min(to, mostTallied)
	}
}

// revokeAnew is revoke for a link that no other copy can have counted.
func (l *Links) revokeAnew(link Link) {
	before := l.tally()
	l.revoke(link)
	l.raiseTally(before + 1)
}

// tallying returns the notice which says that so many links have been revoked.
func (l *Links) tallying(n int) (_ Notice, ok bool) {
	return claim.Derive(l.NoticeKey, "wick tally 1", binary.BigEndian.AppendUint32(nil, uint32(n))), l.NoticeKey != Key{} && n <= mostTallied
}

// nextTallying returns the notice which would say that a further link has been revoked.
func (b *Block) nextTallying() (_ Notice, ok bool) { return b.Links.tallying(b.Links.tally() + 1) }

func (l *Links) tallyings() (notices []Notice) {
	for i := range l.tally() {
		if n, ok := l.tallying(i + 1); ok {
			notices = append(notices, n)
		}
	}
	return notices
}

func (b *Block) heedTally(mesh Mesh) {
	for n, ok := b.nextTallying(); ok && mesh.has(n); n, ok = b.nextTallying() {
		b.Links.raiseTally(b.Links.tally() + 1)
	}
}

// unknownPasses stands in for those of the revoked links that this copy lacks. The gate then has a key which their readers never got.
func (l *Links) unknownPasses() []claim.Pass {
	if l.Tally <= len(l.Revoked) {
		return nil
	}
	return []claim.Pass{claim.Pass(binary.BigEndian.AppendUint64(nil, uint64(l.Tally)))}
}
