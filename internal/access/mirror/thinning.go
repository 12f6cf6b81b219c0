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
	surplus int  // versions that another followed within a day
	again   bool // it was replaced within the hour, and is about to be once more
}

// A survey of the bin takes memory for each name, and none for each version.
type survey struct {
	place  string
	names  map[string]*versions
	weight int64
	held   map[string]bool // the paths of a large loss
}

func (p *pass) surveyBin(place string) survey {
	s := survey{place: place, held: p.heldPaths(p.unconfirmed()), names: map[string]*versions{}}
	for v := range p.binned(place) {
		if s.held[v.path] {
			continue
		}
		s.weight += weigh(v.info.Size())
		h := s.names[v.name]
		if h == nil {
			h = &versions{}
			s.names[v.name] = h
		} else if v.at.Sub(h.last) < 24*time.Hour {
			h.surplus++
		}
		h.last = v.at
	}
	return s
}

// expect notes that a name is about to get a new version.
func (s survey) expect(name string) {
	if h := s.names[name]; h != nil && !h.again && time.Since(h.last) < time.Hour {
		h.again, h.surplus = true, h.surplus+1
	}
}

// thin erases earlier versions of the files that keep changing, the busiest first, and returns how much room is still needed.
// Each keeps a surplus of spared versions.
func (p *pass) thin(s survey, need int64, spared int) int64 {
	rank := func(h *versions) int {
		if h.again {
			return h.surplus + 1<<30
		}
		return h.surplus
	}
	maps.DeleteFunc(s.names, func(_ string, h *versions) bool { return h.surplus <= spared || h.surplus < 2 && !h.again })
	take := func(h *versions) bool {
		if h == nil || h.surplus == spared {
			return false
		}
		h.surplus--
		return true
	}
	busy := slices.SortedFunc(maps.Values(s.names), func(a, b *versions) int { return cmp.Compare(rank(b), rank(a)) })
	for _, h := range busy[:min(len(busy), mostBusy)] {
		need = p.erase(s.place, need, func(v binnedFile) bool { return !s.held[v.path] && s.names[v.name] == h && take(h) })
	}
	if len(busy) > mostBusy {
		need = p.erase(s.place, need, func(v binnedFile) bool { return !s.held[v.path] && take(s.names[v.name]) })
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
