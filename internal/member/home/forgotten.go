package home

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
)

// Under one claim, a first holder drops a reader only by revoking their link, unless its disk has been put back.
// So a follower keeps any other reader that has gone, and reminds the first holder. That covers
// the seconds before friends have the reader in the sealed copy: journal/bugs/old-disk-forgets-additions.md.

// A Reminder names a reader whom a first holder has forgotten.
type Reminder struct {
	Name string `json:"name"`
	Pass Pass   `json:"pass"`
}

func (b *Block) linkOf(r Reminder) Link {
	link := b.Links.Main
	link.Pass = claim.Pass(r.Pass)
	return link
}

func (b *Block) knows(r Reminder) bool {
	return b.Links.readerWith(b.linkOf(r)) != nil || slices.Contains(b.Links.Revoked, b.linkOf(r))
}

// noteForgotten keeps Forgotten true as a block changes. There may have been none before.
func (f *Following) noteForgotten(before, after *Block) {
	if before == nil || before.Claim != after.Claim || before.Links.Main != after.Links.Main {
		f.Forgotten = nil
		return
	}
	all := slices.Clone(f.Forgotten)
	for _, r := range before.Links.Readers {
		if reminder := (Reminder{r.Name, Pass(r.Link.Pass)}); !after.knows(reminder) {
			all = append(all, reminder)
		}
	}
	f.Forgotten = slices.DeleteFunc(all, after.knows)
}

// Recall takes back forgotten readers, and reports whether there were any. A follower's word is not enough:
// each link must be one that the name gives, and it stays paused, as it may have been revoked with no friend up.
func (b *Block) Recall(reminders []Reminder, mesh Mesh) (recalled bool) {
	l := &b.Links
	for _, r := range reminders {
		if l.ReaderKey == (Key{}) || b.knows(r) || l.reader(r.Name) != nil || naming.Check("reader", r.Name) != nil {
			continue
		}
		// A name goes on to its next link only when one has been revoked.
		for n := uint32(0); ; n++ {
			link := l.derived(l.ReaderKey, r.Name, n)
			if slices.Contains(l.Revoked, link) || b.revokedIn(mesh, link) {
				continue
			}
			if link.same(b.linkOf(r).Link) {
				l.Readers, recalled = append(l.Readers, Reader{Name: r.Name, Link: link, Paused: true}), true
			}
			break
		}
	}
	return recalled
}
