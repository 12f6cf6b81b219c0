package node_test

import (
	"encoding/binary"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// minted returns a record without signatures, which would take most of a test's time.
func minted(block, version int) *claim.Record {
	r := &claim.Record{Claim: claim.Claim{1}}
	binary.BigEndian.PutUint64(r.Claim[1:], uint64(block))
	binary.BigEndian.PutUint64(r.Claim[33:], uint64(version))
	return r
}

type believesMinted struct{ claim.Signatures }

func (v believesMinted) Signed(n claim.Network, r *claim.Record) bool {
	return r.Beacon == claim.Beacon{} || v.Signatures.Signed(n, r)
}

func TestAnOwnersSecondRekeyPassesAFloodOfOlderBlocks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const blocks = 30_000
	m, records := nodemesh.New(t, 3, 1), make([]*claim.Record, blocks)
	for i := range records {
		records[i] = minted(i, 1)
	}
	for _, r := range m.Routers {
		r.Archive.Preload(nodemesh.Network, records...)
		r.Adjust = func(c *node.Config) { c.Verifier = believesMinted{} }
	}
	owner, key, n := m.Start().Routers[0], claim.BlockKey(m.Secret()), 0
	flood := func(d time.Duration, done func() bool) bool {
		for end := m.Loop.Now() + d; !done() && m.Loop.Now() < end; m.Run(10 * time.Millisecond) {
			for _, r := range m.Routers[1:] {
				for range 5 {
					r.Node.Directory().Offer(minted(n%blocks, 2+n/blocks))
					n++
				}
				r.Flush()
			}
		}
		return done()
	}
	block := owner.Hold(m.Holding(key, 1, 2))
	if !flood(time.Minute, func() bool { return m.Routers[1].Node.Directory().Stats().TurnedAway > 0 }) {
		t.Fatal("the flood has filled no ration")
	}
	newer, began := m.Holding(key, 2, 2), m.Loop.Now()
	owner.Node.Hold(began, newer)
	owner.Flush()
	if !flood(10*time.Second, func() bool {
		return owner.Node.Block(block).Saved && m.Routers[1].Node.Directory().Holds(block, &newer.Claim) && m.Routers[2].Node.Directory().Holds(block, &newer.Claim)
	}) {
		t.Fatal("the rekey has not arrived")
	}
	t.Log("it took", m.Loop.Now()-began)
	m.Routers[2].Fetch(block, 1).From(owner, promised)
}
