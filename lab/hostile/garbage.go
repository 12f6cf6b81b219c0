package hostile

import (
	"net/netip"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// garbage sends, beside the node's own traffic, random payloads and damaged
// copies of its messages, frames and datagrams.
func garbage(r *Router, config *node.Config) tactic {
	tap := r.tapWire(config)
	return tactic{
		say: func(l *link, m *route.Message, _ claim.Address) bool {
			if r.rand.IntN(8) == 0 {
				l.send(node.AppendRouting(nil, r.damage(new(route.Encoder).Append(nil, m))))
			}
			return true
		},
		hearNews: func(l *link, m *directory.Message) bool {
			if r.rand.IntN(8) == 0 {
				l.send(node.AppendDirectory(nil, r.damage(m.Append(nil))))
			}
			return true
		},
		sayFrame: func(l *link, f *flow.Frame) bool {
			if r.rand.IntN(64) == 0 {
				l.send(r.damage(f.Append(nil)))
			}
			return true
		},
		tick: func() {
			tap.resend(r.damage)
			for l := range r.upLinks {
				noise := r.noise(1 + r.rand.IntN(tunnel.MaxDatagram))
				l.send(noise)
				l.send(node.AppendRouting(nil, noise[:len(noise)/2]))
				l.send(node.AppendDirectory(nil, noise[:len(noise)/2]))
				l.send(append([]byte{byte(flow.KindOpen) + noise[0]%5}, noise...))
			}
		},
	}
}

// damage truncates, lengthens or changes bytes, and never leaves none.
func (r *Router) damage(bytes []byte) []byte {
	r.acts++
	at := r.rand.IntN(len(bytes))
	switch r.rand.IntN(3) {
	case 0:
		return bytes[:at+1]
	case 1:
		return append(bytes, r.noise(r.rand.IntN(tunnel.MaxDatagram))...)
	default:
		bytes[at] ^= 1 << r.rand.IntN(8)
		return bytes
	}
}

// tap keeps some of the datagrams that the node's tunnels have sent.
type tap struct {
	tunnel.Wire
	r    *Router
	kept []sent
}

type sent struct {
	to       netip.AddrPort
	datagram []byte
}

// The first datagrams are handshakes, and are kept for good.
const (
	keptFirst = 8
	keptAll   = 64
)

func (r *Router) tapWire(config *node.Config) *tap {
	t := &tap{Wire: config.Wire, r: r}
	config.Wire = t
	return t
}

func (t *tap) Send(to netip.AddrPort, datagram []byte) {
	if len(t.kept) < keptAll {
		t.kept = append(t.kept, sent{to, slices.Clone(datagram)})
	} else if t.r.rand.IntN(keptAll) == 0 {
		t.kept[keptFirst+t.r.rand.IntN(keptAll-keptFirst)] = sent{to, slices.Clone(datagram)}
	}
	t.Wire.Send(to, datagram)
}

func (t *tap) resend(change func([]byte) []byte) { t.resendOf(t.kept, change) }

// resendFirst repeats a handshake.
func (t *tap) resendFirst() {
	t.resendOf(t.kept[:min(len(t.kept), keptFirst)], func(datagram []byte) []byte { return datagram })
}

func (t *tap) resendOf(kept []sent, change func([]byte) []byte) {
	if len(kept) == 0 {
		return
	}
	old, buf := kept[t.r.rand.IntN(len(kept))], t.Buffer()
	t.Wire.Send(old.to, buf[:copy(buf[:tunnel.MaxDatagram], change(slices.Clone(old.datagram)))])
	t.r.acts++
}
