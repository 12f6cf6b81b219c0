package mirror

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// A history answers only for the changes that its coverage names. Whatever lies between that and the goal is
// accounted for from the edition, as a version that was missed or as unseen. See journal/history.md.

const (
	// mostUnwritten is how many lines may wait for a disk before the coverage stops advancing.
	mostUnwritten = 100_000
	// mostLapses bounds those that a first holder can make a copy note in one run.
	mostLapses = 1000
	// clockSlack is by how many milliseconds the time of a change may miss the span in which a follower has seen it happen.
	clockSlack = 60_000
	// someDeleted stands for a name that may have been erased on order.
	someDeleted = "(a deleted file)"
	// anyFile stands for all that may have changed in a lapse.
	anyFile = "(any file)"
	// ClocksAgree is how far apart two holders' clocks may seem, although both are right.
	ClocksAgree = GreatestOffset + 2*time.Second
)

// A coverage says up to which changes the history has a line for every version that has ended.
type coverage struct {
	Seen   []Moment `json:"seen,omitempty"` // the last of each run, without its time
	Latest int64    `json:"latest"`         // the time of the last that changed this folder
	// Lacked is the time of the earliest version that the copy was still to get, if there was one. Only the edition of that moment has those.
	Lacked int64 `json:"lacked,omitempty"`

	guessed bool // from the lines of a history that stored none
}

func coverageOf(seen edition.Vector, latest int64) coverage {
	cov := coverage{Latest: latest}
	for _, stamp := range seen {
		cov.Seen = append(cov.Seen, Moment{Stamp: stamp})
	}
	return cov
}

func (cov coverage) vector() edition.Vector {
	var stamps []edition.Stamp
	for _, last := range cov.Seen {
		stamps = append(stamps, last.Stamp)
	}
	return edition.Vector{}.With(stamps...)
}

// An account is what lies between a history's coverage and a goal.
type account struct {
	*Copy
	covered coverage
	timed   stretch
	lines   []Version
}

// A stretch has the changes that one vector covers, and another does not.
type stretch struct{ after, upTo edition.Vector }

func (s stretch) has(change edition.Stamp) bool {
	return s.upTo.Covers(change) && !s.after.Covers(change)
}

// NoteTimed says that the changes between two vectors bear the times of a clock that agrees with this machine's.
// Any other may have been made as late as the copy has heard of it.
func (c *Copy) NoteTimed(after, upTo edition.Vector) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	c.history.timed = stretch{after, upTo}
}

// accountFor returns the lines that the history lacks up to a goal, and the coverage that they give it.
func (c *Copy) accountFor(next followed) account {
	c.lock()
	last := c.noted
	c.history.mu.Lock()
	a := account{Copy: c, covered: c.history.covered, timed: c.history.timed}
	c.history.mu.Unlock()
	c.mu.Unlock()
	if len(last.known) == 0 {
		last = next
	}
	seen := a.covered.vector()
	if len(seen) == 0 { // the history begins here
		seen = last.edition.Vector()
		a.covered = coverageOf(seen, a.covered.Latest)
		for _, name := range last.changedSince(nil) {
			a.covered.Latest = max(a.covered.Latest, last.at(name).since.Time)
		}
	}
	latest := a.addGap(seen, last)
	if a.covered.guessed {
		a.addTraceless(last)
	}
	floor := latest + 1
	if a.covered.Lacked != 0 && !last.edition.Covers(seen...) {
		floor = min(floor, a.covered.Lacked)
	}
	latest = max(latest, a.addChanges(last, next, floor))
	if len(next.changedSince(seen)) > 0 {
		a.covered = coverageOf(seen.With(next.edition.Vector()...), latest)
	}
	return a
}

// addGap deals with changes that an edition had when the copy first followed it, as after a start, but that the history does not cover.
// It returns the time of the latest.
func (a *account) addGap(seen edition.Vector, last followed) (latest int64) {
	latest = a.covered.Latest
	changed := last.changedSince(seen)
	if len(changed) == 0 {
		return latest
	}
	holes := firstHoles(seen, last.edition)
	for _, name := range changed {
		now, had := last.at(name), a.record.get(name)
		latest = max(latest, now.since.Time)
		if a.covered.guessed && now.gone && had.Name == "" { // see addTraceless
			continue
		}
		if a.covered.Lacked != 0 {
			a.addUnseen(name, max(a.covered.Lacked, had.since.Time+1), now.since)
		} else if from, found := holes.before(now.since.Stamp); found {
			a.addUnseen(name, max(from, a.covered.Latest+1, had.since.Time+1), now.since)
		}
	}
	return latest
}

// addTraceless deals with the deleted files of which a history without a coverage has no line. It has missed them, or erased them on order.
func (a *account) addTraceless(last followed) {
	a.covered.guessed = false
	traced := map[string]bool{}
	for v := range a.allEnded() {
		traced[v.Name] = true
	}
	var until Moment
	for _, name := range last.changedSince(nil) {
		if now := last.at(name); now.gone && !now.IsFolder() && !traced[name] && a.record.get(name).Name == "" && now.since.Time > until.Time {
			until = now.since
		}
	}
	a.history.mu.Lock()
	began := a.history.orders.Began
	a.history.mu.Unlock()
	a.addUnseen(someDeleted, began, until)
}

// addChanges deals with what has changed between two goals, none of it before floor. It returns the time of the latest change.
func (a *account) addChanges(last, next followed, floor int64) (latest int64) {
	changed := next.changedSince(last.edition.Vector())
	if len(changed) == 0 {
		return 0
	}
	holes := firstHoles(last.edition.Vector(), next.edition)
	heard := max(a.covered.Latest, floor-1)
	for _, name := range changed {
		was, now := last.at(name), next.at(name)
		latest = max(latest, now.since.Time)
		if was.IsFolder() || now.since.Time == 0 {
			continue
		}
		a.addMissed(was, now)
		if given, own := now.since.Time, time.Now().UnixMilli(); given > own+clockSlack || given < min(own, max(heard, last.current))-clockSlack {
			a.addUnseen(name, min(given, own-clockSlack), Moment{Time: max(given, own+clockSlack, heard+clockSlack)})
		} else if near := ClocksAgree.Milliseconds(); max(own-given, given-own) > near && !a.timed.has(now.since.Stamp) {
			a.addUnseen(name, min(given, own-near), Moment{Time: max(given, own+near)})
		}
		if from, found := holes.before(now.since.Stamp); found {
			a.addUnseen(name, max(from, floor, was.since.Time+1), now.since)
		}
	}
	return latest
}

// addMissed notes a state of a path that has ended before the copy had it.
func (a *account) addMissed(was, now want) {
	had := a.record.get(was.Name)
	switch {
	case was.leave || had.Entry == was.Entry || max(had.since.Time, a.history.last(was.Name).Until.Time-1) >= was.since.Time: // the copy has had that, or is past it
	case was.gone && had.Name != "":
		a.addUnseen(was.Name, was.since.Time, now.since)
	case was.gone:
	case !was.Pending() || now.gone || was.Size != now.Size:
		a.lines = append(a.lines, Version{Entry: was.Entry, From: was.since, Until: now.since, End: Replaced})
	case now.since.Time-was.since.Time > clockSlack: // its hash took so long that it may have changed again
		a.addUnseen(was.Name, was.since.Time, now.since)
	}
}

func (a *account) addUnseen(name string, from int64, until Moment) {
	if v := (Version{Entry: filelist.Entry{Name: name}, From: Moment{Time: from}, Until: until, End: Unseen}); from < until.Time && !v.IsFolder() {
		a.lines = append(a.lines, v)
	}
}

// holes are changes that an edition no longer has, each with the earliest time that it can have had.
// A later change has replaced it, and nothing says of which path.
type holes []Moment

// firstHoles returns the first of each run since a vector.
func firstHoles(since edition.Vector, e edition.Edition) (found holes) {
	times := map[edition.Stamp]int64{}
	for _, change := range e.Since(since).Changes {
		for _, entry := range change.Entries {
			times[entry.Stamp] = entry.At
		}
	}
	for _, last := range e.Vector() {
		hole := Moment{Stamp: edition.Stamp{Run: last.Run, Count: 1}}
		if at := slices.IndexFunc(since, func(s edition.Stamp) bool { return s.Run == last.Run }); at >= 0 {
			hole.Stamp.Count = since[at].Count + 1
		}
		for at, has := times[hole.Stamp]; has; at, has = times[hole.Stamp] {
			hole.Stamp.Count, hole.Time = hole.Stamp.Count+1, at
		}
		if hole.Stamp.Count <= last.Count {
			found = append(found, hole)
		}
	}
	slices.SortFunc(found, func(a, b Moment) int { return cmp.Compare(a.Time, b.Time) })
	return found
}

// before returns the time of the earliest hole that a change may have made. Nothing says in which order two runs came.
func (h holes) before(change edition.Stamp) (from int64, found bool) {
	for _, hole := range h {
		if hole.Stamp.Run != change.Run || hole.Stamp.Count < change.Count {
			return hole.Time, true
		}
	}
	return 0, false
}

// NoteCurrent says that the first holder has had no change beyond a vector at some time, by this machine's clock.
func (c *Copy) NoteCurrent(seen edition.Vector, at time.Time) {
	c.lock()
	defer c.mu.Unlock()
	if c.noted.known.Covers(seen...) {
		c.noted.current = at.UnixMilli()
	}
}

// cover brings the history up to the pass's goal, so that no restore passes over a version in silence.
func (p *pass) cover() {
	next, follows := p.aimed.(followed)
	h := &p.history
	if !follows || h.waiting() >= mostUnwritten {
		return
	}
	a := p.accountFor(next)
	p.lock()
	defer p.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unwritten, h.covered, h.latest = append(h.unwritten, a.lines...), a.covered, max(h.latest, a.covered.Latest)
	if len(a.lines) > 0 {
		p.record.hold()
	}
	if next.edition.Covers(p.noted.edition.Vector()...) {
		next.current = p.noted.current
		p.noted = next
	}
}

// storeCoverage follows a flush, which has made the lines and the record durable.
func (p *pass) storeCoverage() error {
	aimed, follows := p.aimed.(followed)
	if !follows {
		return nil
	}
	var lacked int64
	lacks := func(since int64) { lacked = min(cmp.Or(lacked, max(since, 1)), max(since, 1)) }
	p.lock()
	if len(p.backlog.files) > 0 {
		lacks(0)
	}
	names := slices.Collect(maps.Keys(p.lacks))
	p.mu.Unlock()
	for _, name := range names {
		if w := aimed.at(name); !w.IsFolder() && !w.leave && p.record.get(name).Entry != w.Entry && (w.live() || p.record.get(name).Name != "") {
			lacks(w.since.Time)
		}
	}
	return p.changeOrders(func(o *orders) bool {
		now := p.history.covered
		if aimed.edition.Covers(now.vector()...) {
			now.Lacked = lacked
		}
		changed := now.Lacked != o.Covered.Lacked || !slices.Equal(now.Seen, o.Covered.Seen)
		o.Covered = now
		return p.history.addLapses(o, changed) || changed
	})
}
