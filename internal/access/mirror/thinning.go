package mirror

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// versions sums up those that one name has in the bin.
type versions struct {
	last    time.Time
	surplus int   // versions that are brief, and not the latest
	weight  int64 // of those of them that are not forgone
	again   bool  // it was replaced within the hour, and is about to be once more

	latestIsBrief bool
	latestWeight  int64
}

// supersede notes that a later version goes to the bin. Until then, the latest may be the last good one.
func (h *versions) supersede() {
	if h.latestIsBrief {
		h.surplus, h.weight, h.latestIsBrief = h.surplus+1, h.weight+h.latestWeight, false
	}
}

// isBrief takes each version in turn, and reports whether it came less than a day after the one before.
func (h *versions) isBrief(v binnedFile) bool {
	brief := v.at.Sub(h.last) < 24*time.Hour
	h.last = v.at
	return brief
}

// A survey of the bin takes memory for each name, and for each version that the member has confirmed or is asked to.
type survey struct {
	place   string
	names   map[string]*versions
	held    map[string]bool // the paths of a loss
	forgone map[string]bool
	all     bool // are forgone, since a mirror's member has asked for deletions
	// The room that the forgone versions take, and that all others do.
	spare, kept int64
}

func (s survey) givesWay(v binnedFile) bool { return (s.all || s.forgone[v.path]) && !s.held[v.path] }

func (p *pass) surveyBin(place string) survey {
	s := survey{place: place, held: p.heldPaths(p.unconfirmed()), forgone: p.forgone(), all: p.Delete && !p.lasting && p.found == nil, names: map[string]*versions{}}
	for v := range p.binned(place) {
		h := cmp.Or(s.names[v.name], &versions{})
		s.names[v.name] = h
		h.supersede()
		h.latestIsBrief = h.isBrief(v) && !s.held[v.path]
		if weight := weigh(v.info.Size()); s.givesWay(v) {
			s.spare, h.latestWeight = s.spare+weight, 0
		} else {
			s.kept, h.latestWeight = s.kept+weight, weight
		}
	}
	return s
}

// thinnable returns the room that thin can make.
func (s survey) thinnable() (weight int64) {
	for _, h := range s.names {
		weight += h.weight
	}
	return weight
}

// expect notes that a name is about to get a new version.
func (s survey) expect(name string) {
	if h := s.names[name]; h != nil && time.Since(h.last) < time.Hour {
		h.again = true
		h.supersede()
	}
}

// thin erases brief versions of the files that keep changing, the busiest first, and returns how much room is still needed.
// Each keeps a surplus of spared versions.
func (p *pass) thin(s survey, need int64, spared int) int64 {
	rank := func(h *versions) int {
		if h.again {
			return h.surplus + 1<<30
		}
		return h.surplus
	}
	maps.DeleteFunc(s.names, func(_ string, h *versions) bool { return h.surplus <= spared })
	for _, h := range s.names {
		h.last = time.Time{}
	}
	take := func(v binnedFile) bool {
		h := s.names[v.name]
		if h == nil || !h.isBrief(v) || s.held[v.path] || h.surplus == spared {
			return false
		}
		h.surplus--
		return true
	}
	busy := slices.SortedFunc(maps.Values(s.names), func(a, b *versions) int { return cmp.Compare(rank(b), rank(a)) })
	for _, h := range busy[:min(len(busy), mostBusy)] {
		need = p.erase(s.place, need, func(v binnedFile) bool { return s.names[v.name] == h && take(v) })
		h.surplus = spared // a second walk would start from its last time
	}
	if len(busy) > mostBusy {
		need = p.erase(s.place, need, take)
	}
	return need
}

// mostBusy bounds how often the bin is gone through for the sake of one name.
const mostBusy = 8

// erase takes the picked versions out of the bin, oldest first, and returns how much room is still needed.
func (p *pass) erase(place string, need int64, pick func(binnedFile) bool) int64 {
	if need <= 0 {
		return need
	}
	before := p.result.Erased
	for v := range p.binned(place) {
		if !pick(v) || eraseBinned(p.root, v.path) != nil {
			continue
		}
		p.result.Erased++
		need -= weigh(v.info.Size())
		if need <= 0 {
			break
		}
	}
	if p.result.Erased > before {
		const note = "Some files were erased from this folder before their time, because the disk needed the room.\n"
		_ = p.root.WriteFile(erasedFile, []byte(note), 0o666) // even an empty one tells
	}
	return need
}
