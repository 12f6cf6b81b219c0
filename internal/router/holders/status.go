package holders

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// scanWait is how long a status waits for the scan that shows whether a follower is in step.
	scanWait     = 5 * time.Second
	longestCheck = 25 * time.Second
	// diskWait is how long a command waits for a disk.
	diskWait = 2 * time.Second
)

// unknownHolder stands for the name of a follower that joined after the first holder's disk was copied.
const unknownHolder = "(unknown)"

// A report is what the first holder's member should know of one of a follower's copies.
type report struct {
	Port home.Port `json:"port"`
	// Cramped says that the copy lacks changes which would fit if its bin gave way.
	Cramped bool `json:"cramped,omitempty"`
	// Erasures are yet to take effect. The first does so at ErasesAt.
	Erasures int       `json:"erasures,omitempty"`
	ErasesAt time.Time `json:"erases_at,omitzero"`
}

func (s *Site) reportOn(c *replica) report {
	r := report{Port: c.id.Port, Cramped: c.Cramped()}
	if waiting := s.keeper.Waiting(c.Folder); len(waiting) > 0 {
		r.Erasures, r.ErasesAt = len(waiting), waiting[0].Due
	}
	return r
}

// replicas returns a follower's copies, the main one first.
func (s *Site) replicas() []*replica {
	return slices.SortedFunc(maps.Values(*s.copies.Load()), func(a, b *replica) int { return cmp.Compare(a.Folder, b.Folder) })
}

// reports returns a follower's own, or those of a first holder's followers.
func (s *Site) reports() (reports []report) {
	for _, c := range s.replicas() {
		if r := c.reached.Load().report; r.Cramped || r.Erasures > 0 {
			reports = append(reports, r)
		}
	}
	if p := s.present(); p != nil && s.first() {
		for _, m := range p.met() {
			reports = append(reports, m.heard().Reports...)
		}
	}
	return reports
}

func (s *Site) nameFor(key home.Key) string {
	if b := s.block(); b != nil {
		if at := slices.IndexFunc(b.Holders, func(h home.Holder) bool { return h.Key == key }); at >= 0 {
			return b.Holders[at].Name
		}
	}
	return unknownHolder
}

// Loaded reports whether the site has read what it had stored. Until then, Holder and Change wait.
func (s *Site) Loaded() bool { return s.now.Load() != nil }

// checkWait is scanWait, and longer for a large folder: its scan may wait for another, and for the rest of the status.
func (s *Site) checkWait() time.Duration {
	wait := scanWait
	if v := s.now.Load(); v != nil {
		for _, pace := range folder.Paces(&v.Holder) {
			wait += 4 * pace
		}
	}
	return min(wait, longestCheck)
}

// Followers returns how each of a first holder's followers is doing.
func (s *Site) Followers(ctx context.Context) (followers []control.Holder) {
	b, p := s.block(), s.present()
	if b == nil || !s.first() {
		return nil
	}
	holders := slices.Clone(b.Holders)
	if !s.Loaded() || p == nil {
		p = &period{}
	}
	for _, m := range p.met() {
		if s.nameFor(m.key) == unknownHolder {
			holders = append(holders, home.Holder{Name: unknownHolder, Key: m.key})
		}
	}
	hasLinks := func(m *meeting) bool { return m.heard().Links.Digest == s.share(serial{}).Digest }
	hasAll := func(m *meeting) bool {
		theirs, v := m.heard(), s.view()
		latest := v.Edition().Latest()
		published := theirs.Published.Covers(latest...) && s.Published().Covers(latest...)
		return published && hasLinks(m) && !theirs.Lacking && theirs.Trust && theirs.Stored.Covers(v.vector()...) && slices.Equal(theirs.Scanned, v.Scanned)
	}
	// A member who is told that a change has arrived may switch this router off.
	ctx, cancel := context.WithTimeout(ctx, s.checkWait())
	defer cancel()
	nothingOld := func(h home.Holder) bool {
		v := s.now.Load()
		return v != nil && h.Joined() && !v.Behind() && p.reached(h.Key, v).Covers(v.Edition().Latest()...)
	}
	var finished, scanned bool
	if slices.ContainsFunc(p.met(), hasAll) || slices.ContainsFunc(holders, nothingOld) {
		finished, scanned = s.scanAll(ctx)
	}
	for _, h := range holders {
		f := control.Holder{Name: h.Name, Step: control.Behind, NothingOld: finished && nothingOld(h)}
		f.HoldsBack = h.Joined() && s.Loaded() && s.holdsBack(s.view(), h.Key)
		m := p.with(h.Key)
		switch {
		case !h.Joined():
			f.Step = control.Invited
		case m == nil && s.Loaded() && slices.Contains(s.view().Unmet, h.Key):
			f.Step = control.NotUpgraded
		case m == nil || !m.fresh():
			f.Step = control.Away
		case hasAll(m) && scanned:
			f.Step, f.InStep = control.InStep, true
		case hasAll(m) && ctx.Err() != nil:
			f.Step = control.Checking
		}
		if m != nil {
			f.HasLinks = hasLinks(m)
			for _, r := range m.heard().Reports {
				f.Bins = append(f.Bins, control.BinReport{Port: r.Port.Port, Cramped: r.Cramped, Erasures: r.Erasures, ErasesAt: r.ErasesAt})
			}
		}
		followers = append(followers, f)
	}
	return followers
}

// Progress returns how a follower is doing.
func (s *Site) Progress(ctx context.Context) control.Following {
	f := control.Following{Folder: string(s.Following.Folder), Step: control.Looking}
	if !s.Loaded() {
		f.Problem = "the router has yet to read what it has stored of the site"
		return f
	}
	f.Step = s.step(ctx)
	v, b := s.view(), s.block()
	f.Serving = b != nil && b.Standing == home.Held && s.standsIn(v)
	problem := v.untaken
	f.Copied = v.taken
	if p := s.present(); p != nil {
		f.Preparing = p.find(func(m *meeting) bool { return m.withFirst && m.told.Load() == nil }) != nil
	}
	for _, c := range s.replicas() {
		unsure := c.countUnsure(v.Edition())
		f.InDoubt, f.Pending = f.InDoubt+unsure.inDoubt, f.Pending+unsure.pending
		reached, copied := c.reached.Load(), c.Progress()
		f.Serving, f.Copied = f.Serving && v.hasScanned(c.id) && !s.mayBeAhead(c), f.Copied && reached.copied
		f.BytesLeft, f.Lacking = f.BytesLeft+copied.AllBytes-copied.Bytes, f.Lacking+reached.Lacking
		f.Preparing = f.Preparing || v.hasScanned(c.id) && !v.Foreign && !reached.Read && reached.Err == nil
		problem = cmp.Or(problem, reached.Err)
		if problem == nil && len(reached.Failed) > 0 && f.Step != control.Away {
			problem = reached.Failed
		}
	}
	switch {
	case f.Step == control.Away && v.Upgraded:
		f.OutOfDate, f.Problem = !v.Serving(), "it has met no other router since its upgrade, and they must be upgraded too"
	case s.Withholds() && v.Serving() && v.isOutvoted():
		f.OutOfDate, f.Problem = true, "neither the first router nor most of the mesh's steadiest routers are within reach, so it could not hear of a change, and the copy is not served"
	case s.Withholds():
		f.OutOfDate, f.Problem = true, "the site has changed since it was copied, or may have, so readers wait for a router with the later files"
	case f.Step == control.Away && v.Unpublished && v.outranAt != home.Key{}:
		f.Problem = `it has changes that another second router may lack, so those files wait until either other router is back, or you run "wick confirm" for this site`
	case problem != nil:
		f.Problem = problem.Error()
	case f.Step == control.Away && f.Lacking > 0:
		f.Problem = "it lacks the latest version of some files, and tells readers that those are not available"
	}
	if waiting := s.keeper.Waiting(""); len(waiting) > 0 {
		f.ErasesAt = waiting[0].Due
	}
	select {
	case read := <-s.reading.DoChan("", func() (any, error) { return s.keptAside(), nil }):
		kept, _ := read.Val.(control.Following)
		f.SetAside, f.Bins = slices.Clone(kept.SetAside), slices.Clone(kept.Bins)
	case <-time.After(diskWait):
		f.Problem = cmp.Or(f.Problem, fmt.Sprintf("the disk of the copy has not answered within %v", diskWait))
	}
	if f.Step == control.InStep && f.Problem != "" {
		f.Step = control.Behind
	}
	f.InStep = f.Step == control.InStep
	return f
}

// unsure counts the files of which one edition does not know the content.
type unsure struct {
	of               edition.Vector
	inDoubt, pending int
}

// countUnsure goes through each edition only once, since "wick holder join" keeps asking.
func (c *replica) countUnsure(e edition.Edition) *unsure {
	if last := c.unsure.Load(); last != nil && slices.Equal(last.of, e.Vector()) {
		return last
	}
	counts := &unsure{of: e.Vector()}
	for _, content := range e.Present(edition.Path{Folder: folderAt(c.id.Port)}) {
		if content.Kind == edition.Unknown {
			counts.inDoubt++
		}
		if content.Kind == edition.Unhashed {
			counts.pending++
		}
	}
	c.unsure.Store(counts)
	return counts
}

// step has the first holder scan, if the follower has all that it knows of.
func (s *Site) step(ctx context.Context) control.Step {
	p := s.present()
	if p == nil {
		return control.Looking
	}
	var refusal error
	p.note(func() { refusal = p.refusal })
	m := p.first()
	hasAll := func() bool {
		theirs, v := m.heard(), s.view()
		return !v.Unpublished && m.merged.Load() && v.Edition().Covers(theirs.Seen...) && !s.lacking(v) && s.linksHad(v, s.State()).Digest == theirs.Links.Digest && v.taken
	}
	switch {
	case m == nil && errors.Is(refusal, errUsedUp):
		return control.TurnedDown
	case m == nil && s.lacking(s.view()) && slices.ContainsFunc(p.met(), func(other *meeting) bool { return !other.heard().Lacking }):
		return control.Behind
	case m == nil && p.hasSearched():
		return control.Away
	case m == nil:
		return control.Looking
	case !hasAll():
		return control.Behind
	}
	asked := s.askForScan()
	if !s.await(ctx, s.checkWait(), func() bool { return m.heard().Check >= asked || p.first() != m }) {
		return control.Checking
	} else if m.heard().Check >= asked && m.heard().Whole && hasAll() {
		return control.InStep
	}
	return control.Behind
}

// askForScan returns the Check with which the first holder will answer.
func (s *Site) askForScan() uint64 {
	defer s.Notify()
	return s.checks.Add(1)
}

// CatchUp reports whether a follower has got all changes that were made to the first holder's folder before the call.
func (p *Part) CatchUp(ctx context.Context) bool {
	for began := time.Now(); ; pause(ctx, askEvery, nil) {
		answer := p.check(ctx)
		if answer != nil && !slices.Contains(answer.Incomplete, p.id.Port) {
			return true
		} else if answer == nil || time.Since(began) >= longestLag {
			return false
		}
	}
}

// check returns the first holder's position after a scan since the call, once a follower has merged that, or else nil.
// It waits for a first holder that it has only just lost, or has yet to find.
func (s *Site) check(ctx context.Context) (theirs *position) {
	p := s.present()
	if p == nil {
		return nil
	}
	lost := p.began
	p.note(func() { lost = cmp.Or(p.heardFirst, lost) })
	asked := s.askForScan()
	answered := func(m *meeting) bool {
		if told := m.heard(); m.withFirst && told.Check >= asked && s.view().Edition().Covers(told.Seen...) {
			theirs = told
		}
		return theirs != nil
	}
	for due := lost.Add(longestRelay); !s.await(ctx, time.Until(due), func() bool { return p.find(answered) != nil }); {
		p.note(func() { due = p.heardFirst.Add(longestRelay) })
		if ctx.Err() != nil || time.Until(due) <= 0 {
			return nil
		}
	}
	return theirs
}

// Withholds reports whether a holder serves no folder, and will not until a better one is back or its member confirms.
func (s *Site) Withholds() bool {
	v, p := s.now.Load(), s.present()
	if v == nil || s.first() {
		return v != nil && !v.leads()
	}
	return p != nil && p.hasSearched() && p.hasMerged() && (!v.serves() || slices.ContainsFunc(s.replicas(), s.isAhead))
}

// keptAside tells of the files that the copies keep besides the site's.
func (s *Site) keptAside() (f control.Following) {
	for _, c := range s.replicas() {
		within, _ := filepath.Rel(string(s.Following.Folder), c.Folder) // both are absolute
		for _, name := range c.Changed() {
			f.SetAside = append(f.SetAside, path.Join(filepath.ToSlash(within), name))
		}
		if bin := c.Bin(); bin.Files+bin.Sealed > 0 || !bin.Erased.IsZero() {
			f.Bins = append(f.Bins, control.Bin(bin))
		}
	}
	return f
}
