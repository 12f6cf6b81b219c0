package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// laterFriends makes each payload look like one from a later release, with unknown kinds in all its parts.
type laterFriends struct{ tunnel.Handler }

func (l laterFriends) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	parts, _ := node.SplitPayload(payload)
	parts.Directory = slices.Concat([]byte{0xff, 0, 1, 0xff}, parts.Directory)
	parts.Frames = slices.Concat([]byte{0x7f, 0, 1, 0xff}, parts.Frames)
	l.Handler.Deliver(now, p, parts.Append([]byte{0x80, 0, 1, 0xff}))
}

func withEverySpareByte(r claim.Record, key claim.ServingKey) *claim.Record {
	copy(r.Beacon[claim.BeaconSize-claim.BeaconSpareSize:], bytes.Repeat([]byte{0xff}, claim.BeaconSpareSize))
	r.Beacon.Sign(key, &r.Claim, r.Masters)
	return &r
}

func TestAMeshWithALaterReleaseAgreesAndServes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 10, 1)
	for _, r := range m.Routers[:5] {
		r.Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler { return laterFriends{h} }
		}
	}
	m.Start()
	owner, later, late := m.Routers[0], m.Routers[3], m.Routers[7]
	block := owner.Claim(2)
	late.Kill()

	record, key := later.Record(block), owner.Held[0].Key
	record.Beacon = key.Announce(&record.Claim, &record.Beacon, record.Beacon.Salt(), record.Beacon.Heralds(), record.Masters)
	want := withEverySpareByte(record, key)
	later.Node.Directory().Offer(want)
	origin, doorKey := claim.NewDoor(nodemesh.Network, m.Secret())
	origin.Beacon = withEverySpareByte(claim.Record{Claim: origin.Claim, Beacon: origin.Beacon}, doorKey).Beacon
	if err := later.Node.Table().Originate(m.Loop.Now(), origin); err != nil {
		t.Fatal(err)
	}
	later.Flush()
	m.Run(5 * time.Second)
	late.Start()
	m.Run(10 * time.Second)

	for _, r := range m.Routers {
		if got := r.Record(block); got != *want || r.Node.Directory().Digest() != owner.Node.Directory().Digest() {
			t.Errorf("router %d has the beacon %x", r.Number, got.Beacon)
		}
		if way := r.Node.Table().Route(origin.Claim.Address(nodemesh.Network), nil); !way.Local && len(way.Hops) == 0 {
			t.Errorf("router %d has no route to the later door", r.Number)
		}
	}
	late.Fetch(block, 100).From(owner, promised)
}

func TestADoorOpensAgainAfterItsRouterHasRunALaterRelease(t *testing.T) {
	t.Parallel()
	m := nodemesh.New(t, 6, 1).Start()
	r := m.Routers[0]
	origin, key := door.Derive(nodemesh.Network, nodemesh.Identity(0), 0)
	origin = key.Originate(&origin.Claim, origin.Beacon.Sequence()+1)
	origin.Beacon = withEverySpareByte(claim.Record{Claim: origin.Claim, Beacon: origin.Beacon}, key).Beacon
	r.Kill()
	if err := m.Routers[3].Node.Table().Originate(m.Loop.Now(), origin); err != nil {
		t.Fatal(err)
	}
	m.Routers[3].Flush()
	m.Run(5 * time.Second)
	address := origin.Claim.Address(nodemesh.Network)
	m.Routers[3].Node.Table().Withdraw(m.Loop.Now(), address)
	m.Routers[3].Flush()

	for start := range 2 { // the second must not raise the number again
		r.Kill()
		m.Run(5 * time.Second)
		r.Start()
		m.Run(10 * time.Second)
		for _, other := range m.Routers[1:] {
			record, _ := other.Node.Table().Record(address)
			if len(other.Node.Table().Route(address, nil).Hops) == 0 || record.Beacon != key.Originate(&origin.Claim, origin.Beacon.Sequence()+1).Beacon {
				t.Errorf("after start %d, router %d has no route, or the beacon %d", start, other.Number, record.Beacon.Sequence())
			}
		}
	}
}
