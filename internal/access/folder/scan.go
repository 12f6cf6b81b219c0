package folder

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// Only a scan stamps, and scans come one after another, so no older sight of a file can follow a newer one.

// ErrUnfinished says that the edition lacks something that a scan has seen, since a file is still being hashed or a place is filling.
var ErrUnfinished = errors.New("the folder is still being read")

var errNotFirst = errors.New("this is not the site's first router")

// A scan is one look at the folder.
type scan struct {
	// These are asked of it.
	whole   bool // and not only where there are hints
	hashes  bool // of all files, and not only of those that cannot be judged without
	confirm bool

	outcome
	took time.Duration
}

// An outcome says what the edition may lack after a scan.
type outcome struct {
	err     error
	changed bool
	pending map[string]int64 // the sizes of the files whose present content has no hash yet
	lagging bool             // a restless file's snapshot is older than the scan, or a file could not be judged yet
	filling bool
	away    bool
	faulty  bool // something that the edition has never had could not be read
}

// leavesOut reports whether the edition alone would give a list that passes over something.
func (o outcome) leavesOut(h *Handler) bool {
	for name := range o.pending {
		if o.passesOver(name, h.site().Holder().Edition().At(h.pathOf(name))) {
			return true
		}
	}
	return o.err != nil || o.faulty || o.filling
}

// passesOver reports whether the scan has found a file without a hash at a name whose entries say something else.
func (o outcome) passesOver(name string, entries edition.Entries) bool {
	_, pending := o.pending[name]
	content, sure := entries.Sure()
	return pending && sure && content.Kind != edition.Unhashed
}

// Incomplete reports whether the last Scan has seen a change of which the edition shows nothing yet.
func (h *Handler) Incomplete() bool { return h.incomplete.Load() }

func (h *Handler) nextScan(ask func(*scan)) *round[scan] {
	return h.joinScan(func(s *scan) {
		s.whole = true
		ask(s)
	})
}

func (h *Handler) joinScan(ask func(*scan)) *round[scan] {
	return h.scans.join(h.Stop, ask, func(s *scan) time.Duration {
		began := time.Now()
		s.outcome = h.scan(*s)
		s.took = time.Since(began)
		if s.whole && s.hashes {
			h.incomplete.Store(s.leavesOut(h))
		}
		if s.hashes && s.err == nil {
			h.rehashSlowly()
		}
		if s.filling && h.watchers.Load() == 0 && !h.scanDue.Swap(true) { // nobody else may look until it has stopped
			time.AfterFunc(leastScanRest, func() {
				h.scanDue.Store(false)
				h.nextScan(func(*scan) {})
			})
		}
		return 0
	})
}

func withHashes(s *scan) { s.hashes = true }

func (h *Handler) awaitScan(ctx context.Context, ask func(*scan)) outcome {
	next := h.nextScan(ask)
	if !next.await(ctx) {
		return outcome{err: ctx.Err()}
	}
	return next.value.outcome
}

// Scan brings into the edition all that has changed in the folder before the call, or fails. What is away is left as it was.
func (h *Handler) Scan(ctx context.Context) error {
	o := h.awaitScan(ctx, withHashes)
	for name := range o.pending {
		o.lagging = o.lagging || h.misreadAt(name).err == nil
	}
	if o.err == nil && (o.lagging || o.filling) {
		return ErrUnfinished
	}
	return o.err
}

// Glance is Scan, but starts no hashing that it can do without.
func (h *Handler) Glance(ctx context.Context) error { return h.awaitScan(ctx, func(*scan) {}).err }

// Confirm takes the folder as it is now for what its member wants. It reports whether that has settled anything.
// It also has every file read again, since an edit may have left no trace. In a large folder that goes on afterwards.
func (h *Handler) Confirm(ctx context.Context) (changed bool, _ error) {
	briefly, cancel := context.WithTimeout(ctx, h.patience())
	defer cancel()
	h.verify("").await(briefly)
	before := h.awaitScan(ctx, withHashes) // so that a plain edit does not count
	if before.err != nil {
		return false, before.err
	}
	for _, loss := range h.Away() {
		if !loss.Confirmable() {
			return false, loss
		}
	}
	o := h.awaitScan(ctx, func(s *scan) { s.hashes, s.confirm = true, true })
	return o.err == nil && (o.changed || before.away || before.filling), o.err
}

// A sight is all that a scan learns from the disk.
type sight struct {
	*findings
	began     time.Time
	walkTime  time.Duration
	holder    *edition.Holder
	records   records
	standings map[string]standing
	missing   []string
	lagging   bool
}

func (h *Handler) scan(asked scan) outcome {
	if h.Copy != nil || !h.site().Holder().First() {
		h.keepPace()
		return outcome{err: errNotFirst}
	}
	look := func(t *tree) (*sight, error) { return t.look(asked) }
	s, err := goThrough(h, look)
	if loss, is := errors.AsType[*LossError](err); is && loss.Cause == Stalled && loss.Place != "." {
		h.hints.add(".")
		s, err = goThrough(h, look) // which goes around that place
	}
	if err != nil {
		h.hints.add(".")
	}
	if errors.Is(err, errStopped) || err != nil && asked.confirm {
		return outcome{err: err}
	} else if err != nil {
		h.noteAway(lossBy(".", err))
		h.withdraw(nil)
		return outcome{away: true, lagging: !h.screenOthers()}
	}
	o := h.judgeSight(s, asked.confirm)
	if asked.confirm {
		clear(h.undos)
	}
	h.reviewUndos()
	h.withdraw(s)
	h.hints.add(h.unsettled(s)...)
	for name, f := range s.found {
		h.hints.noteLinks(name, f.Stamp)
	}
	if s.scope["."] && !s.records.chosen && s.standings["."].trust == watched {
		h.notePace(s.walkTime)
	}
	o.lagging = !h.screenOthers() || o.lagging
	return o
}

// look fails if the top is away.
func (t *tree) look(asked scan) (*sight, error) {
	h := t.host
	s := &sight{findings: newFindings(), began: time.Now(), holder: h.site().Holder(), standings: map[string]standing{}}
	s.records, t.shunned = h.recorded(s.holder), h.stalls()
	if asked.confirm {
		s.records = records{chosen: true}
	}
	for _, place := range slices.Compact(append([]string{"."}, sortedKeys(s.records.places)...)) {
		s.standings[place] = t.standingOf(s.holder, s.records, place)
	}
	if top := s.standings["."]; top.trust == away {
		return nil, top.loss
	}
	whole := asked.whole || s.records.chosen
	for place, now := range s.standings {
		whole = whole || now.trust != away && (now.trust != watched || now.now.Footing != s.records.places[place].Footing)
	}
	s.scope, s.unchanged = h.hints.take(t.top, whole), &unchanged{s, map[string][][]string{}, map[string]int{}}
	// A walk is no snapshot: it can miss both names of a file that is moved meanwhile. The next one then finds it.
	for again := true; ; again = false {
		if err := s.walk(t); err != nil {
			return nil, err
		}
		if s.unveilsOrVeils(h.Folder) {
			asked.whole = true
			return t.look(asked)
		}
		if asked.confirm {
			maps.DeleteFunc(s.unread, func(_ string, err error) bool { return errors.Is(err, fs.ErrPermission) })
		}
		s.missing = s.findings.missing(s.holder, h.Folder)
		s.walkTime = cmp.Or(s.walkTime, time.Since(s.began))
		if !again || !slices.ContainsFunc(s.missing, func(name string) bool { return s.trustAt(name) != away }) {
			break
		} else if !s.scope["."] {
			t.errand.sleep(hintCalm / 10)
			for name, hinted := range h.hints.take(t.top, false) {
				s.scope[name] = s.scope[name] || hinted
			}
		}
	}
	h.addSums(t, s, asked.hashes)
	t.flush(s)
	for place, before := range s.standings { // a disk may have come or gone during the walk
		if after := t.standingOf(s.holder, s.records, place); after.trust == away || after.now != before.now {
			s.standings[place], s.lagging = standing{trust: away}, s.lagging || after.trust != away
			if before.trust != away {
				h.hints.add(place)
			}
		}
	}
	s.addMounts()
	return s, nil
}

func (s *sight) trustAt(name string) trust {
	return s.standings[s.records.placeOf(s.placeOf(name))].trust
}

// addMounts makes places of the disks that are new, and forgets those that are now mounted elsewhere in the folder.
func (s *sight) addMounts() {
	places := maps.Clone(s.records.places)
	if places == nil {
		places = map[string]Place{}
	}
	for _, place := range sortedKeys(s.mounts) {
		if _, known := s.standings[place]; known {
			continue
		}
		now, around := s.mounts[place], s.standings[s.records.placeOf(place)].trust
		if around == away {
			continue
		}
		if !s.records.chosen {
			around = min(around, unwatched)
		}
		for former, was := range s.records.places {
			if former != "." && s.standings[former].trust == away && now.isSurely(was) {
				delete(places, former)
				delete(s.standings, former)
			}
		}
		places[place], s.standings[place] = Place{}, standing{trust: around, now: now}
	}
	s.records.places = places
}

// addSums waits only so long for hashes. The rest are worked out in the background, for a later scan.
func (h *Handler) addSums(t *tree, s *sight, all bool) {
	ctx, cancel := context.WithTimeout(context.Background(), h.patience())
	defer cancel()
	var names []string
	for name, f := range s.found {
		if f.Stamp.Type != fs.ModeDir && (!f.hashed() || f.Again != 0 || h.snapshots.isRestless(f.place)) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(s.found[a].Stamp.Size, s.found[b].Stamp.Size) })
	jobs, restless := map[string]*hashJob{}, map[string]bool{}
	for _, name := range names {
		f, trust := s.found[name], s.trustAt(name)
		place := filepath.FromSlash(f.place)
		switch restless[name] = h.snapshots.follow(f.place, f.Stamp); {
		case trust == away, !all && trust >= unwatched && s.holder.Matched(h.pathOf(name)) && !h.mayBeRestored(s.holder.Edition(), name, f):
		case f.hashed() && !restless[name]:
			f.facts = h.hashAgainIfDue(ctx, t, place, f.facts)
		case restless[name] || f.Stamp.Size > large || ctx.Err() != nil:
			jobs[name] = h.hashLater(place)
		default:
			if known, err := h.hashAt(t, place); err == nil { // if it has changed, the next scan says how
				f.facts = known
			}
		}
	}
	unhashed := map[string]facts{}
	for name, job := range jobs {
		f := s.found[name]
		if known := job.await(ctx, t.errand); restless[name] {
			kept, takenAt := h.snapshots.latest(f.place)
			s.lagging = s.lagging || kept.Stamp != f.Stamp && takenAt.Before(s.began)
			f.Sum = kept.Sum
			if kept.hashed() {
				f.facts = kept
			}
		} else if known.hashed() {
			f.facts = known
		} else {
			unhashed[f.place] = f.facts
		}
	}
	if h.watchers.Load() > 0 {
		h.snapshots.afterScan(unhashed, func(place string) bool { return s.found[place] != nil })
	}
}
