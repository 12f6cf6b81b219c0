package folder

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/core/edition"
)

// scanWait is how long a request waits for the scan without which its path cannot be judged.
const scanWait = 5 * time.Second

var (
	errUnsure = errors.New("the path is in doubt")
	errAway   = errors.New("the path's place is away")
	errLacks  = errors.New("this router lacks that content")
)

// A view is the edition as one request finds it. On the first holder it also has what a scan would make of the
// request's own paths. It stamps nothing for others, since a file that has left one name may be found under another.
type view struct {
	*Handler
	ctx     context.Context
	errand  *errand
	peer    bool // the request is another holder's
	holder  edition.Holder
	stamped edition.Edition // the site's, without what the request has noted
	// unchecked says that a reader wants the latest list, and a follower has yet to hear which that is.
	unchecked bool

	// These are the first holder's.
	tree      *tree // nil if the top is away
	records   records
	standings map[string]standing
	noted     []edition.Found
	waited    bool
	replaced  int
}

func (h *Handler) newView(ctx context.Context, e *errand, peer bool) (_ *view, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	v := &view{Handler: h, ctx: ctx, errand: e, peer: peer}
	v.refresh()
	var stalled losses
	if h.site().Followed() { // or else nobody could answer in the disk's place, and it may be back at any moment
		stalled = h.stalls()
	}
	if h.Copy != nil || !v.holder.First() || stalled.cover(".") {
		return v, cancel
	}
	t, err := h.openTreeFor(e)
	if err != nil {
		h.noteAway(lossBy(".", err))
		return v, cancel
	}
	t.shunned, t.disks, v.tree = stalled, v.records, t
	return v, func() { cancel(); t.Close() }
}

func (v *view) refresh() {
	if v.peer {
		v.holder = *v.site().Holder()
	} else {
		v.holder = *v.site().Offered()
	}
	v.stamped = v.holder.Edition()
	v.records, v.standings = v.recorded(&v.holder), map[string]standing{}
}

// trustAt says how far the disk can be believed at a path without links.
func (v *view) trustAt(place string) trust {
	if v.tree == nil || v.tree.shunned.cover(path.Clean(place)) {
		return away
	}
	on := v.records.placeOf(place)
	s, known := v.standings[on]
	if !known {
		s = v.tree.standingOf(&v.holder, v.records, on)
		v.standings[on] = s
		if s.trust == watched && s.now.Footing != v.records.places[on].Footing {
			v.hint()
		}
	}
	return s.trust
}

// hint has a folder that nobody watches scanned, so that what has happened now is not judged after a restart.
func (v *view) hint() {
	if v.watchers.Load() == 0 && v.Site != nil {
		v.nextScan(func(*scan) {})
	}
}

// A sighting is what the disk has for a name, at a path without links.
type sighting struct {
	edition.Found
	place string
}

// note takes into the view what can be believed.
func (v *view) note(sightings ...sighting) {
	var found []edition.Found
	for _, s := range sightings {
		if !v.isNews(&v.holder, s.Found) {
			continue
		}
		v.hints.add(s.Name)
		trust, entries := v.trustAt(s.place), v.holder.Edition().At(v.pathOf(s.Name))
		// In a place that is filling, a new content may be half of a file that a follower has whole.
		isNew := len(entries) == 0 || !entries.LeftBehind(s.Content) && (trust == unwatched || !v.site().Followed())
		_, sure := entries.Sure()
		if _, may := v.mayBeTruncated(v.holder.Edition(), s.Found); may && trust == watched && !sure {
			continue
		} else if may {
			isNew = false
		}
		s.Restored = s.Restored && sure && !v.records.chosen
		if ((trust == unwatched || trust == replaced) && !isNew || trust == watched && s.Restored) && !v.waited {
			v.waited = true
			v.nextScan(func(*scan) {}).awaitFor(v.ctx, v.errand, scanWait)
			v.refresh()
			v.apply(v.noted)
			v.note(sightings...)
			return
		}
		if trust == watched || trust != away && isNew {
			found = append(found, s.Found)
		}
	}
	if slices.ContainsFunc(found, v.mayBeDoubted) {
		v.hint()
	}
	v.noted = append(v.noted, found...)
	v.apply(found)
}

// mayBeDoubted reports whether a change could pass for an accident after a restart. A new name may be all that a request sees of a move.
func (v *view) mayBeDoubted(f edition.Found) bool {
	entries := v.holder.Edition().At(v.pathOf(f.Name))
	return v.holder.Matched(v.pathOf(f.Name)) && (entries.LeftBehind(f.Content) || entries.Is(edition.Content{}) && len(v.records.places) > 0)
}

func (v *view) apply(found []edition.Found) {
	if len(found) > 0 && v.holder.First() {
		v.holder.Scan(edition.Scan{Folder: v.Folder, Found: found})
	}
}

// gone returns sightings of nothing for all that the edition has in a directory, which would lie at a place.
func (v *view) gone(name, place string) (none []sighting) {
	for p, entries := range v.holder.Edition().Under(v.pathOf(name + "/")) {
		if !entries.Is(edition.Content{}) {
			none = append(none, sighting{edition.Found{Name: p.Name}, path.Join(place, p.Name[len(name):])})
		}
	}
	return none
}

// A target is what a request's path leads to.
type target struct {
	name    string // as the edition spells it, without a final slash; the top's is empty
	content edition.Content
	own     *version // the first holder's file, if it has that content
	item    *item    // whatever the first holder has there
	// borrowed says that the content is what another follower shows, and so is published.
	borrowed bool
}

func (t target) close() {
	if t.item != nil {
		t.item.Close()
	}
}

// resolve fails unless there surely is a file or a directory at a clean path. It waits only so long for a large file's hash.
func (v *view) resolve(name string, patience time.Duration) (target, error) {
	if v.OneFile {
		own := filepath.Base(v.Path)
		if name != "" && !sameName(name, own) {
			return target{}, fs.ErrNotExist
		}
		name = own
	} else if name != "" && (!edition.ValidName(name) || slices.ContainsFunc(strings.Split(name, "/"), leftOut)) {
		return target{}, fs.ErrNotExist
	}
	t, unknown := target{name: v.spelled(name)}, error(nil)
	if v.Copy == nil {
		unknown = v.rescan(&t, patience)
	} else if !v.peer {
		v.awaitJudged(t.name)
	}
	directory := v.pathOf(prefixOf(cmp.Or(t.name, ".")))
	content, sure := v.holder.Answer(v.pathOf(t.name))
	if t.name == "" || v.holder.Edition().HasDirectory(directory) {
		content, sure = aDirectory, true
	}
	t.content = content
	if t.own != nil && contentOf(t.own.size, t.own.sum) != content {
		t.own = nil
	}
	var err error
	if v.Copy != nil && !v.peer && sure && content != aDirectory {
		err = v.awaitVersion(&t)
		content = t.content
	}
	switch {
	case err != nil:
	case !sure:
		err = errUnsure
	case content.Kind == edition.Absent && unknown != nil && !errors.Is(unknown, fs.ErrPermission):
		err = unknown
	case content.Kind == edition.Absent, entryOf(t.name, content).IsWithheldFront():
		err = fs.ErrNotExist
	case content == aDirectory && unknown != nil && !v.site().Followed(): // the edition may be long out of date
		err = errAway
	}
	if !content.IsFile() && !t.borrowed && (err == nil || errors.Is(err, fs.ErrNotExist)) { // a file waits when it is opened
		err = cmp.Or(v.awaitPublished(t.name, t.name+"/"), err)
	}
	if err != nil {
		t.close()
		return target{}, err
	}
	return t, nil
}

// awaitJudged gives the first holder time to choose between rivals that a follower has just merged.
// It asks nothing of that holder, since a reader must not time whether it is off.
func (v *view) awaitJudged(name string) {
	for due := time.Now().Add(scanWait); v.stamped.At(v.pathOf(name)).Contested() && v.ctx.Err() == nil && time.Now().Before(due); v.refresh() {
		v.errand.sleep(hintCalm)
	}
}

// spelled returns the edition's name for a path, which may have its accents written the other way.
func (v *view) spelled(name string) string {
	if isASCII(name) {
		return name
	}
	e, spelled := v.holder.Edition(), ""
	for step := range strings.SplitSeq(name, "/") {
		forms := []string{step, norm.NFC.String(step), norm.NFD.String(step)}
		at := slices.IndexFunc(forms, func(form string) bool { return v.hasAnyAt(e, path.Join(spelled, form)) })
		spelled = path.Join(spelled, forms[max(at, 0)])
	}
	return spelled
}

// rescan notes what the first holder has at a target's name. It fails if the disk cannot tell.
func (v *view) rescan(t *target, patience time.Duration) error {
	if v.trustAt(t.name) == away {
		return errAway
	}
	file, listed, err := v.tree.find(t.name)
	if err == nil && file.isDir() && v.tree.isVeiled(file.place) {
		file.Close()
		err = ErrHeldBack
	}
	place := t.name
	if err == nil {
		t.item, t.name, place = file, listed, slashed(file.place)
	} else if !isFault(err) && !v.OneFile {
		place = cmp.Or(slashed(v.tree.leadsTo(t.name)), place)
	}
	if _, lost := errors.AsType[*LossError](err); lost || v.trustAt(place) == away {
		return errAway
	}
	if err == nil && file.isDir() {
		if t.name != "" {
			v.note(sighting{edition.Found{Name: t.name}, place}, sighting{edition.Found{Name: t.name + "/", Content: aDirectory}, place})
		}
		return nil
	}
	found := edition.Found{Name: t.name}
	if err == nil {
		if t.own, err = v.version(v.ctx, file, patience); err == nil {
			found = v.foundAs(v.holder.Edition(), t.name, contentOf(t.own.size, t.own.sum), file.stamp)
		} else {
			t.own = nil
		}
	}
	if isFault(err) {
		return err
	} else if t.name == "" {
		return errAway
	}
	v.note(append(v.gone(t.name, place), sighting{found, place})...)
	return nil
}

// children returns what a directory has, by whole names, and whether a front page hides them.
func (v *view) children(t target) (children []edition.Found, fronted bool, _ error) {
	directory := v.pathOf(prefixOf(cmp.Or(t.name, ".")))
	if t.item != nil && t.item.isDir() && v.trustAt(slashed(t.item.place)) != away {
		names, err := t.item.Readdirnames(-1)
		if err == nil {
			fronted, err = hasFrontPage(t.item, names), v.rescanNames(directory, t.item, names)
		}
		if err != nil {
			return nil, false, err
		}
	}
	for name, content := range v.holder.Edition().Children(directory) {
		children = append(children, edition.Found{Name: name, Content: content})
		fronted = fronted || content != aDirectory && IsFrontPage(path.Base(name))
	}
	return children, fronted, v.awaitChildren(directory, fronted)
}

func (v *view) rescanNames(directory edition.Path, open *item, names []string) error {
	var fault error // a page without the name would say that there is no such file
	f := newFindings()
	files := &directoryFiles{tree: v.tree, place: open.place}
	defer files.close()
	err := v.entries(files, open, names, func(e entry) {
		e.name = directory.Name + e.name
		if e.isDir() {
			e.name += "/"
		}
		f.add(v.tree, e)
		if mayPass(e.err) && !errors.Is(e.err, errChanged) && !v.hasAnyAt(v.holder.Edition(), strings.TrimSuffix(e.name, "/")) {
			fault = e.err
		}
	})
	var sightings []sighting
	for name, found := range f.found {
		sightings = append(sightings, sighting{v.asKnown(&v.holder, v.foundAs(v.holder.Edition(), name, found.content(), found.Stamp)), found.place})
	}
	for name, content := range v.holder.Edition().Children(directory) {
		bare := strings.TrimSuffix(name, "/")
		place := cmp.Or(f.links[bare], path.Join(slashed(open.place), path.Base(bare)))
		switch {
		case f.found[name] != nil, f.unread[bare] != nil:
		case content == aDirectory:
			sightings = append(sightings, v.gone(bare, place)...)
		default:
			sightings = append(sightings, sighting{edition.Found{Name: name}, place})
		}
	}
	if err = cmp.Or(err, fault); err == nil {
		v.note(sightings...)
	}
	return err
}
