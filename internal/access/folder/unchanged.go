package folder

import (
	"path"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/core/packed"
	"lanternwick.org/wick/internal/disk"
)

// Nearly all files are as the edition has them. Such a file costs a scan one call to the system, and nothing is worked out for it.

// unchanged takes those files out of a scan's walks.
type unchanged struct {
	*sight
	names  map[string][][]string // by directory, in order, for each walk
	counts map[string]int        // by place, in the first walk
}

// sift returns the other names in a directory.
func (u *unchanged) sift(t *tree, prefix string, directory *item, names []string) (others []string, _ error) {
	h, place := t.host, u.records.placeOf(prefix)
	standing, newest := u.standings[place], u.records.places[place].Newest
	dated := standing.now.Born != 0 // or else only the files' times show whether it is the same directory
	if u.records.chosen || standing.trust < unwatched || standing.trust == unwatched && !dated || prefix != prefixOf(slashed(directory.place)) ||
		slices.ContainsFunc(t.shunned, func(loss *LossError) bool { return path.Dir(loss.Place) == slashed(directory.place) }) {
		return names, nil
	}
	same, memory, matches := make([]string, 0, len(names)), h.memory.snapshot(), u.holder.Matcher()
	var finger packed.Finger
	var value []byte
	for i, inner := range names {
		if i%256 == 255 {
			if err := t.errand.giveWay(); err != nil {
				return nil, err
			}
		}
		name := prefix + inner
		value, _ = memory.GetNext(&finger, value[:0], filepath.FromSlash(name))
		known := unpackFacts(value)
		settled := known.hashed() && !h.flushes.awaits(name, known.Stamp) && known.Again == 0 && (dated || known.Stamp.Changed <= newest)
		plain := settled && known.Traces == metadata.Traces{} && !h.hasOwnLink(known) && !IsFrontPage(inner)
		if plain && matches(h.pathOf(name), contentOf(known.Stamp.Size, known.Sum)) {
			t.errand.turnToIn(directory.place, inner)
			if stamp, err := disk.StampIn(directory.File, inner); err == nil && stamp == known.Stamp {
				h.hints.noteLinks(name, stamp)
				same = append(same, inner)
				continue
			}
		}
		others = append(others, inner)
	}
	if u.names[prefix] == nil {
		u.counts[place] += len(same)
	}
	u.names[prefix] = append(u.names[prefix], same)
	return others, t.errand.giveWay()
}

func (u *unchanged) has(name string) bool {
	directory, inner := path.Split(name)
	return slices.ContainsFunc(u.names[directory], func(same []string) bool {
		_, found := slices.BinarySearch(same, inner)
		return found
	})
}
