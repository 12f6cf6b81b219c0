package holders

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// usedUp is the only refusal. Whoever has no invitation at all gets no answer.
const usedUp = "used"

var errUsedUp = errors.New("another router has already used this invitation: ask for a new one")

// Answer serves a visitor to Port who came with a holder's pass, and closes conn.
func (s *Site) Answer(ctx context.Context, conn net.Conn, link claim.Link) {
	defer conn.Close()
	for {
		var q question
		if conn.SetDeadline(time.Now().Add(time.Minute)) != nil || receive(conn, maxQuestion, &q) != nil {
			return
		}
		if q.Back {
			raise(s.called)
			return
		}
		err := s.recognise(link, &q)
		if errors.Is(err, errUsedUp) {
			_ = send(conn, answer{Refusal: usedUp}) // nothing follows either way
		}
		state := s.router.State()
		b := state.BlockAt(s.block)
		if err != nil || b == nil {
			return
		}
		shared := state.Share(b)
		if send(conn, s.answer(ctx, link, &q, &shared)) != nil {
			return
		}
		if q.Files {
			s.serveFiles(conn)
			return
		}
	}
}

// recognise checks that a question comes from the router which first used its invitation.
func (s *Site) recognise(link claim.Link, q *question) error {
	holderIn := func(state *home.State) (*home.Holder, error) {
		b := state.BlockAt(s.block)
		if b == nil || b.Standing != home.Held || b.HolderWith(link) == nil || !q.proves(&b.Claim) {
			return nil, errors.New("no holder of the current claim")
		}
		h := b.HolderWith(link)
		if h.Joined() && h.Key != q.Key {
			return nil, errUsedUp
		}
		return h, nil
	}
	if h, err := holderIn(s.router.State()); err != nil || h.Joined() {
		return err
	}
	return s.router.Update(func(state *home.State) error {
		h, err := holderIn(state)
		if err == nil {
			h.Key = q.Key
		}
		return err
	})
}

func (s *Site) answer(ctx context.Context, link claim.Link, q *question, shared *home.Shared) (a answer) {
	if s.following != nil {
		a.Key = s.key()
	}
	if q.Files || q.Key == a.Key {
		return a // the asker only needs to know whom it has reached
	}
	s.mu.Lock()
	s.reports[home.Pass(link.Pass)] = report{q.edition, time.Now()}
	s.mu.Unlock()
	if a.edition = s.present(ctx, shared, q.Heard); q.Digest != a.Digest && (a.fromFirst() || a.Heard > q.Heard) {
		a.Shared = shared
	}
	if files := s.files(); files != nil && a.Tag == "" {
		a.Lost = files.Check() != nil
	}
	return a
}

// serveFiles looks the folder up for each request, since the member may take it down at any time.
func (s *Site) serveFiles(conn net.Conn) {
	_ = conn.SetDeadline(time.Time{}) // if that fails, so does the first read
	relay.ServeVisitor(conn, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if files := s.files(); files != nil {
			files.ServeHolder(w, r)
		} else {
			http.Error(w, "No folder is published.", http.StatusServiceUnavailable)
		}
	}))
}

func (s *Site) files() Files {
	state := s.router.State()
	if b := state.BlockAt(s.block); b != nil {
		return s.router.Files(s.block, state.OfferOf(b).Files)
	}
	return nil
}
