package hostile

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
)

// What a flood adds each second. Records cost their maker about a millisecond
// each, and flows are limited by its uplink.
const (
	recordsPerSecond = 400
	flowsPerSecond   = 4000
	helloSize        = 200
	// A flood of beacons takes turns among this many blocks.
	restlessBlocks = 20
)

func (r *Router) flood(perSecond int, one func()) tactic {
	return tactic{tick: func() {
		for range perSecond * int(TickPeriod) / int(time.Second) {
			one()
		}
	}}
}

// originate has the node spread a record that is valid in every way.
func (r *Router) originate(o claim.Origin) {
	if r.node.Table().Originate(r.now, o) == nil {
		r.acts++
	}
}

// mint signs a beacon for the block that a secret stands for.
func (r *Router) mint(secret [32]byte, sequence uint32) claim.Origin {
	serving := claim.ServingKey(secret)
	c := claim.BlockKey(secret).Sign(r.network, 1, serving)
	beacon := serving.Beacon(&c, sequence, [claim.SaltSize]byte(r.noise(claim.SaltSize)), claim.Plan{})
	return serving.Origin(&c, &beacon)
}

func floodBlocks(r *Router, _ *node.Config) tactic {
	return r.flood(recordsPerSecond, func() { r.originate(r.mint(r.secret(), 1)) })
}

// floodDoors mints doors that answer nobody.
func floodDoors(r *Router, _ *node.Config) tactic {
	return r.flood(recordsPerSecond, func() {
		door, _ := claim.NewDoor(r.network, r.secret())
		r.originate(door)
	})
}

func floodBeacons(r *Router, _ *node.Config) tactic {
	secret, sequence := r.secret(), uint32(0)
	return r.flood(recordsPerSecond, func() {
		sequence++
		secret[0] = byte(sequence % restlessBlocks)
		r.originate(r.mint(secret, sequence))
	})
}

// floodFlows opens flows to the targets, and says nothing on them.
func floodFlows(r *Router, _ *node.Config) tactic {
	return r.flood(flowsPerSecond, func() { r.open(r.Targets[r.rand.IntN(len(r.Targets))], nil) })
}

// floodHandshakes sends hellos that take a key exchange to reject: to the first
// target, to one door, and as datagrams to its friends.
func floodHandshakes(r *Router, config *node.Config) tactic {
	tap := r.tapWire(config)
	var door claim.Address
	return r.flood(flowsPerSecond/2, func() {
		if door == (claim.Address{}) {
			if doors := r.node.Table().Doors(nil); len(doors) > 0 {
				door = doors[r.rand.IntN(len(doors))].Address
			}
		}
		for _, to := range []claim.Address{r.Targets[0], door} {
			r.open(to, append(binary.BigEndian.AppendUint16(nil, helloSize), r.noise(helloSize)...))
		}
		if r.rand.IntN(8) == 0 {
			tap.resendFirst()
		}
	})
}
