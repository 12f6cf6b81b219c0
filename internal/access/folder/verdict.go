package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// A report is what a scan tells the edition of one place.
type report struct {
	edition.Scan
	standing
	fronts  []edition.Found // what has come to stand for withheld front pages, which is no sign of a restore or a rebuild
	oldest  int64           // the earliest time at which one of its files last changed
	filled  int64           // how many files and bytes it has of those that the site has
	differs bool            // from the site, in more than further names
}

// judgeSight stamps what a scan has found in the places that can be judged.
func (h *Handler) judgeSight(s *sight, confirm bool) outcome {
	o := outcome{lagging: s.lagging, pending: map[string]int64{}}
	reports := h.reportsOf(s, &o)
	for place, r := range reports {
		was := s.records.places[place]
		// Without times of birth, a directory shows that it was made anew by having only files that were written since.
		if r.trust == unwatched && was.Newest != 0 && r.oldest > was.Newest {
			r.trust = replaced
		}
		r.Replaced, r.Unwatched = r.trust < unwatched, r.trust < watched
		switch {
		case r.trust == away:
			o.away = true
			delete(reports, place)
		case r.Replaced && r.differs && h.isFilling(place, r.filled, s.began):
			o.filling = true
			delete(reports, place)
		default:
			h.trim(s.holder, r)
			h.excuseMoves(s, r.Found)
			h.noteUndos(s, r.Found)
			if !confirm && !h.omitTruncated(s, r) {
				o.lagging = true
				delete(reports, place)
			}
		}
	}
	unread := h.unreadOf(s, &o)
	places := func(holder *edition.Holder) map[string]Place {
		places := h.recorded(holder).places
		maps.DeleteFunc(places, func(place string, _ Place) bool {
			_, kept := s.standings[place]
			return !kept || place != "." && s.standings[place].trust == away && !s.holder.Edition().HasDirectory(h.pathOf(prefixOf(place)))
		})
		for place, r := range reports {
			places[place] = r.now
			if place != "." && !r.now.Mount {
				delete(places, place)
			}
		}
		return places
	}
	next, was := places(s.holder), h.recorded(s.holder)
	news := confirm || was.chosen || !maps.Equal(next, was.places)
	for _, r := range reports {
		news = news || len(r.Found)+len(r.fronts) > 0
	}
	if news {
		h.site().Change(func(holder *edition.Holder) {
			if !holder.First() || giveWay(h.Stop) != nil { // another folder may be published there by now
				o.err = errStopped
				return
			}
			before, scans := holder.Edition().Vector(), []edition.Scan{}
			for _, place := range sortedKeys(reports) {
				scans = append(scans, reports[place].Scan, edition.Scan{Folder: h.Folder, Found: reports[place].fronts})
			}
			if confirm {
				holder.Confirm(scans...)
			} else {
				for _, scan := range scans {
					holder.Scan(scan)
				}
			}
			RememberPlaces(holder, h.Folder, h.Path, places(holder))
			o.changed = !slices.Equal(before, holder.Edition().Vector())
		})
	}
	if h.noteJudged(s, reports, next, unread) {
		h.site().Change(func(*edition.Holder) {})
	}
	return o
}

// reportsOf sorts the names by the places of their contents.
func (h *Handler) reportsOf(s *sight, o *outcome) map[string]*report {
	reports, e := map[string]*report{}, s.holder.Edition()
	for place, standing := range s.standings {
		reports[place] = &report{Scan: edition.Scan{Folder: h.Folder, Unchanged: s.unchanged.counts[place]}, standing: standing}
		if standing.trust == watched && standing.now.Born == 0 {
			reports[place].now.Newest = s.records.places[place].Newest
		}
	}
	add := func(name string, content edition.Content, stamp disk.Stamp) *report {
		r := reports[s.records.placeOf(s.placeOf(name))]
		found := edition.Found{Name: name, Content: content}
		if entryOf(name, content).IsWithheldFront() && content.IsFile() {
			if h.isNews(s.holder, found) {
				r.fronts = append(r.fronts, found)
			}
			return r
		}
		if !s.records.chosen {
			found = h.foundAs(e, name, content, stamp)
		}
		found.HeldBack = s.heldBack[name]
		r.Found = append(r.Found, found)
		if r.trust == watched {
			return r
		}
		if kept := e.At(h.pathOf(name)).Kept(); kept.IsFile() {
			r.differs = r.differs || !mayBe(content, kept)
			if content.IsFile() {
				r.filled += 1 + min(content.Size, kept.Size)
			}
		}
		return r
	}
	moving := map[disk.Stamp]bool{} // the files that followers cannot know by their hashes yet
	for _, name := range sortedKeys(s.found) {
		f := s.found[name]
		r := add(name, f.content(), f.Stamp)
		h.reviewTrust(e, name, f)
		if f.content().Kind == edition.Unhashed && r.trust != away {
			o.pending[name], moving[keptByRename(f.Stamp)] = f.Stamp.Size, true
		}
		if f.Stamp.Type != fs.ModeDir && f.Stamp.Changed != 0 && r.now.Born == 0 && !h.OneFile {
			r.now.Newest, r.oldest = max(r.now.Newest, f.Stamp.Changed), min(cmp.Or(r.oldest, f.Stamp.Changed), f.Stamp.Changed)
		}
	}
	for _, name := range s.missing {
		if was := h.memory.get(filepath.FromSlash(name)); !s.heldBack[name] && was.hashed() && moving[keptByRename(was.Stamp)] && s.trustAt(name) == watched {
			o.lagging = true // it keeps its old name until it can be had under the new one
		} else {
			add(name, edition.Content{}, disk.Stamp{})
		}
	}
	return reports
}

// keptByRename returns that part of a stamp. The inode's number is not enough, since a new file may get that of a deleted one.
func keptByRename(s disk.Stamp) disk.Stamp {
	return disk.Stamp{File: s.File, Size: s.Size, Modified: s.Modified}
}

// mayBe reports whether nothing shows two contents to differ.
func mayBe(a, b edition.Content) bool {
	return a == b || a.IsFile() && b.IsFile() && a.Size == b.Size && (a.Kind == edition.Unhashed || b.Kind == edition.Unhashed)
}

// asKnown takes a file without a hash for unchanged until its size or its hash shows otherwise, unless it is distrusted.
// A disk that gives all files new stamps, as some do at each mount, thus takes none from followers.
func (h *Handler) asKnown(holder *edition.Holder, f edition.Found) edition.Found {
	p := h.pathOf(f.Name)
	if _, distrusted := h.hashing.distrusted.Load(f.Name); f.Content.Kind != edition.Unhashed || distrusted {
		return f
	} else if now, sure := holder.Edition().At(p).Sure(); sure && mayBe(f.Content, now) && holder.Matched(p) {
		f.Content = now
	}
	return f
}

// reviewTrust distrusts a followed file without a hash that has been written since its entry was made, until it has its hash.
func (h *Handler) reviewTrust(e edition.Edition, name string, f *finding) {
	if f.content().Kind != edition.Unhashed {
		h.hashing.distrusted.Delete(name)
		return
	}
	entries := e.At(h.pathOf(name))
	written := time.Unix(0, f.Stamp.Modified).Add(h.site().ClockOffset())
	if len(entries) > 0 && entries[0].At != 0 && written.UnixMilli() > entries[0].At && h.site().Followed() {
		h.hashing.distrusted.Store(name, true)
	}
}

func (h *Handler) isNews(holder *edition.Holder, f edition.Found) bool {
	p := h.pathOf(f.Name)
	return !holder.Edition().At(p).Is(f.Content) || !holder.Matched(p)
}

// trim leaves in a report only what the edition needs.
func (h *Handler) trim(holder *edition.Holder, r *report) {
	for i, f := range r.Found {
		if !r.Replaced {
			r.Found[i] = h.asKnown(holder, f)
		}
	}
	if r.trust == watched {
		r.Found = slices.DeleteFunc(r.Found, func(f edition.Found) bool { return !h.isNews(holder, f) })
	}
}

// unreadOf returns the published names that a scan could not read, in places that are there.
func (h *Handler) unreadOf(s *sight, o *outcome) (unread losses) {
	for _, name := range sortedKeys(s.unread) {
		switch err := s.unread[name]; {
		case s.trustAt(name) == away:
		case errors.Is(err, errChanged):
			o.lagging = true
		case h.hasAnyAt(s.holder.Edition(), name):
			o.away, unread = true, append(unread, lossBy(name, err))
		case mayPass(err):
			o.faulty = true
		}
	}
	return unread
}

// noteJudged reports whether other things are Away now.
func (h *Handler) noteJudged(s *sight, judged map[string]*report, places map[string]Place, unread losses) bool {
	before, w := h.Away(), &h.watch
	w.Lock()
	maps.DeleteFunc(w.places, func(place string, _ *placeWatch) bool {
		_, kept := places[place]
		return !kept && place != "." && s.standings[place].trust == away
	})
	for place := range judged {
		if seen := w.of(place); seen.cause == "" || seen.cause == Unfilled {
			*seen = placeWatch{watched: true}
		}
	}
	w.unread = unread
	maps.DeleteFunc(w.misreads, func(place string, _ misread) bool { return s.scope.reaches(place) && !s.has(place) })
	w.Unlock()
	return !slices.EqualFunc(before, h.Away(), func(a, b *LossError) bool { return *a == *b })
}
