package holders

import (
	"context"
	"crypto/subtle"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// usedUp is the only refusal. Whoever has no invitation at all gets no answer.
const usedUp = "used"

var errUsedUp = errors.New("another router has already used this invitation: ask for a new one")

// Answer serves a visitor to Port who came with a holder's pass, and closes conn.
func Answer(ctx context.Context, router Router, conn net.Conn, link claim.Link) {
	defer conn.Close()
	for {
		var q question
		if conn.SetDeadline(time.Now().Add(time.Minute)) != nil || receive(conn, maxQuestion, &q) != nil {
			return
		}
		sites := router.Sites(link.Block)
		if q.Back {
			for _, s := range sites {
				s.Rejoined()
			}
			return
		}
		at := slices.IndexFunc(sites, func(s *Site) bool { return q.More == home.Port{} || s.More && s.Folder.Files == q.More })
		if at < 0 {
			return
		}
		s := sites[at]
		err := s.recognise(ctx, link, &q)
		if errors.Is(err, errUsedUp) {
			_ = send(conn, answer{Refusal: usedUp}) // nothing follows either way
		}
		if err == nil {
			s.recall(&q)
		}
		owner := s.owner()
		b := owner.State.BlockAt(s.Block)
		if err != nil || b == nil {
			return
		}
		var shared home.Shared
		if !s.More {
			shared = s.share(owner, b)
		}
		if send(conn, s.answer(ctx, &q, &shared, b.HolderWith(link) == nil)) != nil {
			return
		}
		if q.Files {
			s.serveFiles(conn, q.Key)
			return
		}
	}
}

// recognise checks that a question comes from the router which first used its invitation.
// One that this router does not know of must have the serving key, and the same first holder.
func (s *Site) recognise(ctx context.Context, link claim.Link, q *question) error {
	if b := s.State().BlockAt(s.Block); b != nil && b.Standing == home.Held && b.IsHoldersPass(link) {
		if seal := s.stored().Seal; seal == (home.Key{}) || subtle.ConstantTimeCompare(q.Seal[:], seal[:]) != 1 || !q.proves(&b.Claim) {
			return errors.New("it follows another router")
		}
		return nil
	}
	holderIn := func(state *home.State) (*home.Holder, error) {
		b := state.BlockAt(s.Block)
		if b == nil || b.Standing != home.Held || b.HolderWith(link) == nil || !q.proves(&b.Claim) {
			return nil, errors.New("no holder of the current claim")
		}
		h := b.HolderWith(link)
		if h.Joined() && h.Key != q.Key {
			return nil, errUsedUp
		}
		return h, nil
	}
	if h, err := holderIn(s.State()); err != nil || h.Joined() {
		return err
	}
	defer s.AwaitTold(ctx) // so that no copy of this disk takes the invitation for unused
	return s.Update(func(state *home.State) error {
		h, err := holderIn(state)
		if err == nil {
			h.Key = q.Key
		}
		return err
	})
}

func (s *Site) answer(ctx context.Context, q *question, shared *home.Shared, unlisted bool) (a answer) {
	if a.Port = s.Folder.Files; s.Following != nil {
		a.Key = s.key()
	}
	if q.Files || q.Key == a.Key {
		return a // the asker only needs to know whom it has reached
	}
	if s.Following == nil {
		a.position = s.firstsPosition(ctx, shared, q, unlisted)
		e := s.keep(func(e *Stored) { e.boundsOf(who(q.Key)).Unlisted = unlisted })
		if a.Origin, a.Overtaken = e.past, s.hasOvertaken(&q.position); e.Later != 0 && !e.owns(q.latest()) {
			if a.Again = !e.Moved; e.Floor <= e.Raised {
				a.Void = e.Floor
			}
		} else if e.Doubtful && e.Later == e.Floor && a.Tag != "" && q.Tag == a.Tag {
			a.Void = e.Floor
		}
		if a.Void != 0 {
			s.keep(func(e *Stored) { e.boundsOf(who(q.Key)).Void = a.Void })
		}
	} else if a.position, a.Origin = s.followersPosition(ctx), s.stored().Origin; s.meet(ctx, &q.position) {
		raise(s.called) // after a long time alone, the next look is minutes away
	}
	s.contacted(q.Key, &q.position)
	a.Floor, a.LastTag = new(s.stored()).floorToPass()
	if !s.More && q.Digest != a.Digest && (a.fromFirst() || a.Heard > q.Heard) {
		a.Shared = shared
	}
	return a
}

// followersPosition has a tag only if the copy can be passed on.
func (s *Site) followersPosition(ctx context.Context) position {
	tag := s.tag(ctx)
	e := s.stored()
	p := s.positionOf(e, tag)
	if tag != e.Tag {
		p.Tag = ""
	}
	return p
}

// firstsPosition also notes how the asker and the folder are, since Leads cannot wait to find out.
func (s *Site) firstsPosition(ctx context.Context, shared *home.Shared, q *question, unlisted bool) position {
	p := position{edition: s.present(ctx, shared, &q.position)}
	health := s.examine()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.reports, func(_ home.Key, r report) bool { return time.Since(r.at) > silentAfter })
	s.reports[q.Key], s.health = report{q.position, time.Now(), unlisted}, health
	p.Partial = health != sound && p.Tag != "" && s.shown.Later == 0
	if p.Lost = !p.Partial && (health == gone || s.yields()); p.Lost {
		p.Tag = ""
	}
	return p
}

// serveFiles looks the folder up for each request, since the member may take it down at any time.
func (s *Site) serveFiles(conn net.Conn, to home.Key) {
	_ = conn.SetDeadline(time.Time{}) // if that fails, so does the first read
	relay.ServeVisitor(conn, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if files := s.files(); files != nil {
			s.contacted(to, nil)
			defer s.contacted(to, nil) // a list may have taken a new number
			files.ServeHolder(w, r)
		} else {
			http.Error(w, "No folder is published.", http.StatusServiceUnavailable)
		}
	}))
}
