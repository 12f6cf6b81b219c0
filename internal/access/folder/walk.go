package folder

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// An entry is one name in a directory, as visitors would find it.
type entry struct {
	name, place string
	facts             // of a directory, only the stamp
	linked      bool  // the name is a symbolic link
	links       int   // as in item
	err         error // why it is not published
}

func (e entry) isDir() bool { return e.Stamp.Type == fs.ModeDir }

// entries goes through names in a directory. It opens only the files that have changed since they were last judged.
func (h *Handler) entries(files *directoryFiles, directory *item, names []string, yield func(entry)) error {
	t := files.tree
	for i, name := range names {
		if i%64 == 0 {
			if err := t.errand.giveWay(); err != nil {
				return err
			}
		}
		e := entry{name: name, place: filepath.Join(directory.place, name)}
		if t.shunned.cover(slashed(e.place)) {
			e.err = errStalled
			yield(e)
			continue
		}
		if err := t.turnTo(e.place); err != nil {
			return err
		}
		stamp, err := disk.StampIn(directory.File, name)
		t.errand.progress()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		e.Stamp, e.linked = stamp, stamp.Type == fs.ModeSymlink
		e.err = t.judge(e.place)
		if e.err != nil && err == nil && stamp.Type.IsRegular() {
			h.memory.noteLeftOut(e.place, stamp)
		} else if e.err == nil {
			switch known := h.memory.get(e.place); {
			case err == nil && known.Stamp == stamp && h.allows(e.place, known, func(sum filelist.Sum) bool { return sum == known.Sum }):
				e.facts = known
			case e.linked:
				h.examine(&e, func() (*item, error) { return t.child(directory.place, name) })
			case err == nil && stamp.Type.IsRegular():
				h.examine(&e, func() (*item, error) { return files.open(name) })
			default:
				h.examine(&e, func() (*item, error) { return files.openOther(name) })
			}
		}
		if e.err == nil && e.isDir() {
			var published bool
			if e.links, published = linksAfter(directory.links, directory.place, name, e.place); !published {
				e.err = ErrEndlessLink
			}
		}
		yield(e)
	}
	return nil
}

func (h *Handler) examine(e *entry, open func() (*item, error)) {
	found, err := open()
	e.err = err
	if err != nil {
		return
	}
	defer found.Close()
	switch e.place, e.Stamp = found.place, found.stamp; {
	case h.came != nil && !h.came(found):
		e.err = ErrNotCopied
	case h.came == nil && !e.isDir():
		e.facts, e.err = h.published(found)
	}
}

// A walk goes through all that is in a published folder. Entries are named from the top, and folders' end in a slash.
type walk struct {
	*Handler
	tree *tree
	// enter is shown each directory with the names in it, and each entry is shown to visit.
	enter func(path string, directory *item, names []string)
	visit func(entry)
	// unchanged, if it is set, keeps some files from both.
	unchanged *unchanged
	// throughLinks also goes into the directories that links lead to.
	throughLinks bool
	// only picks the names that it goes to.
	only func(directory, name string) bool
	// opened, if it is set, is shown each directory before that is read.
	opened func(*item)
}

// goThrough has a walk made by an errand of its own, which is given up if a disk stalls.
func goThrough[T any](h *Handler, work func(*tree) (T, error)) (none T, err error) {
	if stalled := h.stalls(); len(stalled) > 0 && (h.stuckWalks.Load() >= diskTurns || stalled.cover(".") && h.stuckWalks.Load() > 0) {
		return none, stalled[0]
	}
	e, found, settled := h.newErrand(), make(chan T, 1), atomic.Bool{}
	err = e.attend(func() error {
		defer func() {
			if settled.Swap(true) {
				h.stuckWalks.Add(-1)
			}
		}()
		t, err := h.openTreeFor(e)
		if err != nil {
			return err
		}
		defer t.Close()
		h.memory.awaitRecall(e)
		result, err := work(t)
		found <- result
		return err
	})
	if !settled.Swap(true) {
		h.stuckWalks.Add(1)
	}
	if errors.Is(err, errStalled) {
		return none, &LossError{slashed(e.place()), Stalled}
	} else if len(found) == 0 {
		return none, err
	}
	return <-found, err
}

func (w walk) run() error {
	if w.OneFile {
		e := entry{name: filepath.Base(w.Path)}
		w.examine(&e, func() (*item, error) { return w.tree.open(w.tree.start) })
		if e.err != nil && !errors.Is(e.err, ErrHeldBack) {
			return e.err
		}
		w.visit(e)
		return nil
	}
	return w.into(entry{place: w.tree.start}, nil)
}

// reach opens a directory that was found in a parent, or else the top.
func (w walk) reach(e entry, parent *directoryFiles) (*item, *directoryFiles, error) {
	if parent != nil && !e.linked {
		return parent.enter(filepath.Base(e.place))
	}
	directory, err := w.tree.open(e.place)
	return directory, &directoryFiles{tree: w.tree, place: e.place}, err
}

func (w walk) into(found entry, parent *directoryFiles) error {
	directory, files, err := w.reach(found, parent)
	if err != nil {
		return err
	}
	defer files.close()
	path := found.name
	directory.links = found.links
	if w.opened != nil {
		w.opened(directory)
	}
	names, err := directory.Readdirnames(-1)
	var inner []entry
	if err == nil {
		names = slices.DeleteFunc(names, func(name string) bool { return !w.only(path, name) })
		slices.Sort(names)
		if w.unchanged != nil {
			names, err = w.unchanged.sift(w.tree, path, directory, names)
		}
	}
	if err == nil {
		w.enter(path, directory, names)
		err = w.entries(files, directory, names, func(e entry) {
			e.name = path + e.name
			if e.isDir() {
				e.name += "/"
			}
			if len(e.name) > edition.MaxName {
				e.err = ErrLongPath
			}
			if !e.isDir() || e.err != nil {
				w.visit(e)
			} else if !e.linked || w.throughLinks {
				inner = append(inner, e)
			}
		})
	}
	directory.Close()
	for _, e := range inner {
		if err == nil {
			w.visit(e)
			// It may have gone since it was found, or its disk may have failed.
			e.err = w.into(e, files)
			if errors.Is(e.err, errStopped) {
				err = e.err
			} else if e.err != nil && !disk.Absent(e.err) {
				w.visit(e)
			}
		}
	}
	return err
}

// inside reports whether a place is another or lies in it.
func inside(place, other string) bool {
	inner, err := filepath.Rel(other, place)
	return err == nil && filepath.IsLocal(inner)
}

func slashed(place string) string { return filepath.ToSlash(place) }
