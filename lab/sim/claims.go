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

// recordViews asks every running router for its claim on each watched block.
func (p *player) recordViews(at workload.Millis) {
	routers := p.running()
	named := make([]claim.Claim, len(routers))
	for _, block := range p.Workload.WatchedBlocks() {
		if p.blocks[block] == nil {
			continue
		}
		engine.Each(p.Workers, len(routers), func(i int) { named[i], _ = routers[i].node.Table().Claim(p.Address(block)) })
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
	engine.Each(p.Workers, len(routers), func(i int) {
		digest := sha256.New()
		for _, block := range blocks {
			c, ok := routers[i].node.Table().Claim(p.Address(block))
			if digest.Write(c[:]); !ok {
				missing[i] = append(missing[i], block)
			}
		}
		digests[i] = hex.EncodeToString(digest.Sum(nil))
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
