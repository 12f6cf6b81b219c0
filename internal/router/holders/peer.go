package holders

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// answerWait is how long another holder may take over a question, or be silent within a long answer.
const answerWait = 10 * time.Second

// A peer is a connection to another holder, with its last answer.
type peer struct {
	net.Conn
	pick byte
	answer
}

// Read gives a slow line time, for as long as bytes keep coming.
func (p *peer) Read(b []byte) (int, error) {
	if err := p.SetReadDeadline(time.Now().Add(answerWait)); err != nil {
		return 0, err
	}
	return p.Conn.Read(b)
}

func (s *Site) key() home.Key { return home.Key(claim.NewSigner(s.following.Key).Public()) }

// reach asks whichever holder a pick leads to. That may be this router itself.
func (s *Site) reach(ctx context.Context, pick byte, files bool) (*peer, error) {
	var question bytes.Buffer
	if err := s.ask(ctx, &question, files); err != nil {
		return nil, err
	}
	conn, err := s.router.Visit(ctx, s.following.Invitation(), pick, question.Bytes())
	if err != nil {
		return nil, err
	}
	p := &peer{Conn: conn, pick: pick}
	if err := p.listen(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return p, nil
}

func (s *Site) ask(ctx context.Context, w io.Writer, files bool) error {
	current, err := s.router.Claim(ctx, s.block)
	if err != nil {
		return err
	}
	q := question{Files: files}
	if q.Key, q.Proof = prove(s.following.Key, &current); !files {
		q.edition = s.have(ctx)
	}
	return send(w, q)
}

// listen waits for the next answer.
func (p *peer) listen(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { p.Close() })()
	p.answer = answer{}
	if err := receive(p, maxAnswer, &p.answer); err != nil {
		return err
	} else if p.Refusal != "" {
		return errUsedUp
	}
	return p.SetReadDeadline(time.Time{})
}

// have returns the edition that a follower asks from. Without the current claim, that is none.
func (s *Site) have(ctx context.Context) edition {
	state := s.router.State()
	b, f := state.BlockAt(s.block), state.Following(s.block)
	if b == nil || b.Standing != home.Held || f == nil || f.Pending {
		return edition{}
	}
	e := s.stored()
	e.Tag = s.tag(ctx, f.Offer)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.progress.taken {
		e.Digest = home.Key{} // the state may have been changed while the router was off
	}
	return e
}

// picks is how many it takes to reach the first holder and every follower.
func (s *Site) picks() byte {
	if b := s.router.State().BlockAt(s.block); b != nil {
		return byte(len(b.Holders) + 1)
	}
	return 2
}

// dialFiles connects the mirror to the holder that is being followed. Its pick changes as others come and go.
func (s *Site) dialFiles(ctx context.Context) (net.Conn, error) {
	s.mu.Lock()
	pick, key := s.progress.pick, s.progress.source
	s.mu.Unlock()
	for next := range s.picks() + 1 {
		p, err := s.reach(ctx, pick+next, true)
		if err != nil {
			return nil, err
		} else if p.Key == key {
			return p.Conn, nil
		}
		p.Close()
	}
	return nil, errors.New("the holder that has the files cannot be reached")
}
