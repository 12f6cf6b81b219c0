package hostile

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
)

// replay announces claims and beacons that have been replaced, and sends the
// first packet of each flow that passes, and old datagrams, a second time.
func replay(r *Router, config *node.Config) tactic {
	type start struct {
		address claim.Address
		data    []byte
	}
	var starts []start
	opened := map[port]claim.Address{}
	tap, said := r.tapWire(config), map[subject]statement{}
	return tactic{
		say: func(l *link, m *route.Message, about route.Name) bool {
			if at := (subject{l, about.Address}); m.Kind == route.Update {
				said[at] = said[at].after(*m, about)
			}
			return true
		},
		hearFrame: func(l *link, f *flow.Frame) bool {
			at := port{l, f.Label}
			if address, ok := opened[at]; ok && f.Kind == flow.KindData {
				starts = append(starts, start{address, slices.Clone(f.Data)})
			}
			if delete(opened, at); f.Kind == flow.KindOpen {
				opened[at] = f.Address
			}
			return true
		},
		tick: func() {
			tap.resend(func(datagram []byte) []byte { return datagram })
			if !r.every(2 * time.Second) {
				return
			}
			for _, s := range starts {
				r.open(s.address, s.data)
			}
			starts = nil
			r.replayRecords(said)
		},
	}
}

type subject struct {
	link    *link
	address claim.Address
}

// statement is enough of the node's updates on a block to say them again.
type statement struct{ proof, last route.Message }

func (s statement) after(m route.Message, about route.Name) statement {
	m.Named, m.Name, m.Record, m.Ask, m.Answer = true, about, nil, false, false
	if m.HasToken {
		s.proof = m
	}
	m.Named, m.HasToken = false, false
	s.last = m
	return s
}

// replayRecords follows each old record with the node's present route. Friends
// would otherwise stop listening on that block, and the router would shut itself out.
func (r *Router) replayRecords(said map[subject]statement) {
	for _, a := range r.knownAddresses() {
		old := r.known[a].older
		if old == nil || old.record == nil {
			continue
		}
		for l := range r.upLinks {
			if s := said[subject{l, a}]; s.proof.Named && s.proof.Name == s.last.Name && l.waiting() < maxWaiting {
				l.announce(route.Message{Record: old.record, Routed: old.proved, Metric: old.metric, HasToken: old.proved, Token: old.token})
				l.messages = append(l.messages, s.proof, s.last)
				r.acts++
			}
		}
	}
}
