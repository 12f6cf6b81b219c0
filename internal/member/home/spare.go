package home

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// A spare link derives from a random number, so it cannot have been revoked. The phrase cannot guess that number, so a notice
// has it in the place of its moment. The notice belongs to the link that the spare stands beside, and is not sought once that is revoked.

// AddSpare gives a reader a further link that nothing brings back.
func (b *Block) AddSpare(name string) claim.Link {
	link := b.Links.derived(RandomKey(), name, 0)
	b.Links.Readers = append(b.Links.Readers, Reader{Name: name, Link: link})
	return link.Link
}

// spareNotice returns the notice of a further link beside one, after so many others.
func (l *Links) spareNotice(beside claim.Link, n uint32) Notice {
	return claim.Derive(l.ReaderKey, "wick spare notice 1", beside.Pass[:], binary.BigEndian.AppendUint32(nil, n))
}

func (l *Links) spareFrom(name string, number Moment) Reader {
	key := claim.Derive(l.ReaderKey, "wick spare key 1", binary.BigEndian.AppendUint64(nil, uint64(number)))
	return Reader{Name: name, Link: l.derived(key, name, 0)}
}

// addFindableSpare is AddSpare for a link that findSpares brings back, if the block has its readers' key.
func (s *State) addFindableSpare(b *Block, name string, beside claim.Link) claim.Link {
	l := &b.Links
	if l.ReaderKey == (Key{}) {
		return b.AddSpare(name)
	}
	n := uint32(0)
	for slices.ContainsFunc(s.Withdrawn, func(w Withdrawal) bool { return w.Notice == l.spareNotice(beside, n) }) {
		n++
	}
	number := rand.N[Moment](1 << serialBits)
	s.Withdrawn = append(s.Withdrawn, Withdrawal{Notice: l.spareNotice(beside, n), StayDark: b.StayDark, At: number})
	spare := l.spareFrom(name, number)
	l.Readers = append(l.Readers, spare)
	return spare.Link.Link
}

// findSpares lists a reader with those spare links that the mesh tells of, unless they are revoked.
func (b *Block) findSpares(name string, mesh Mesh) {
	l := &b.Links
	if l.ReaderKey == (Key{}) || mesh.Version == nil {
		return
	}
	beside := l.reader(name).Link.Link
	for n := uint32(0); mesh.has(l.spareNotice(beside, n)) && l.inForce() < mostInForce; n++ {
		spare := l.spareFrom(name, mesh.givenAt(l.spareNotice(beside, n)))
		if l.readerWith(spare.Link) == nil && !slices.Contains(l.Revoked, spare.Link) && !b.revokedIn(mesh, spare.Link) {
			l.Readers = append(l.Readers, spare)
		}
	}
}
