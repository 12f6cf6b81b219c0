package folder

import (
	"maps"
	"path"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/disk"
)

// Other holders must learn what is withdrawn even while a part of the folder is lost. So their list goes on,
// and says of that part what the last one did.

// A lastList is a list with what it takes to repeat a part of it.
type lastList struct {
	Entries []listedEntry
	// Withdrawn are lost files that the member has held back since.
	Withdrawn []listedEntry
	Fronted   map[string]string // the place of each folder that a front page hides, by its name

	lends bool // copies may serve a file that an Unfilled place lacks, or a mending needs their list
}

type listedEntry struct {
	filelist.Entry
	Place  string // empty unless a link leads elsewhere
	Traces metadata.Traces
	// Doubted says that the member may have replaced or dropped the file.
	Doubted bool
	// Further says that the file has appeared at an Unfilled place, so that the inventory lacks it.
	// On is then the folder or disk in which it has.
	Further bool
	On      disk.Footing
}

// shown leaves out the size and the hash of a file that is in doubt, so that copies keep it, and serve it to nobody.
func (e listedEntry) shown() filelist.Entry {
	if e.Doubted {
		return filelist.Entry{Name: e.Name}
	}
	return e.Entry
}

func differs(a, b filelist.Entry) bool {
	return a.Size != b.Size || a.Sum != b.Sum && !a.Pending() && !b.Pending()
}

func listedOf(e entry) listedEntry {
	l := listedEntry{Entry: filelist.Entry{Name: e.name}, Traces: e.Traces}
	if !e.isDir() {
		l.Size, l.Sum = e.Stamp.Size, e.Sum
	}
	if place := slashed(e.place); place != l.place() {
		l.Place = place
	}
	return l
}

func (e listedEntry) place() string {
	if e.Place != "" {
		return e.Place
	}
	return strings.TrimSuffix(e.Name, "/")
}

// hit reports whether an entry's name or its content is lost.
func (all losses) hit(e listedEntry) bool {
	return all.cover(path.Clean(e.Name)) || all.cover(e.place())
}

// carryOver puts the last list's word in place of what was found at the lost places. It reports whether it can.
func (h *Handler) carryOver(list *lastList, lost losses, mended bool) bool {
	had, err := h.inventory()
	if err != nil || had.Last == nil {
		return false
	}
	found := map[string]filelist.Entry{}
	var added []listedEntry // files with further names, which take nothing from a copy
	unread := lost.outOfReach()
	list.Entries = slices.DeleteFunc(list.Entries, func(e listedEntry) bool {
		if lost.hit(e) {
			if found[e.Name] = e.Entry; !unread.hit(e) && !e.IsFolder() && !had.has(e.place()) {
				added = append(added, e)
			}
		}
		return lost.hit(e)
	})
	named := map[string]bool{}
	for _, e := range list.Entries {
		named[e.Name] = true
	}
	fits := true
	var add func(e listedEntry)
	add = func(e listedEntry) {
		name := path.Clean(e.Name)
		if named[e.Name] || name == "." {
			return
		}
		fits = fits && !named[name] && !named[name+"/"]
		named[e.Name], list.Entries = true, append(list.Entries, e)
		add(listedEntry{Entry: filelist.Entry{Name: path.Dir(name) + "/"}})
	}
	wasListed, restoring := map[string]bool{}, map[string]bool{}
	for _, loss := range lost {
		restoring[loss.Place] = h.stock.restoring(loss.Place)
	}
	for _, e := range slices.Concat(had.Last.Entries, had.Last.Withdrawn) {
		if _, there := found[e.Name]; !lost.hit(e) || !e.IsFolder() && !had.has(e.place()) && (!e.Further || there) {
			continue
		}
		wasListed[e.place()] = true
		if on := had.diskOf(e.place()); !e.IsFolder() && lost.unfilled(on) {
			now, there := found[e.Name]
			// What has been kept back stays so, or any edit would bring a dropped page back.
			e.Doubted = !mended && (there && differs(e.Entry, now) || !there && (e.Doubted || !restoring[on]))
			list.lends = list.lends || mended || !there && !e.Doubted
		}
		if h.allows(e.place(), facts{Stamp: disk.Stamp{Size: e.Size}, Traces: e.Traces}, func(sum filelist.Sum) bool { return sum == e.Sum }) {
			add(e)
		} else {
			list.Withdrawn = append(list.Withdrawn, e)
		}
	}
	for _, file := range had.Files {
		if lost.cover(file) && !wasListed[file] { // no copy has it, and none may say that there is no such file
			add(listedEntry{Entry: filelist.Entry{Name: file}})
		}
	}
	for _, e := range added {
		clashes := named[e.Name+"/"]
		for above := path.Dir(e.Name); above != "."; above = path.Dir(above) {
			clashes = clashes || named[above]
		}
		if e.Further, e.On = true, h.stock.refillAt(had.diskOf(e.place())).on; !clashes {
			add(e)
		}
	}
	for name, place := range had.Last.Fronted {
		if lost.cover(place) && (name == "" || named[name]) {
			list.Fronted[name] = place
		}
	}
	return fits
}

// isCarried reports whether lists give an earlier one's word on a file, whatever the disk has now.
func (h *Handler) isCarried(name, place string) bool {
	s := &h.stock
	s.Lock()
	defer s.Unlock()
	if !s.lost.cover(name) && !s.lost.cover(place) {
		return false
	}
	return s.had == nil || s.had.Last == nil || !slices.ContainsFunc(s.had.Last.Entries, func(e listedEntry) bool { return e.Further && e.Name == name })
}

// keepList stores the list that was just made.
func (h *Handler) keepList(list *lastList) {
	if !h.keepsStock() {
		return
	}
	s := &h.stock
	s.Lock()
	if last := s.had.Last; last == nil || !slices.Equal(last.Entries, list.Entries) || !slices.Equal(last.Withdrawn, list.Withdrawn) || !maps.Equal(last.Fronted, list.Fronted) {
		s.had = new(*s.had)
		s.had.Last, s.had.Longest = list, s.had.Longest.with(list.Entries)
	}
	s.Unlock()
	_ = h.saveStock() // a full disk must not keep changes from the copies
}

// A shortfall says what a list names that cannot be fetched.
type shortfall struct {
	carried  bool // it repeats a part of an earlier one
	unhashed int  // files whose hash will not come while the fault lasts
	atRest   bool // it has only places that are Unfilled, and copies keep back all that those lack
}

func (h *Handler) shortfallOf(list *lastList, lost losses) *shortfall {
	f := shortfall{carried: len(lost) > 0}
	f.atRest = f.carried && !list.lends && len(lost.outOfReach()) == 0
	h.stock.Lock()
	defer h.stock.Unlock()
	for _, e := range list.Entries {
		if e.shown().Pending() && (lost.hit(e) || h.stock.unread[e.place()].err != nil) {
			f.unhashed++
		}
	}
	if f == (shortfall{}) {
		return nil
	}
	return &f
}

// entries returns those that a copy gets, in order.
func (l *lastList) entries() []filelist.Entry {
	entries := make([]filelist.Entry, 0, len(l.Entries))
	for _, e := range l.Entries {
		entries = append(entries, e.shown())
	}
	entries = append(entries, withheldFronts(entries, slices.Collect(maps.Keys(l.Fronted)))...)
	slices.SortFunc(entries, func(a, b filelist.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// Lacks reports whether a copy that has the last list could give readers a file that this folder cannot.
func (h *Handler) Lacks() bool {
	short := h.shortfall.Load()
	return slices.ContainsFunc(h.Losses(), func(loss *LossError) bool { return loss.Cause != Unfilled || short == nil || !short.atRest })
}
