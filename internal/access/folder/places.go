package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// Followers delete what an edition has deleted. So no scan judges a disk that is away, or half restored.

// briefAbsence is how long a program may take to make a folder anew, and a restore may pause.
const briefAbsence = 10 * time.Second

// A Place is the folder's top or a mount point in it, as it was when a scan last judged it.
type Place struct {
	disk.Footing
	On     string // where its disk is mounted
	Newest int64  // when a file there last changed, if the disk has no times of birth
	Away   bool   // it has been away for a while since
}

// isSurely reports whether a directory is the very one that it was, so that whatever it lacks has been deleted.
func (p Place) isSurely(was Place) bool { return p.Footing == was.Footing && p.Born != 0 }

// records are the places of a folder, by their paths from the top, which is ".".
type records struct {
	places map[string]Place
	// chosen says that the member has published this path since the last scan, and so vouches for what is there.
	chosen bool
}

// storedPlaces is a memo of the edition. Paths need not be UTF-8.
type storedPlaces struct {
	Path   home.Path
	Places []storedPlace
}

type storedPlace struct {
	Name, On home.Path
	disk.Footing
	Newest int64
	Away   bool
}

func placesMemo(f edition.Folder) string { return "places " + strconv.Itoa(int(f)) }

// RememberPlaces stores the places of the folder that is published from a path.
func RememberPlaces(holder *edition.Holder, f edition.Folder, published string, places map[string]Place) {
	stored := storedPlaces{Path: home.Path(published)}
	for _, name := range sortedKeys(places) {
		p := places[name]
		stored.Places = append(stored.Places, storedPlace{home.Path(name), home.Path(p.On), p.Footing, p.Newest, p.Away})
	}
	memo, _ := json.Marshal(stored) // all its fields can be
	holder.SetMemo(placesMemo(f), string(memo))
}

// Forget is for a folder that is unpublished. Whatever is published there next is believed.
func Forget(holder *edition.Holder, f edition.Folder) { RememberPlaces(holder, f, "", nil) }

func (h *Handler) recorded(holder *edition.Holder) records {
	r := records{places: map[string]Place{}}
	var stored storedPlaces
	if json.Unmarshal([]byte(holder.Memo(placesMemo(h.Folder))), &stored) != nil {
		return r
	}
	r.chosen = string(stored.Path) != h.Path
	if !r.chosen {
		for _, p := range stored.Places {
			r.places[string(p.Name)] = Place{p.Footing, string(p.On), p.Newest, p.Away}
		}
	}
	return r
}

// placeOf returns the place that a path lies in.
func (r records) placeOf(name string) string {
	name, nearest := strings.TrimSuffix(name, "/"), ""
	for place := range r.places {
		if place != "." && len(place) > len(nearest) && covers(place, name) {
			nearest = place
		}
	}
	return cmp.Or(nearest, ".")
}

// watch is what a Handler has seen of its folder since it started.
type watch struct {
	sync.Mutex
	places   map[string]*placeWatch
	unread   losses             // what the last scan could not read within its places
	misreads map[string]misread // the files whose content gave an error when it was last hashed
}

type placeWatch struct {
	watched  bool // a scan has judged it, and it has not been unmounted or long away since
	cause    Cause
	awayFrom time.Time
	// These are of one that is Unfilled.
	filled int64
	grewAt time.Time
}

// of runs under the lock.
func (w *watch) of(place string) *placeWatch {
	if w.places == nil {
		w.places = map[string]*placeWatch{}
	}
	if w.places[place] == nil {
		w.places[place] = &placeWatch{}
	}
	return w.places[place]
}

// A trust says how far what is found in a place can be believed.
type trust int

const (
	away      trust = iota
	filling         // it is replaced, and a scan has found that it may still be filling
	replaced        // it is another directory than before a restart or a long absence
	unwatched       // it may have changed while nobody looked
	watched
)

// A standing is how a place is now.
type standing struct {
	trust
	now  Place
	loss *LossError // why it is away
}

// standingOf looks at a place without a walk, and keeps in mind whether it is there.
func (t *tree) standingOf(holder *edition.Holder, r records, place string) standing {
	h := t.host
	now, err := t.examinePlace(holder.Edition(), r, place)
	if err != nil {
		loss := lossBy(place, err)
		h.noteAway(loss)
		return standing{trust: away, loss: loss}
	}
	h.watch.Lock()
	seen, was := h.watch.of(place), r.places[place]
	back := seen.cause != "" && seen.cause != Unfilled
	if back {
		seen.cause, seen.awayFrom = "", time.Time{}
	}
	s := standing{trust: unwatched, now: now}
	switch {
	case r.chosen || h.OneFile || seen.watched && !was.Away:
		s.trust = watched
	case seen.cause == Unfilled && !now.isSurely(was):
		s.trust = filling
	case was != Place{} && !now.isSurely(was) && (was.Away || was.Born != 0 || now.Born != 0):
		s.trust = replaced
	}
	h.watch.Unlock()
	if back {
		h.site().Change(func(*edition.Holder) {})
	}
	return s
}

// examinePlace fails if a place is away.
func (t *tree) examinePlace(e edition.Edition, r records, place string) (Place, error) {
	if t.shunned.cover(place) {
		return Place{}, errStalled
	}
	directory, err := t.open(filepath.Join(t.start, filepath.FromSlash(place)))
	if _, private := errors.AsType[LeftOutError](err); private && place == "." {
		return Place{}, nil
	} else if err != nil {
		return Place{}, err
	}
	defer directory.Close()
	if t.host.OneFile {
		return Place{}, nil
	} else if !directory.isDir() {
		return Place{}, fs.ErrNotExist
	}
	was, known := r.places[place]
	now, err := t.placeAt(directory)
	if err != nil || r.chosen || now.isSurely(was) {
		return now, err
	}
	hadFiles, hasLeft := false, known && was.On != now.On && inside(was.On, now.On) && inside(filepath.Join(t.top, place), was.On)
	for p, entries := range e.Under(t.host.pathOf(prefixOf(place))) {
		if !entries.Kept().IsFile() || entryOf(p.Name, entries.Kept()).IsWithheldFront() {
			continue
		}
		hadFiles = true
		if !hasLeft {
			break
		}
		// It lies beneath its former mount point, to which the member may have moved all its files.
		if _, err := t.Lstat(filepath.FromSlash(p.Name)); err != nil {
			return now, &LossError{place, Unmounted}
		}
		t.errand.progress()
	}
	if hadFiles && t.isEmpty(directory) {
		return now, &LossError{place, Emptied}
	}
	return now, nil
}

// placeAt describes an open directory.
func (t *tree) placeAt(directory *item) (Place, error) {
	own, err := disk.FootingOf(directory.File)
	p := Place{Footing: own, On: filepath.Join(t.top, directory.place)}
	if err == nil && !own.Mount {
		p.On, err = disk.MountPointOf(filepath.Dir(p.On))
	}
	return p, err
}

// isEmpty reports whether a directory has nothing that could be published but further empty ones.
func (t *tree) isEmpty(directory *item) bool {
	for {
		entries, err := directory.ReadDir(16)
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		for _, e := range entries {
			if leftOut(e.Name()) {
				continue
			}
			if !e.IsDir() {
				return false
			}
			inner, err := t.open(filepath.Join(directory.place, e.Name()))
			if err != nil {
				return false
			}
			empty := t.isEmpty(inner)
			inner.Close()
			if !empty {
				return false
			}
		}
	}
}

// noteAway says that a place is not there just now.
func (h *Handler) noteAway(loss *LossError) {
	h.watch.Lock()
	seen := h.watch.of(loss.Place)
	news := seen.cause != loss.Cause
	seen.cause, seen.grewAt = loss.Cause, (time.Time{})
	if seen.awayFrom.IsZero() {
		seen.awayFrom = time.Now()
	}
	long := time.Since(seen.awayFrom) >= briefAbsence && errors.Is(loss, fs.ErrNotExist)
	if long || loss.Cause != Missing && loss.Cause != Emptied { // those two are also how a site is built anew
		seen.watched = false
	}
	h.watch.Unlock()
	was, known := h.recorded(h.site().Holder()).places[loss.Place]
	if !news && (!long || !known || was.Away) {
		return
	}
	h.site().Change(func(holder *edition.Holder) {
		r := h.recorded(holder)
		if was, known := r.places[loss.Place]; known && long {
			was.Away = true
			r.places[loss.Place] = was
			RememberPlaces(holder, h.Folder, h.Path, r.places)
		}
	})
}

// ExpectRestore says that the site's files are about to be copied back, so that a new directory is no rebuild however soon it has come.
func (h *Handler) ExpectRestore() {
	h.watch.Lock()
	defer h.watch.Unlock()
	for _, seen := range h.watch.places {
		seen.watched = false
	}
}

// isFilling is told how much a replaced place has of the site's files, by a scan that began at some time.
func (h *Handler) isFilling(place string, filled int64, began time.Time) bool {
	h.watch.Lock()
	defer h.watch.Unlock()
	seen := h.watch.of(place)
	if seen.grewAt.IsZero() || filled > seen.filled {
		seen.cause, seen.filled, seen.grewAt = Unfilled, filled, time.Now()
	}
	return began.Sub(seen.grewAt) < briefAbsence
}
