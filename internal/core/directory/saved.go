package directory

import (
	"maps"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// saving knows which of our claims a friend has stored. Nobody asks: names and
// digests say whether a claim is stored, and each router tells its friends when
// one has become so. Nearly all are, so it keeps only the exceptions.
type saving struct {
	unsaved map[claim.Address]struct{}
	// Until one walk has finished, unsaved lacks the claims that we loaded.
	vetted bool
	// Blocks for which Saved has said no.
	awaited map[claim.Address]struct{}
}

// Saved reports whether c is the claim that we hold on block, and a friend has
// said that it is durable there. Changed follows when that turns true.
func (d *Directory) Saved(block claim.Address, c *claim.Claim) bool {
	_, unsaved := d.saving.unsaved[block]
	saved := d.saving.vetted && !unsaved && d.Holds(block, c)
	if !saved {
		set(&d.saving.awaited, block, struct{}{})
	}
	return saved
}

// HasSaved is Saved for whichever claim we hold on block, and nothing follows.
func (d *Directory) HasSaved(block claim.Address) bool {
	_, unsaved := d.saving.unsaved[block]
	return d.saving.vetted && !unsaved && d.Has(block)
}

// acknowledge takes in a name that a friend holds.
func (d *Directory) acknowledge(name *Name) {
	block := name.Block()
	if _, unsaved := d.saving.unsaved[block]; !unsaved || !name.Stored() {
		return
	}
	if e, _ := d.index.find(block); name.compareClaim(&e.name) == 0 {
		unset(&d.saving.unsaved, block)
		d.mayBeSaved(block)
	}
}

func (d *Directory) mayBeSaved(block claim.Address) {
	if _, awaited := d.saving.awaited[block]; awaited {
		unset(&d.saving.awaited, block)
		d.changed = append(d.changed, block)
	}
}

// acknowledgeRange takes in that a friend has the same names in r as we have in ours.
func (d *Directory) acknowledgeRange(r Range, ours *Node) {
	if ours.len() <= len(d.saving.unsaved) {
		for name := range ours.names {
			d.acknowledge(name)
		}
		return
	}
	var inside []claim.Address
	for block := range d.saving.unsaved {
		if r.contains(block) {
			inside = append(inside, block)
		}
	}
	slices.SortFunc(inside, claim.Address.Compare) // for a repeatable order of callbacks
	for _, block := range inside {
		e, _ := d.index.find(block)
		d.acknowledge(&e.name)
	}
}

// vet notes our claims in r that a friend's list of r does not show as stored.
func (d *Directory) vet(r Range, theirs []Name) {
	if d.saving.vetted {
		return
	}
	for ours := range d.index.at(r).names {
		if !slices.ContainsFunc(theirs, func(n Name) bool { return n.Stored() && n.compareClaim(ours) == 0 }) {
			set(&d.saving.unsaved, ours.Block(), struct{}{})
		}
	}
}

// finishVetting follows the first whole walk. What one friend lacks, another's
// walk may have passed already, so if anything is unsaved we walk again.
func (d *Directory) finishVetting() {
	s := &d.saving
	if s.vetted {
		return
	}
	s.vetted = true
	d.loop.Wake(&d.task)
	for f := range d.each {
		f.walk.missed = f.walk.missed || len(s.unsaved) > 0
	}
	for _, block := range slices.SortedFunc(maps.Keys(s.awaited), claim.Address.Compare) {
		d.mayBeSaved(block)
	}
}
