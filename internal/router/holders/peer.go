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

// HandshakeWait is for the round trip that comes before a first answer's own.
const HandshakeWait = answerWait

// A peer is a connection to another holder, with its last answer.
type peer struct {
	net.Conn
	pick  byte
	pass  claim.Pass
	asked time.Time     // of the last question
	took  time.Duration // over the last answer
	answer
}

// Read gives a slow line time, for as long as bytes keep coming.
func (p *peer) Read(b []byte) (int, error) {
	if err := p.SetReadDeadline(time.Now().Add(answerWait)); err != nil {
		return 0, err
	}
	return p.Conn.Read(b)
}

// abrupt is a connection that is reset when it is closed. Otherwise it would go on for minutes trying to deliver its end to a holder that
// has failed. If that returns on an old disk, it ignores those hellos, so heralds pass it over, and no look reaches it.
type abrupt struct{ net.Conn }

func (c abrupt) Close() error {
	if stream, ok := c.Conn.(interface{ Abort() }); ok {
		stream.Abort()
	}
	return c.Conn.Close()
}

func (s *Site) key() home.Key { return home.Key(claim.NewSigner(s.Following.Key).Public()) }

// reach asks whichever holder a pick leads to. That may be this router itself.
func (s *Site) reach(ctx context.Context, pick byte, pass claim.Pass, files bool) (*peer, error) {
	var question bytes.Buffer
	link, asked := s.Following.Invitation(), time.Now()
	link.Pass = pass
	if err := s.ask(ctx, &question, files); err != nil {
		return nil, err
	}
	conn, err := s.Visit(ctx, link, pick, question.Bytes())
	if err != nil {
		return nil, err
	}
	p := &peer{Conn: conn, pick: pick, pass: pass, asked: asked}
	if err := p.listen(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return p, nil
}

func (s *Site) ask(ctx context.Context, w io.Writer, files bool) error {
	current, err := s.Claim(ctx, s.Block)
	if err != nil {
		return err
	}
	q := question{Files: files}
	if q.Key, q.Proof = prove(s.Following.Key, &current); !files {
		q.position = s.have(ctx)
	}
	if q.Seal = s.stored().Seal; s.More {
		q.More = s.Folder.Files
	}
	s.remind(&q)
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
	p.took = time.Since(p.asked)
	return p.SetReadDeadline(time.Time{})
}

// have returns the position that a follower asks from. Without the current claim, that is none.
func (s *Site) have(ctx context.Context) position {
	state := s.State()
	b, f := state.BlockAt(s.Block), state.Following(s.Block)
	if b == nil || b.Standing != home.Held || f == nil || f.Pending {
		return position{}
	}
	tag := s.tag(ctx)
	e := s.positionOf(s.stored(), tag)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.progress.taken && !s.More {
		e.Digest = home.Key{} // the state may have been changed while the router was off
	}
	return e
}

// picks is how many it takes to reach the first holder and every follower.
func (s *Site) picks() byte {
	b := s.State().BlockAt(s.Block)
	if b == nil {
		return 2
	} else if s.Following != nil && b.HolderWith(s.Following.Invitation()) == nil {
		return byte(len(b.Holders) + 2)
	}
	return byte(len(b.Holders) + 1)
}

// pass returns the one to look with. A first holder whose disk was put back may know nothing of the invitation,
// and holders of release 0.3.0 know no other pass. So a follower that cannot tell takes turns.
func (s *Site) pass(turn int) claim.Pass {
	invitation := s.Following.Invitation()
	b, f := s.State().BlockAt(s.Block), s.State().Following(s.Block)
	if b != nil && f != nil && b.Standing == home.Held && s.stored().Seal != (home.Key{}) && (turn%2 == 1 || b.HolderWith(invitation) == nil && !f.Pending) {
		return b.HoldersPass()
	}
	return invitation.Pass
}

// sameFolder reports whether an answer is about this site's files. Release 0.3.0 names no port, and means the main one.
func (s *Site) sameFolder(a *answer) bool {
	return a.Port == s.Folder.Files || a.Port == home.Port{} && !s.More
}

// dialFiles connects the mirror to the holder that is being followed. Its pick changes as others come and go.
func (s *Site) dialFiles(ctx context.Context) (net.Conn, error) {
	s.mu.Lock()
	pick, pass, key := s.progress.pick, s.progress.pass, s.progress.source
	s.mu.Unlock()
	for next := range s.picks() + 1 {
		p, err := s.reach(ctx, pick+next, pass, true)
		if err != nil {
			return nil, err
		} else if p.Key == key && s.sameFolder(&p.answer) {
			return abrupt{p.Conn}, nil
		}
		p.Close()
	}
	return nil, errors.New("the holder that has the files cannot be reached")
}
