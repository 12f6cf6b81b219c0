package warm

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
)

type trusting struct{ claim.Signatures }

func (trusting) Signed(claim.Network, *claim.Record) bool { return true }

func record(block int, version byte) *claim.Record {
	r := &claim.Record{Claim: claim.Claim{0: 1, 40: version}}
	binary.BigEndian.PutUint64(r.Claim[1:], uint64(block))
	return r
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestRoutersThatLearnTheSameShareIt(t *testing.T) {
	long.Test(t)
	const routers, blocks, changes = 200, 25_000, 200
	full := NewStore()
	records := make([]*claim.Record, blocks)
	for i := range records {
		records[i] = record(i, 1)
	}
	full.Preload(claim.Network{}, records...)
	before := heap()

	directories := make([]*directory.Directory, routers)
	var running sync.WaitGroup
	for i := range directories {
		running.Go(func() {
			loop := new(sched.Loop)
			d := directory.New(directory.Config{Store: full.Clone(), Verifier: trusting{}, Loop: loop, Rand: rand.NewChaCha8([32]byte{})})
			for _, block := range rand.Perm(changes) {
				d.Offer(record(block, 2))
				for loop.Advance(loop.Now() + time.Second); loop.Deadline() <= loop.Now(); {
					loop.Run()
				}
			}
			directories[i] = d
		})
	}
	running.Wait()
	const limit = 60_000
	each := (heap() - before) / routers
	// The pool's cleanups run in the background, after a collection.
	for giveUp := time.Now().Add(10 * time.Second); each > limit && time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		each = (heap() - before) / routers
	}
	t.Log(each, "bytes a router")
	for _, d := range directories {
		if d.Digest() != directories[0].Digest() || !d.Outranks(records[0].Claim.Address(claim.Network{}), &records[0].Claim) || each > limit {
			t.Fatalf("%d bytes a router, %+v", each, d.Stats())
		}
	}
	if untouched := directory.New(directory.Config{Store: full, Rand: rand.NewChaCha8([32]byte{})}); untouched.Digest() == directories[0].Digest() {
		t.Error("the clones changed their source")
	}
}
