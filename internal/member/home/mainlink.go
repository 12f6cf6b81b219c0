package home

import (
	"cmp"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/member/naming"
)

// A main link that is revoked gives way to the next of a series. That derives from the ReaderKey, so the phrase brings it back too.

// main returns the present main link. It is a revoked one only at a follower that has yet to get the next.
func (l *Links) main() Link { return cmp.Or(l.Successor, l.Main) }

// MainNotice returns the notice that would revoke the main link.
func (b *Block) MainNotice() (_ Notice, ok bool) {
	return revocation(b.Links.NoticeKey, b.Links.main().Link)
}

// ReplaceMain revokes the main link for good. Readers' own links stay.
func (b *Block) ReplaceMain(mesh Mesh) error {
	if b.Public() {
		return b.errPublic()
	} else if b.Links.NoticeKey == (Key{}) || b.Links.ReaderKey == (Key{}) {
		return fmt.Errorf("the links of %s were made by an older release or another router: first run \"wick rekey %s\"", b.Name, naming.Quote(b.Name))
	}
	b.advanceMain(mesh)
	b.Links.revokeAnew(b.Links.main())
	b.advanceMain(mesh)
	return nil
}

// advanceMain passes over the main links that are revoked, here or in the mesh.
func (b *Block) advanceMain(mesh Mesh) {
	l := &b.Links
	for count := uint32(0); ; count++ {
		if n, ok := b.MainNotice(); !ok || !slices.Contains(l.Revoked, l.main()) && !mesh.has(n) {
			return
		}
		l.revoke(l.main())
		if l.ReaderKey == (Key{}) {
			return
		}
		l.Successor = l.derived(l.ReaderKey, "", count) // no reader has that name
	}
}
