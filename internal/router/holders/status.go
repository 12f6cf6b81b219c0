package holders

import (
	"context"
	"errors"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

// silentAfter is how long a follower may go without asking before it counts as away.
const silentAfter = 2*askEvery + answerWait

// Followers returns how each of a first holder's followers is doing.
func (s *Site) Followers(ctx context.Context) (followers []control.Holder) {
	state := s.router.State()
	b := state.BlockAt(s.block)
	if b == nil || s.following != nil {
		return nil
	}
	shared := state.Share(b)
	ours := s.present(ctx, &shared, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range b.Holders {
		step := control.Behind
		switch r, heard := s.reports[h.Pass]; {
		case !h.Joined():
			step = control.Invited
		case !heard || time.Since(r.at) > silentAfter:
			step = control.Away
		case r.Digest == ours.Digest && (shared.Offer.Files == home.Port{} || r.Tag != "" && r.Tag == ours.Tag):
			step = control.InStep
		}
		followers = append(followers, control.Holder{Name: h.Name, Step: step, InStep: step == control.InStep})
	}
	return followers
}

// Following returns how a follower is doing, or nil on a first holder.
func (s *Site) Following() *control.Following {
	if s.following == nil {
		return nil
	}
	s.mu.Lock()
	p := s.progress
	s.mu.Unlock()
	copied := s.copy.Progress()
	f := &control.Following{
		Folder: s.copy.Folder, Serving: p.ready, InStep: p.stage == inStep, SetAside: s.copy.Changed(),
		Step: [...]control.Step{looking: control.Looking, alone: control.Away, behind: control.Behind, inStep: control.InStep}[p.stage],
	}
	if p.stage == behind {
		f.BytesLeft, f.Pending = copied.AllBytes-copied.Bytes, copied.Pending
	}
	if p.err != nil && p.stage != inStep {
		f.Problem = p.err.Error()
	}
	if errors.Is(p.err, errUsedUp) {
		f.Step = control.TurnedDown
	}
	return f
}
