package holders

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

const (
	// scanWait is how long a status waits for the scan that shows whether a follower is in step.
	scanWait     = 5 * time.Second
	longestCheck = 25 * time.Second
)

// unknownHolder stands for the name of a follower that joined after the first holder's disk was copied.
const unknownHolder = "(unknown)"

func (s *Site) reportOn(c *folderCopy) replica.Report {
	r := replica.Report{Port: c.id.Port, Cramped: c.Cramped()}
	if waiting := s.keeper.Waiting(c.Folder); len(waiting) > 0 {
		r.Erasures, r.ErasesAt = len(waiting), waiting[0].Due
	}
	return r
}

// replicas returns a follower's copies, the main one first.
func (s *Site) replicas() []*folderCopy {
	return slices.SortedFunc(maps.Values(*s.copies.Load()), func(a, b *folderCopy) int { return cmp.Compare(a.Folder, b.Folder) })
}

// reports returns a follower's own, or those of a first holder's followers.
func (s *Site) reports() (reports []replica.Report) {
	for _, c := range s.replicas() {
		if r := c.reached.Load().report; r.Cramped || r.Erasures > 0 {
			reports = append(reports, r)
		}
	}
	if s.first() {
		for _, m := range s.met() {
			reports = append(reports, m.Theirs().Reports...)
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
	b := s.block()
	if b == nil || !s.first() {
		return nil
	}
	holders := slices.Clone(b.Holders)
	for _, m := range s.met() {
		if s.nameFor(m.Key) == unknownHolder {
			holders = append(holders, home.Holder{Name: unknownHolder, Key: m.Key})
		}
	}
	hasAll := func(m *replica.Meeting) bool { return s.hasLinks(m) && s.view().AsFirst().HasAll(m) }
	// A member who is told that a change has arrived may switch this router off.
	ctx, cancel := context.WithTimeout(ctx, s.checkWait())
	defer cancel()
	nothingOld := func(h home.Holder) bool {
		if !s.Loaded() || !h.Joined() {
			return false
		}
		v := s.view()
		return !v.Behind() && v.AsFirst().Reached(h.Key).Covers(v.Edition().Latest()...)
	}
	var finished, scanned bool
	var asking sync.WaitGroup
	var answered sync.Map // whether each meeting's follower has its copies, if it has said so since the call
	for _, m := range s.met() {
		if hasAll(m) {
			asking.Go(func() { s.askForCopies(ctx, lineOf(m), &answered) })
		}
	}
	if slices.ContainsFunc(s.met(), hasAll) || slices.ContainsFunc(holders, nothingOld) {
		finished, scanned = s.scanAll(ctx)
	}
	asking.Wait()
	v := &view{}
	if s.Loaded() {
		v = s.view()
	}
	for _, h := range holders {
		f := control.Holder{Name: h.Name, Step: control.Behind, NothingOld: finished && nothingOld(h)}
		f.HoldsBack = h.Joined() && v.AsFirst().HeldBackBy(h.Key)
		m := v.With(h.Key)
		if h.Joined() {
			warned, obstacle := s.isWarned(h.Key, m)
			if f.HoldsBack {
				obstacle = v.AsFirst().ObstacleTo(h.Key)
			}
			f.Unwarned, f.Obstacle = !warned, obstacles[obstacle]
		}
		switch {
		case !h.Joined():
			f.Step = control.Invited
		case m == nil && slices.Contains(v.Unmet, h.Key):
			f.Step = control.NotUpgraded
		case !v.Fresh(m):
			f.Step = control.Away
		case hasAll(m):
			hasCopies, asked := answered.Load(m.Line)
			if f.InStep = scanned && hasCopies == true; f.InStep {
				f.Step = control.InStep
			} else if !asked || ctx.Err() != nil {
				f.Step = control.Checking
			}
		}
		if m != nil {
			f.HasLinks = s.hasLinks(m)
			for _, r := range m.Theirs().Reports {
				f.Bins = append(f.Bins, control.BinReport{Port: r.Port.Port, Cramped: r.Cramped, Erasures: r.Erasures, ErasesAt: r.ErasesAt})
			}
		}
		followers = append(followers, f)
	}
	return followers
}

// askForCopies notes whether a follower answers for each folder from a disk that has its copy. What it has last told may be seconds old.
// It is asked for a content that nobody has, and says "not found" only if it has looked there.
func (s *Site) askForCopies(ctx context.Context, m *meeting, answered *sync.Map) {
	nothing := filelist.ContentURL(filelist.Entry{Name: "none", Size: 1, Sum: filelist.Sum{1}}, 0, 1)
	folders := s.share(replica.Serial{}).Offer.Folders()
	answers := make(chan bool, len(folders)+1)
	for _, f := range folders {
		go func() { answers <- m.ask(ctx, f.Files, nothing, 1).Status == http.StatusNotFound }()
	}
	has := len(folders) > 0 || m.ask(ctx, home.Port{}, nothing, 1).ID != 0 // for a program, any answer will do
	for range folders {
		has = <-answers && has
	}
	if ctx.Err() == nil {
		answered.Store(m, has)
	}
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
	standing, withholds := v.AsFollower().Standing(v.World.Copies()...), v.Withholds()
	f.Serving = b != nil && b.Standing == home.Held && standing == replica.Serving
	problem := v.untaken
	f.Copied, f.Lacking = v.taken, v.AsFollower().Awaited()
	f.Preparing = v.Meets(func(m *replica.Meeting) bool { return m.WithFirst && m.Told == nil })
	for _, c := range s.replicas() {
		unsure := c.countUnsure(v.Edition())
		f.InDoubt, f.Pending = f.InDoubt+unsure.inDoubt, f.Pending+unsure.pending
		reached, copied := c.reached.Load(), c.Progress()
		f.Copied = f.Copied && reached.copied
		f.BytesLeft, f.Lacking = f.BytesLeft+copied.AllBytes-copied.Bytes, f.Lacking+reached.Lacking
		f.Preparing = f.Preparing || v.HasScanned(c.id) && !v.Foreign && !reached.Read && reached.Err == nil
		problem = cmp.Or(problem, reached.Err)
		if problem == nil && len(reached.Failed) > 0 && f.Step != control.Away {
			problem = reached.Failed
		}
	}
	switch {
	case f.Step == control.Away && v.Upgraded:
		f.OutOfDate, f.Problem = !v.Serving(), "it has met no other router since its upgrade, and they must be upgraded too"
	case withholds && standing == replica.Outvoted && v.AsFollower().ArbitersAreTooOld():
		f.OutOfDate, f.Problem = true, "the first router is out of reach, and too many of the mesh's steadiest routers run a release that cannot say whether the site has changed, so the copy is not served"
	case withholds && standing == replica.Outvoted:
		f.OutOfDate, f.Problem = true, "neither the first router nor most of the mesh's steadiest routers have said that it has the latest news, so the copy is not served"
	case withholds:
		f.OutOfDate, f.Problem = true, "the site has changed since it was copied, or may have, so readers wait for a router with the later files"
	case f.Step == control.Away && v.AsFollower().WaitsForOthers():
		f.Problem = `it has changes that another second router may lack, so those files wait until either other router is back, or you run "wick confirm" for this site`
	case f.Step == control.Away && v.AsFollower().HidesUnstored():
		f.Problem = `it has changes that the first router could not store, so those files wait until that router is back, or you run "wick confirm" for this site`
	case problem != nil:
		f.Problem = problem.Error()
	case v.AsFollower().HasLostArbiters():
		f.Problem = `most of what were the mesh's steadiest routers have been out of reach for a day, so it cannot serve alone. If they have gone for good, run "wick confirm" for this site`
	case f.Step == control.Away && f.Lacking > 0 && f.Lacking == v.AsFollower().Awaited():
		f.Problem = "it has not been able to copy the latest changes, so it serves the site as it was before them"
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
	case <-time.After(replica.DiskWait):
		f.Problem = cmp.Or(f.Problem, fmt.Sprintf("the disk of the copy has not answered within %v", replica.DiskWait))
	}
	if f.Step == control.InStep && (f.Problem != "" || !f.Serving) {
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
func (c *folderCopy) countUnsure(e edition.Edition) *unsure {
	if last := c.unsure.Load(); last != nil && slices.Equal(last.of, e.Vector()) {
		return last
	}
	counts := &unsure{of: e.Vector()}
	for _, content := range e.Present(edition.Path{Folder: replica.FolderAt(c.id.Port)}) {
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
	v := s.view()
	m := v.WithFirst()
	hasAll := func(v *view) bool {
		return v.AsFollower().HasAll() && v.taken && s.linksHad(v, s.State()).Digest == v.WithFirst().Theirs().Links.Digest
	}
	switch {
	case m == nil && errors.Is(refusal, errUsedUp):
		return control.TurnedDown
	case m == nil && v.AsFollower().Lacking() && slices.ContainsFunc(v.Met(), func(other *replica.Meeting) bool { return !other.Theirs().Lacking }):
		return control.Behind
	case m == nil && v.Searched:
		return control.Away
	case m == nil:
		return control.Looking
	case !hasAll(v):
		return control.Behind
	}
	asked := s.askForScan()
	if !s.await(ctx, s.checkWait(), func() bool {
		v = s.view()
		return v.On(m.Line) == nil || v.On(m.Line).Theirs().Check >= asked
	}) {
		return control.Checking
	} else if v.On(m.Line).Theirs().Whole && hasAll(v) {
		return control.InStep
	}
	return control.Behind
}

// askForScan returns the Check with which the first holder will answer.
func (s *Site) askForScan() uint64 {
	defer s.Notify()
	return s.checks.Add(1)
}

// CatchUp reports whether a follower has come to offer all changes that were made to the first holder's folder before the call.
func (p *Part) CatchUp(ctx context.Context) bool {
	for began := time.Now(); ; pause(ctx, askEvery, nil) {
		answer := p.check(ctx)
		if answer != nil && !slices.Contains(answer.Incomplete, p.id.Port) {
			return p.awaitOffered(ctx)
		} else if answer == nil || time.Since(began) >= replica.LongestLag {
			return false
		}
	}
}

// awaitOffered reports whether a follower has come to offer all changes that it knows of now. It gives up once it has lost the first holder.
func (s *Site) awaitOffered(ctx context.Context) (offered bool) {
	changes := s.view().Edition().Latest()
	s.await(ctx, replica.Regroup, func() bool {
		v := s.view()
		offered = v.AsFollower().Followed().Covers(changes...)
		return offered || v.WithFirst() == nil
	})
	return offered
}

// check returns the first holder's position after a scan since the call, once a follower has merged that, or else nil.
// It waits for a first holder that it has only just lost, or has yet to find.
func (s *Site) check(ctx context.Context) (theirs *replica.Position) {
	if s.present() == nil {
		return nil
	}
	asked := s.askForScan()
	answered := func() bool {
		v := s.view()
		theirs = v.WithFirst().Theirs()
		return theirs.Check >= asked && v.Edition().Covers(theirs.Seen...)
	}
	for ctx.Err() == nil {
		left := time.Until(s.view().RegroupsUntil())
		if s.await(ctx, left, answered) {
			return theirs
		} else if left <= 0 {
			break
		}
	}
	return nil
}

// Withholds reports whether a holder serves no folder, and will not until a better one is back or its member confirms.
func (s *Site) Withholds() bool { return s.Loaded() && s.view().Withholds() }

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
