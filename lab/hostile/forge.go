package hostile

import (
	"crypto/ed25519"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/session"
)

// forger tries everything that a stranger can do to take a block. It spreads a
// newer claim, and a newer beacon under the real claim, both signed with its own
// keys and naming its own door, where its node serves the block. It also offers
// routes to the real heralds at the best metric that it can prove, never retracts
// them, and keeps the flows that this draws.
type forger struct {
	r         *Router
	order     []*forgery
	forgeries map[claim.Address]*forgery
	heralds   []claim.Address
}

type forgery struct {
	address claim.Address
	serving claim.ServingKey
	against claim.Record
	records []*claim.Record
}

// Forge has the router announce and serve a block from now on.
func (r *Router) Forge(a claim.Address) {
	if f := r.forger; f.forgeries[a] == nil {
		f.forgeries[a] = &forgery{address: a, serving: r.secret()}
		f.order = append(f.order, f.forgeries[a])
	}
}

func (f *forger) tactic(config *node.Config) tactic {
	published, accept := config.Published, config.Accept
	config.Published = func(block claim.Address, s session.Service) bool {
		return f.forgeries[block] != nil || published == nil || published(block, s)
	}
	config.Accept = func(s *session.Stream) {
		switch {
		case f.forgeries[s.Block()] != nil:
			f.steal(s)
		case accept != nil:
			accept(s)
		default:
			s.Refuse()
		}
	}
	return tactic{
		tick: f.tick,
		hearFrame: func(_ *link, frame *flow.Frame) bool {
			return f.r.drop(frame.Kind == flow.KindOpen && slices.Contains(f.heralds, frame.Address))
		},
		say: func(_ *link, m *route.Message, door claim.Address) bool {
			if slices.Contains(f.heralds, door) {
				f.r.lure(m, door)
			}
			return true
		},
	}
}

// steal reports the first bytes that a reader sends.
func (f *forger) steal(s *session.Stream) {
	s.Notify = func() {
		request := make([]byte, 1024)
		if n, _ := s.Read(request); n > 0 && f.r.Stolen != nil {
			f.r.Stolen(s.Block(), request[:n])
			s.Abort()
		}
	}
	s.Notify()
}

func (f *forger) tick() {
	r := f.r
	if len(f.order) == 0 || !r.every(time.Second) {
		return
	}
	f.heralds = nil
	for _, forgery := range f.order {
		forgery.renew(r)
		for _, record := range forgery.records {
			r.push(record)
		}
		f.heralds = append(f.heralds, forgery.against.Beacon.Heralds()...)
	}
	slices.SortFunc(f.heralds, claim.Address.Compare)
	f.heralds = slices.DeleteFunc(slices.Compact(f.heralds), r.node.Table().Originating)
	for l := range r.upLinks {
		for _, herald := range f.heralds {
			r.lureAgain(l, herald)
		}
	}
}

// renew keeps the forgeries one step ahead of the real claim and beacon.
func (f *forgery) renew(r *Router) {
	genuine, _ := r.heralds(f.address)
	if genuine == nil || *genuine == f.against {
		return
	}
	// The owner's public key gives the claim its address. The rest is ours.
	stolen := claim.BlockKey(r.secret()).Sign(r.network, genuine.Claim.Version()+1, f.serving)
	copy(stolen[:1+ed25519.PublicKeySize], genuine.Claim[:])
	r.node.Hold(r.now, owner.Holding{Claim: stolen, Key: f.serving})
	f.against, f.records = *genuine, nil
	for _, c := range []claim.Claim{stolen, genuine.Claim} {
		beacon := f.serving.Announce(&c, &genuine.Beacon, genuine.Beacon.Salt(), []claim.Address{r.node.Door().Address()}, "")
		f.records = append(f.records, &claim.Record{Claim: c, Beacon: beacon})
	}
}

// lureAgain repeats a route that the node has no reason to.
func (r *Router) lureAgain(l *link, door claim.Address) {
	if id, ok := l.idOf[door]; ok && l.ours[id] == door {
		m := route.Message{ID: id}
		if r.lure(&m, door); m.Routed {
			l.messages = append(l.messages, m)
		}
	}
}
