package run

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// A machine's routers have censusLimit to answer, and as long again for every censusBlocks.
	censusLimit  = time.Minute
	censusBlocks = 25_000
	// A router is asked only if it has been up for this long, and stays up as long again.
	censusMargin workload.Millis = 2000
)

// watchClaims records which claims the routers hold on the watched blocks, at each checkpoint.
func (m *machine) watchClaims(ctx context.Context) {
	watched := m.w.WatchedBlocks()
	for _, at := range record.Checkpoints(m.w) {
		if sleepUntil(ctx, m.timeOf(at)) != nil {
			return
		}
		m.takeViews(ctx, at, watched)
	}
}

// closeBooks records the routers' claims on all other blocks. That is heavy work, so it waits for the last fetch.
func (m *machine) closeBooks(ctx context.Context) {
	m.takeCensus(ctx, m.otherBlocks())
	if m.inquiry != nil {
		m.inquiry.conclude(ctx, m)
	}
}

// otherBlocks lists those that are not watched, or a sample of them that is the same on all machines.
func (m *machine) otherBlocks() (others []int) {
	watched := m.w.WatchedBlocks()
	for block := range m.w.Blocks {
		if _, found := slices.BinarySearch(watched, block); !found {
			others = append(others, block)
		}
	}
	if m.Census == 0 || m.Census >= uint(len(others)) {
		return others
	}
	rand.New(rand.NewPCG(m.Seed, 0)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return slices.Sorted(slices.Values(others[:m.Census]))
}

// askAll calls take, one router at a time, with its best claims on the blocks.
func (m *machine) askAll(ctx context.Context, at workload.Millis, blocks []int, take func(router int, claims []claim.Claim)) {
	addresses := make([]claim.Address, len(blocks))
	for i, block := range blocks {
		addresses[i] = m.keys.addresses[block]
	}
	limited, cancel := context.WithTimeout(ctx, censusLimit*time.Duration(1+len(blocks)/censusBlocks))
	defer cancel()
	var mu sync.Mutex
	err := m.eachRouter(func(r *router) error {
		if len(blocks) == 0 || r.running() == nil || r.hostile() || !m.history.Joined(r.id, r.id, at-censusMargin, at+censusMargin) {
			return nil
		}
		claims, err := r.control.Claims(limited, addresses)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			take(r.id, claims)
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		m.trouble("asking about claims: %v", err)
	}
}

func (m *machine) takeViews(ctx context.Context, at workload.Millis, blocks []int) {
	naming := make([]map[record.ClaimID][]int, len(blocks))
	for i := range naming {
		naming[i] = map[record.ClaimID][]int{}
	}
	m.askAll(ctx, at, blocks, func(router int, claims []claim.Claim) {
		for i := range claims {
			id := record.IDOf(claims[i])
			naming[i][id] = append(naming[i][id], router)
		}
	})
	for i, block := range blocks {
		for id, routers := range naming[i] {
			m.journal.Add(record.View{At: at, Block: block, Claim: id, Routers: routers})
		}
	}
}

func (m *machine) takeCensus(ctx context.Context, blocks []int) {
	censuses := map[string]*record.Census{}
	m.askAll(ctx, m.w.Duration, blocks, func(router int, claims []claim.Claim) {
		hash, missing := sha256.New(), []int(nil)
		for i := range claims {
			hash.Write(claims[i][:])
			if claims[i] == (claim.Claim{}) {
				missing = append(missing, blocks[i])
			}
		}
		digest := fmt.Sprintf("%.8x", hash.Sum(nil))
		if censuses[digest] == nil {
			censuses[digest] = &record.Census{At: m.w.Duration, Digest: digest, Missing: missing}
		}
		censuses[digest].Routers = append(censuses[digest].Routers, router)
	})
	for _, census := range censuses {
		m.journal.Add(census)
	}
}
