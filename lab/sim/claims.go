package sim

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/workload"
)

func (s *Sim) running() []*Router {
	return slices.DeleteFunc(slices.Clone(s.routers), func(r *Router) bool { return r.node == nil || r.paused })
}

// claimOn returns the best claim that is durable on the router's disk, or zero.
func (r *Router) claimOn(a claim.Address) claim.Claim {
	if record := r.disk.store.Peek(a); record != nil {
		return record.Claim
	}
	return claim.Claim{}
}

// recordViews asks every running router for its claim on each watched block.
func (p *player) recordViews(at workload.Millis) {
	routers := p.running()
	named := make([]claim.Claim, len(routers))
	for _, block := range p.Workload.WatchedBlocks() {
		if p.blocks[block] == nil {
			continue
		}
		engine.Each(p.Workers, len(routers), func(i int) { named[i] = routers[i].claimOn(p.Address(block)) })
		for _, group := range groups(named) {
			p.journal.Add(record.View{At: at, Block: block, Claim: record.IDOf(named[group[0]]), Routers: numbers(routers, group)})
		}
	}
}

// recordCensus compares the running routers' claims on all other blocks.
func (p *player) recordCensus() {
	routers, watched := p.running(), p.Workload.WatchedBlocks()
	blocks := slices.DeleteFunc(p.Followed(), func(block int) bool {
		_, found := slices.BinarySearch(watched, block)
		return found
	})
	digests, missing := make([]string, len(routers)), make([][]int, len(routers))
	// Routers whose directories are alike need only one look.
	wholes := make([]claim.Hash, len(routers))
	engine.Each(p.Workers, len(routers), func(i int) { wholes[i] = routers[i].node.Directory().Digest() })
	alike := groups(wholes)
	engine.Each(p.Workers, len(alike), func(i int) {
		digest, lacks := sha256.New(), []int(nil)
		for _, block := range blocks {
			c := routers[alike[i][0]].claimOn(p.Address(block))
			if digest.Write(c[:]); c == (claim.Claim{}) {
				lacks = append(lacks, block)
			}
		}
		sum := hex.EncodeToString(digest.Sum(nil))
		for _, position := range alike[i] {
			digests[position], missing[position] = sum, lacks
		}
	})
	for _, group := range groups(digests) {
		p.journal.Add(record.Census{At: p.millis(p.Now()), Digest: digests[group[0]], Missing: missing[group[0]], Routers: numbers(routers, group)})
	}
}

// groups returns the positions of equal values, in order of first appearance.
func groups[T comparable](values []T) (found [][]int) {
	index := map[T]int{}
	for i, value := range values {
		group, ok := index[value]
		if !ok {
			group, index[value], found = len(found), len(found), append(found, nil)
		}
		found[group] = append(found[group], i)
	}
	return found
}

func numbers(routers []*Router, positions []int) []int {
	list := make([]int, len(positions))
	for i, position := range positions {
		list[i] = routers[position].Number
	}
	return list
}
