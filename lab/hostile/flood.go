package hostile

import (
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
)

// What a flood adds each second. Records cost their maker about a millisecond
// each, and flows are limited by its uplink.
const (
	recordsPerSecond = 400
	flowsPerSecond   = 4000
	helloSize        = 200
	// A flood of claims or beacons takes turns among this many blocks.
	restlessBlocks = 20
)

func (r *Router) flood(perSecond int, one func()) tactic {
	return tactic{tick: func() {
		for range perSecond * int(TickPeriod) / int(time.Second) {
			one()
		}
	}}
}

// originate has the node spread a door that is valid in every way.
func (r *Router) originate(o claim.Origin) {
	if r.node.Table().Originate(r.now, o) == nil {
		r.acts++
	}
}

// mint signs a record of the block that a secret stands for.
func (r *Router) mint(secret [32]byte, version uint64, after *claim.Beacon) *claim.Record {
	serving := claim.ServingKey(secret)
	c := claim.BlockKey(secret).Sign(r.network, version, serving)
	return &claim.Record{Claim: c, Beacon: serving.Announce(&c, after, claim.Salt(r.noise(claim.SaltSize)), nil, "")}
}

func floodBlocks(r *Router, _ *node.Config) tactic {
	return r.flood(recordsPerSecond, func() { r.push(r.mint(r.secret(), 1, nil)) })
}

// floodDoors mints doors that answer nobody. It announces them past its own
// table, which would soon be full.
func floodDoors(r *Router, _ *node.Config) tactic {
	return r.flood(recordsPerSecond, func() {
		door, _ := claim.NewDoor(r.network, r.secret())
		r.advertise(door)
	})
}

func floodClaims(r *Router, _ *node.Config) tactic {
	secret, version := r.secret(), uint64(0)
	return r.flood(recordsPerSecond, func() {
		version++
		secret[0] = byte(version % restlessBlocks)
		r.push(r.mint(secret, version, nil))
	})
}

func floodBeacons(r *Router, _ *node.Config) tactic {
	secret := r.secret()
	var last *claim.Beacon
	return r.flood(recordsPerSecond, func() {
		secret[0] = (secret[0] + 1) % restlessBlocks
		record := r.mint(secret, 1, last)
		last = &record.Beacon
		r.push(record)
	})
}

// atHerald calls attack with a block's record and one of its heralds, if it names any.
func (r *Router) atHerald(block claim.Address, attack func(record *claim.Record, herald claim.Address)) {
	if record, heralds := r.heralds(block); len(heralds) > 0 {
		attack(record, heralds[r.rand.IntN(len(heralds))])
	}
}

// floodFlows opens flows to the targets' heralds, and says nothing on them.
func floodFlows(r *Router, _ *node.Config) tactic {
	return r.flood(flowsPerSecond, func() {
		r.atHerald(r.Targets[r.rand.IntN(len(r.Targets))], func(_ *claim.Record, herald claim.Address) { r.open(herald, nil) })
	})
}

// floodHellos knocks properly at the first target's heralds, with hellos that
// only its holder can tell from real ones, unless the block is unlisted.
func floodHellos(r *Router, _ *node.Config) tactic {
	proof := leg.SignHello(claim.NewSigner(r.secret()), nil) // well formed, so it takes a whole check
	return r.flood(flowsPerSecond/2, func() {
		r.atHerald(r.Targets[0], func(record *claim.Record, herald claim.Address) {
			door, known := r.node.Table().Claim(herald)
			knock := &leg.Knock{Wish: leg.Wish{Name: leg.OpenName(&record.Claim), Proof: proof}}
			if sealed, err := channel.Seal(r.source, &door, leg.TagKnock, append(fixed.Append(nil, knock), r.noise(helloSize)...)); known && err == nil {
				r.open(herald, asRecord(sealed))
			}
		})
	})
}

// floodHandshakes sends hellos that take a key exchange to reject: to the first
// target's heralds, to one door, and as datagrams to its friends.
func floodHandshakes(r *Router, config *node.Config) tactic {
	tap := r.tapWire(config)
	var door claim.Address
	return r.flood(flowsPerSecond/2, func() {
		if door == (claim.Address{}) {
			if doors := r.node.Table().Doors(nil); len(doors) > 0 {
				door = doors[r.rand.IntN(len(doors))].Address
			}
		}
		r.open(door, asRecord(r.noise(helloSize)))
		r.atHerald(r.Targets[0], func(_ *claim.Record, herald claim.Address) { r.open(herald, asRecord(r.noise(helloSize))) })
		if r.rand.IntN(8) == 0 {
			tap.resendFirst()
		}
	})
}
