package hostile

import (
	"crypto/ed25519"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
)

// forger tries everything that a stranger can do to take a block. It announces
// a newer claim, and a newer beacon under the real claim, both signed with its
// own keys. It also offers the real route at the best metric that it can prove,
// never retracts it, and keeps the flows that this draws.
type forger struct {
	r         *Router
	order     []*forgery
	forgeries map[claim.Address]*forgery
	drawn     map[port]*forgery // flows whose first data has yet to come
}

type port struct {
	link  *link
	label flow.Label
}

type forgery struct {
	address claim.Address
	serving claim.ServingKey
	against route.Edition
	origins []claim.Origin
	key     channel.Key
}

// Forge has the router announce and serve a block from now on.
func (r *Router) Forge(a claim.Address) {
	if f := r.forger; f.forgeries[a] == nil {
		f.forgeries[a] = &forgery{address: a, serving: r.secret()}
		f.order = append(f.order, f.forgeries[a])
	}
}

func (f *forger) tactic() tactic {
	f.drawn = map[port]*forgery{}
	return tactic{
		tick: f.tick, hearFrame: f.hearFrame,
		say: func(_ *link, m *route.Message, about route.Name) bool {
			if f.forgeries[about.Address] != nil {
				f.r.lure(m, about)
			}
			return true
		},
	}
}

func (f *forger) tick() {
	r := f.r
	if !r.every(time.Second) {
		return
	}
	for _, forgery := range f.order {
		forgery.renew(r)
		for l := range r.upLinks {
			for _, o := range forgery.origins {
				l.announce(route.Message{
					Record: &route.Record{Claim: o.Claim, Beacon: o.Beacon},
					Routed: true, Metric: uint16(o.Metric), HasToken: true, Token: o.Token, Saved: true,
				})
				r.acts++
			}
			r.lureAgain(l, forgery.address)
		}
	}
}

// renew keeps the forgeries one step ahead of the real claim and beacon.
func (f *forgery) renew(r *Router) {
	var genuine route.Record
	var known bool
	if genuine.Claim, known = r.node.Table().Claim(f.address); !known {
		return
	}
	genuine.Beacon, _ = r.node.Table().Beacon(f.address)
	edition := genuine.Name(r.network).Edition
	if edition == f.against {
		return
	}
	// The owner's public key gives the claim its address. The rest is ours.
	stolen := claim.BlockKey(r.secret()).Sign(r.network, edition.Version+1, f.serving)
	copy(stolen[:1+ed25519.PublicKeySize], genuine.Claim[:])
	f.against, f.origins = edition, nil
	f.key, _ = channel.NewKey(&stolen, f.serving) // our own key is well formed
	for _, c := range []claim.Claim{stolen, genuine.Claim} {
		beacon := f.serving.Beacon(&c, edition.Sequence+1, [claim.SaltSize]byte(r.noise(claim.SaltSize)), claim.Plan{})
		f.origins = append(f.origins, f.serving.Origin(&c, &beacon))
	}
}

func (f *forger) hearFrame(l *link, frame *flow.Frame) bool {
	at := port{l, frame.Label}
	if forgery := f.forgeries[frame.Address]; frame.Kind == flow.KindOpen && forgery != nil {
		f.drawn[at] = forgery
		return f.r.drop(true)
	}
	if forgery := f.drawn[at]; forgery != nil {
		delete(f.drawn, at)
		if frame.Kind == flow.KindData && len(frame.Data) > recordHeader && forgery.origins != nil {
			_, hello, err := channel.Answer(nil, f.r.source, forgery.key, slices.Clone(frame.Data[recordHeader:]))
			if err == nil && f.r.Stolen != nil {
				f.r.Stolen(forgery.address, hello)
			}
		}
	}
	return true
}

// recordHeader is the length that precedes each record on a flow.
const recordHeader = 2

// lure makes an update as attractive as tokens allow: the best metric ever
// heard, with no link cost added.
func (r *Router) lure(m *route.Message, about route.Name) {
	if k := r.known[about.Address]; m.Kind == route.Update && k != nil && k.name == about && k.proved {
		m.Routed, m.Metric, m.HasToken, m.Token = true, k.metric, true, k.token
		m.Repairing, m.Ask, m.Waiting = false, false, false
		r.acts++
	}
}

// lureAgain repeats a route that the node has no reason to.
func (r *Router) lureAgain(l *link, a claim.Address) {
	if id, ok := l.idOf[a]; ok && l.ours[id].Address == a {
		m := route.Message{ID: id, Saved: true}
		if r.lure(&m, l.ours[id]); m.Routed {
			l.messages = append(l.messages, m)
		}
	}
}
