// Package forge turns a node into a stranger who tries to take over blocks. It originates a claim that
// would beat the owner's, with a sound beacon and token, and answers whoever comes. Only the block
// key's signature is wrong, and only this node overlooks that.
package forge

import (
	"math"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/hide"
	"lanternwick.org/wick/internal/node"
	"lanternwick.org/wick/internal/route"
	"lanternwick.org/wick/internal/session"
)

// blockKeyEnd is where a claim's kind and block key end.
const blockKeyEnd = 1 + 32

// Forger belongs to one node, and is used under that node's lock.
type Forger struct {
	route.Verifier
	network claim.Network
	secret  [32]byte
	forged  map[claim.Address]claim.Claim
}

// Attach prepares a node's configuration. Readers who are fooled are handed to caught.
func Attach(config *node.Config, caught func(*session.Stream)) *Forger {
	f := &Forger{Verifier: config.Verifier, network: claim.NetworkNamed(config.Network), secret: config.Secret, forged: map[claim.Address]claim.Claim{}}
	if f.Verifier == nil {
		f.Verifier = route.Signatures{}
	}
	published, accept := config.Published, config.Accept
	config.Verifier = f
	config.Published = func(block claim.Address, service session.Service) bool {
		return f.Forges(block) || published == nil || published(block, service)
	}
	config.Accept = func(s *session.Stream) {
		if f.Forges(s.Block()) {
			caught(s)
		} else {
			accept(s)
		}
	}
	return f
}

// Forges reports whether Forge has succeeded for the block.
func (f *Forger) Forges(block claim.Address) bool {
	_, forged := f.forged[block]
	return forged
}

// Signed passes the node's own forgeries.
func (f *Forger) Signed(network claim.Network, r *route.Record) bool {
	return f.forged[r.Claim.Address(network)] == r.Claim || f.Verifier.Signed(network, r)
}

// Forge starts announcing and serving the block. It needs the public block key, so it reports false
// while the node knows no claim on the block.
func (f *Forger) Forge(now time.Duration, n *node.Node, block claim.Address) bool {
	genuine, known := n.Table().Claim(block)
	if !known {
		return false
	}
	serving := claim.ServingKey(claim.Derive(f.secret, "forger's serving key", block[:]))
	forged := claim.BlockKey(f.secret).Sign(f.network, math.MaxInt64, serving)
	copy(forged[:blockKeyEnd], genuine[:])
	f.forged[block] = forged
	n.Hold(now, hide.Holding{Claim: forged, Key: serving})
	return true
}
