package holders

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// secret returns the key that the holder greets with.
func (s *Site) secret(v *view) home.Key {
	if s.first() {
		return v.AsFirst().GreetsWith()
	}
	return s.Following.Key
}

func (s *Site) key(v *view) home.Key { return publicKey(s.secret(v)) }

// picks is how many it takes to reach the first holder and every follower.
func (s *Site) picks() byte {
	b := s.block()
	if b == nil {
		return 2
	} else if !s.first() && b.HolderWith(s.Following.Invitation()) == nil {
		return byte(len(b.Holders) + 2)
	}
	return byte(min(len(b.Holders)+len(s.view().Unlisted), home.MaxHolders) + 1)
}

// link returns the one to visit with. The holders' pass also reaches a first holder whose old disk knows nothing of the invitation.
func (s *Site) link(byInvitation bool) (link claim.Link) {
	state := s.State()
	b, f := state.BlockAt(s.Block), state.Following(s.Block)
	if s.first() && b != nil {
		return claim.Link{Block: s.Block, Secret: b.Links.Main.Secret, Pass: b.HoldersPass()}
	} else if s.first() {
		return link
	}
	link = s.Following.Invitation()
	if !byInvitation && b != nil && b.Standing == home.Held && f != nil && !f.Pending && s.view().Leader.Seal != (home.Key{}) {
		link.Pass = b.HoldersPass()
	}
	return link
}

// A visit is a connection to another holder, which has welcomed this one.
type visit struct {
	net.Conn
	welcome
	under claim.Claim
}

// visit greets whichever holder a pick leads to. That may be this router itself.
func (s *Site) visit(ctx context.Context, p *period, link claim.Link, pick byte, g greeting) (_ *visit, err error) {
	to := &visit{}
	if to.under, err = s.Claim(ctx, s.Block); err != nil {
		return nil, err
	}
	if b := s.block(); !s.first() && (b == nil || to.under.Beats(&b.Claim) || link.Pass != b.HoldersPass()) {
		link = s.Following.Invitation() // the holders' pass ends with its claim, and a wrong pass gets no reply
	}
	v := s.view()
	g.Seal, g.Period, g.Features = v.Leader.Seal, p.name, knownFeatures
	g.Key, g.Proof = prove(s.secret(v), &to.under)
	if to.Conn, err = s.Visit(ctx, link, pick, frame(g)); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { abrupt{to.Conn}.Close() })()
	switch err = receive(patient{to.Conn}, maxGreeting, &to.welcome); {
	case errors.Is(err, io.EOF):
		err = errStranger
	case err == nil && to.Refusal != "":
		err = errUsedUp
	case err == nil:
		p.note(func() { p.picks[to.Key] = pick })
		_ = to.SetDeadline(time.Time{}) // this router hangs up on itself at once
		return to, nil
	}
	abrupt{to.Conn}.Close()
	return nil, err
}

func (s *Site) dialFiles(ctx context.Context, key home.Key, port home.Port) (net.Conn, error) {
	return s.dial(ctx, key, greeting{Files: port})
}

// dial greets one holder. The pick that last led there is tried first. Each herald has its own order of holders, and that
// changes as others come and go, so the further picks are tried side by side, as many at once as there are holders.
func (s *Site) dial(ctx context.Context, key home.Key, g greeting) (net.Conn, error) {
	p := s.present()
	if p == nil {
		return nil, errOutOfReach
	}
	var pick byte
	p.note(func() { pick = p.picks[key] })
	picks := s.picks()
	for _, count := range []byte{1, picks, picks, picks} { // a holder that uses all its guards has three
		if conn, err := s.dialAny(ctx, p, key, g, pick, count); conn != nil || err != nil {
			return conn, err
		}
		pick += count
	}
	return nil, errOutOfReach
}

// dialAny visits some picks at once, and returns the first connection to a holder. It returns nothing if all have led to others.
func (s *Site) dialAny(ctx context.Context, p *period, key home.Key, g greeting, from, count byte) (_ net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found, missed := make(chan net.Conn), make(chan error, count)
	for next := range count {
		go func() {
			to, err := s.visit(ctx, p, s.link(false), from+next, g)
			if err == nil && to.Key == key {
				select {
				case found <- abrupt{to.Conn}:
					return
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			if to != nil {
				to.Close()
			}
			missed <- err
		}()
	}
	for range count {
		select {
		case conn := <-found:
			return conn, nil
		case err := <-missed:
			if !errors.Is(err, errStranger) {
				failure = cmp.Or(failure, err)
			}
		}
	}
	return nil, failure
}

var errOutOfReach = errors.New("no router that has the file is within reach")

// anyPick leaves room for the picks of leastLooks looks.
func anyPick() byte { return rand.N[byte](255 - replica.LeastLooks*(home.MaxHolders+2)) }

// keepLooking has a follower meet the first holder, and the other followers while that is not enough.
// One look can miss a holder: a herald passes the pick of one that has just failed to any other, and one
// that uses all its guards has three picks. So after an absence each look goes on from the picks of the last.
func (s *Site) keepLooking(p *period) {
	var meetings sync.WaitGroup
	defer meetings.Wait()
	from, byInvitation, lastMet, gained := anyPick(), false, time.Now(), s.gained()
	for looks := 0; p.Err() == nil; {
		v := s.view()
		lacking := v.AsFollower().Lacking()
		stuck := lacking && (s.gained() == gained || s.lacksMuch())
		gained = s.gained()
		if !v.Fresh(v.WithFirst()) || stuck && len(v.Met())+1 < int(s.picks()) {
			byInvitation = s.look(p, &meetings, from, s.link(byInvitation)) && !byInvitation
			from, looks = from+s.picks(), looks+1
		} else if !lacking {
			s.end(func(m *replica.Meeting) bool { return m.Visiting && !m.WithFirst })
		}
		if v = s.view(); !v.Searched && v.AsFollower().HasSearched(looks) {
			s.changeWithin(p, func(v *view) { v.Searched = v.Searched || v.AsFollower().HasSearched(looks) })
		}
		wait := SearchPause
		if s.last().Searched || time.Since(v.Began) >= replica.LongestLag {
			from, wait = anyPick(), LookPause(time.Since(lastMet))
		}
		if pause(p, wait, s.called) || s.view().WithFirst() != nil {
			lastMet = time.Now()
		}
	}
}

// look visits as many picks at once as there are holders, and begins a meeting with each that it finds.
// It reports whether some holder has not known this one, which the other pass may mend.
func (s *Site) look(p *period, meetings *sync.WaitGroup, from byte, link claim.Link) (stranger bool) {
	ctx, found := context.WithCancel(p)
	defer found()
	picks := s.picks()
	outcomes, version := make(chan error, picks), s.Version(s.Block)
	for next := range picks {
		meetings.Go(func() {
			to, err := s.visit(ctx, p, link, from+next, greeting{})
			if err != nil {
				outcomes <- err
				return
			}
			m := newMeeting(to.Conn, replica.Peer{Key: to.Key, Period: to.Period, Under: to.under, Visiting: true, WithFirst: to.fromFirst()})
			wanted := to.Key != s.key(s.view()) && s.begin(p, m)
			outcomes <- nil
			if wanted {
				s.change(func(v *view) { v.AsFollower().Heed(to.Leader, to.fromFirst()) })
				s.seeNow(s.running)
				s.meet(p, m)
				abrupt{to.Conn}.Close()
			}
			to.Close()
		})
	}
	var refusal error
	for range picks {
		select {
		case err := <-outcomes:
			stranger = stranger || errors.Is(err, errStranger)
			if errors.Is(err, errUsedUp) {
				refusal = err
			}
		case <-s.called: // a pick that hangs must not keep it from a holder that is back
			raise(s.called)
			return stranger
		}
	}
	if s.Version(s.Block) != version { // which has ended its visits, and shuts this holder off until it has met the first
		raise(s.called)
	}
	p.note(func() { p.refusal = refusal })
	return stranger
}

// keepCalling has a first holder's followers look for it at once when it has returned, and each time that a part of the mesh has.
func (s *Site) keepCalling(p *period) {
	for p.Err() == nil {
		for i := range Calls {
			pause(p, CallPause(i), nil) // heralds must have it first, and followers may come by themselves
			if v := s.view(); p.Err() != nil || len(v.Missing(v.Followers())) == 0 {
				break
			}
			var all sync.WaitGroup
			for pick := range s.picks() {
				all.Go(func() {
					if to, err := s.visit(p, p, s.link(false), pick, greeting{Call: true}); err == nil {
						to.Close()
					}
				})
			}
			all.Wait()
		}
		select {
		case <-p.Done():
		case <-s.called:
		}
	}
}

// note runs f under the period's lock.
func (p *period) note(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}
