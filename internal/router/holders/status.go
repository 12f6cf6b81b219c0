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
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
)

// silentAfter is how long a follower may go without asking before it counts as away.
const silentAfter = 2*askEvery + answerWait

// diskWait is how long a status waits for the disk of a copy.
const diskWait = 2 * time.Second

// unknownHolder stands for the name of a follower that joined after the first holder's disk was copied.
const unknownHolder = "(unknown)"

// Followers returns how each of a first holder's followers is doing. It is in step if it is so in all the block's sites.
func Followers(ctx context.Context, sites []*Site) (followers []control.Holder) {
	for _, s := range sites {
		for i, h := range s.followers(ctx) {
			if !s.More {
				followers = append(followers, h)
			} else if i < len(followers) && followers[i].InStep && !h.InStep {
				followers[i].Step, followers[i].InStep = control.Behind, false
			}
		}
	}
	return followers
}

func (s *Site) followers(ctx context.Context) (followers []control.Holder) {
	owner := s.owner()
	b := owner.State.BlockAt(s.Block)
	if b == nil || s.Following != nil {
		return nil
	}
	s.mu.Lock()
	reports := maps.Clone(s.reports)
	s.mu.Unlock()
	maps.DeleteFunc(reports, func(_ home.Key, r report) bool { return time.Since(r.at) > silentAfter })
	holders := slices.Clone(b.Holders)
	for key := range reports {
		if !slices.ContainsFunc(holders, func(h home.Holder) bool { return h.Key == key }) && reports[key].unlisted {
			holders = append(holders, home.Holder{Name: unknownHolder, Key: key})
		}
	}
	if len(holders) == 0 {
		return nil
	}
	var shared home.Shared
	if !s.More {
		shared = s.share(owner, b)
	}
	// A member who is told that a change has arrived may switch this router off.
	listed := len(reports) > 0 && s.freshTag(ctx) != ""
	ours := s.present(ctx, &shared, &position{})
	for _, h := range holders {
		step := control.Behind
		switch r, heard := reports[h.Key]; {
		case !h.Joined():
			step = control.Invited
		case !heard:
			step = control.Away
		// The tag alone may be from before a change that the follower has copied, and that was then undone.
		case r.Digest == ours.Digest && (!s.hasFiles() || listed && r.Tag != "" && r.Tag == ours.Tag && r.Copied >= ours.Copied):
			step = control.InStep
		}
		followers = append(followers, control.Holder{Name: h.Name, Step: step, InStep: step == control.InStep, HasLinks: reports[h.Key].Digest == ours.Digest})
	}
	return followers
}

// Progress returns how a follower is doing with a block: as in the site that has come least far.
func Progress(sites []*Site) control.Following {
	each := make([]control.Following, len(sites))
	var all sync.WaitGroup
	for i, s := range sites {
		all.Go(func() { each[i] = s.describe() })
	}
	all.Wait()
	f := each[0]
	for _, more := range each[1:] {
		if f.InStep && !more.InStep {
			f.Step, f.InStep = control.Behind, false
		}
		f.Serving, f.Problem = f.Serving && more.Serving, cmp.Or(f.Problem, more.Problem)
		f.OutOfDate = f.OutOfDate || more.OutOfDate
		f.BytesLeft, f.Pending = f.BytesLeft+more.BytesLeft, f.Pending+more.Pending
		f.Bins = append(f.Bins, more.Bins...)
		within, _ := filepath.Rel(f.Folder, more.Folder) // both are absolute
		for _, name := range more.SetAside {
			f.SetAside = append(f.SetAside, path.Join(filepath.ToSlash(within), name))
		}
	}
	return f
}

func (s *Site) describe() control.Following {
	p := s.now()
	if p.stage == inStep && time.Since(p.heardAt) > silentAfter { // its loop waits for the disk
		p.stage = behind
	}
	copied, b := s.copy.Progress(), s.State().BlockAt(s.Block)
	f := control.Following{
		Folder: s.copy.Folder, Serving: p.ready() && b != nil && b.Standing == home.Held, InStep: p.stage == inStep,
		Step: [...]control.Step{looking: control.Looking, alone: control.Away, behind: control.Behind, inStep: control.InStep}[p.stage],
	}
	if p.stage == behind {
		f.BytesLeft, f.Pending = copied.AllBytes-copied.Bytes, copied.Pending
	}
	if p.err != nil && p.stage != inStep {
		f.Problem = p.err.Error()
	}
	if errors.Is(p.err, mirror.ErrUnordered) && p.stage != inStep {
		f.Problem = fmt.Sprintf("the router that invited it would replace or remove files of the copy, which may be the later ones. "+
			"Bring those to that router's folder, or run \"wick confirm %s\" here to take its files", home.Quote(s.Following.Name))
	}
	if f.OutOfDate = p.outOfDate && p.standsIn; f.OutOfDate {
		f.Problem = "the site has changed since it was copied, or may have, so readers wait for a holder with the later files"
	}
	if errors.Is(p.err, errUsedUp) {
		f.Step = control.TurnedDown
	}
	select {
	case read := <-s.reading.DoChan("", func() (any, error) { return s.keptAside(), nil }):
		kept, _ := read.Val.(control.Following)
		f.OutOfDate, f.Problem = f.OutOfDate || kept.OutOfDate, cmp.Or(f.Problem, kept.Problem)
		f.SetAside, f.Bins = slices.Clone(kept.SetAside), slices.Clone(kept.Bins)
	case <-time.After(diskWait):
		if f.InStep {
			f.Step, f.InStep = control.Behind, false
		}
		f.Problem = cmp.Or(f.Problem, fmt.Sprintf("the disk of the copy has not answered within %v", diskWait))
	}
	return f
}

// keptAside tells of the files that a copy keeps besides the site's.
func (s *Site) keptAside() control.Following {
	f := control.Following{SetAside: s.copy.Changed()}
	if s.hasFiles() && s.stored().Copied > 0 && s.copy.Check() == nil && !s.copy.Recorded() {
		f.Problem = "its record of the site's files is lost or damaged, so it is served again only once another holder has answered"
	} else if s.now().standsIn && s.copy.Outdated("") {
		f.OutOfDate, f.Problem = true, "it lacks the latest version of some files, and tells readers that those are not available"
	}
	if bin := s.copy.Bin(); bin.Files > 0 || !bin.Erased.IsZero() {
		f.Bins = []control.Bin{control.Bin(bin)}
	}
	return f
}
