package edition

import (
	"bytes"
	"crypto/sha256"
)

// Merging takes equal vectors for equal editions. A seized follower can break that, by stamping under the first holder's run.

// Digest returns a hash of all entries, which is the same for two editions with equal vectors. It reads every path.
func (e Edition) Digest() Sum {
	hash, line := sha256.New(), []byte(nil)
	for c := range e.from(Path{}) {
		line = appendChange(line[:0], c, e.seen)
		hash.Write(line)
	}
	return Sum(hash.Sum(nil))
}

// Repair takes the whole edition of a follower that had the first holder's vector and another Digest. It stamps
// each path that differs once more, as the first holder has it, so that the next merge sets every follower right.
func (h *Holder) Repair(whole Difference) error {
	theirs, err := Edition{}.Merge(whole)
	if err != nil {
		return err
	}
	if err := h.Merge(whole); err != nil {
		return err
	}
	ours := h.edition
	h.change(func(d *draft) {
		for _, side := range []Edition{ours, theirs} {
			for c := range side.from(Path{}) {
				entries := d.At(c.Path)
				spell := func(r Entries) []byte { return appendChange(nil, Change{c.Path, r}, ours.seen) }
				if _, sure := entries.Sure(); theirs.seen.coversAll(entries) && !bytes.Equal(spell(entries), spell(theirs.At(c.Path))) {
					d.stamp(c.Path, Entry{Content: entries.Kept(), Earlier: entries.history(), Doubt: !sure})
				}
			}
		}
	})
	return nil
}
