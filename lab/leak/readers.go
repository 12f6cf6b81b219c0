package leak

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/leak/analysis"
	"lanternwick.org/wick/lab/workload"
)

// LureBlocks is how many blocks a hostile page makes its reader fetch from.
const LureBlocks = 50

// LuredPerProbe is how many readers are lured in a run, for each time that its observers fetch each block.
const LuredPerProbe = 16

// Lures returns, for so many readers, the fetches that a hostile page makes each begin
// at one moment between two times: one from each block, of a size that stands out.
func Lures(w *workload.Workload, blocks []int, readers int, from, to workload.Millis, seed uint64) (lures [][]workload.Fetch) {
	random := rand.New(rand.NewPCG(seed, 1))
	blocks, readers = blocks[:min(len(blocks), LureBlocks)], min(readers, len(w.Routers))
	for i, reader := range random.Perm(len(w.Routers))[:readers] {
		var lure []workload.Fetch
		for _, block := range blocks {
			at := from + (to-from)*workload.Millis(i)/workload.Millis(readers)
			lure = append(lure, workload.Fetch{At: at, Client: reader, Block: block, Bytes: smallestProbe + random.IntN(lureSizes)})
		}
		if lure != nil {
			lures = append(lures, lure)
		}
	}
	return lures
}

// lureSizes keeps a lure small enough not to fill a slow reader's line.
const lureSizes = 2000

// popularity returns how many fetches the workload's loads are expected to make of each followed block.
func popularity(w *workload.Workload, addresses []claim.Address) map[claim.Address]float64 {
	fetches := map[claim.Address]float64{}
	for _, l := range w.Loads {
		weight, total := func(rank int) float64 { return math.Pow(float64(rank+1), -l.Zipf) }, 0.0
		for rank := range l.Blocks.Count {
			total += weight(rank)
		}
		for rank, address := range addresses[l.Blocks.First:][:l.Blocks.Count] {
			fetches[address] += float64(l.Count()) * weight(rank) / total
		}
	}
	delete(fetches, claim.Address{})
	return fetches
}

// reading scores the guesses at what friends read. The blind guess is the most popular block.
func (t *truth) reading(e *analysis.Evidence, run Run, into map[string][]trial) {
	expected, favourite := popularity(run.Workload, run.Addresses), claim.Address{}
	for _, address := range run.Addresses {
		if expected[address] > expected[favourite] {
			favourite = address
		}
	}
	var visits []analysis.Visit
	var read []claim.Address
	for _, f := range run.Visits {
		if address := run.Addresses[f.Block]; expected[address] > 0 && t.isFriend[f.Client] && !t.colludes[f.Client] {
			visits, read = append(visits, analysis.Visit{Router: f.Client, At: f.At.Duration(), Bytes: f.Bytes}), append(read, address)
		}
	}
	guards := map[claim.Address]claim.Address{}
	for block, guard := range run.Guards {
		guards[run.Addresses[block]] = guard
	}
	library := e.Library(expected, guards)
	var bySize []claim.Address
	if run.Pages != nil {
		pages := map[claim.Address]int{}
		for block, size := range run.Pages {
			pages[run.Addresses[block]] = size
		}
		filled := slices.Clone(visits)
		for i := range filled {
			filled[i].Bytes = pages[read[i]]
		}
		bySize = library.BySize(filled, pages)
	}
	for i, guesses := range library.Reading(visits) {
		if guesses != nil && bySize != nil {
			guesses["friend-size"] = bySize[i]
		}
		blind := 0.0
		if read[i] == favourite {
			blind = 1
		}
		for name, guess := range guesses {
			into[name] = append(into[name], trial{visits[i].Router, guess == read[i], blind})
		}
	}
}

// lured scores the guesses at who read a hostile page.
func (t *truth) lured(e *analysis.Evidence, run Run, into map[string][]trial) {
	var lures []analysis.Lure
	var readers []int
	for _, fetches := range run.Lures {
		if first := fetches[0]; !t.colludes[first.Client] {
			lure := analysis.Lure{At: first.At.Duration()}
			for _, f := range fetches {
				lure.Sizes = append(lure.Sizes, f.Bytes)
			}
			lures, readers = append(lures, lure), append(readers, first.Client)
		}
	}
	for name, guesses := range e.Lured(lures) {
		trials := into[name]
		for i, guess := range guesses {
			trials = append(trials, trial{readers[i], guess == readers[i], 1 / float64(t.friends+t.strangers)})
		}
		into[name] = trials
	}
}

// habits scores the guesses at what the holders of blocks read, among those that read anything.
func (t *truth) habits(e *analysis.Evidence, run Run, into map[string][]trial) {
	const name, approach = "owner-reads", 2 * time.Second
	visits := map[int][]workload.Fetch{}
	for _, f := range run.Visits {
		visits[f.Client] = append(visits[f.Client], f)
	}
	for i, guess := range e.Habits() {
		if holder := t.holders[i][0]; len(visits[holder]) > 0 {
			hit := guess != nil && slices.ContainsFunc(visits[holder], func(f workload.Fetch) bool {
				return run.Addresses[f.Block] == guess.Block && f.At.Duration() <= guess.At && guess.At < f.At.Duration()+approach
			})
			into[name] = append(into[name], trial{cluster: holder, hit: hit})
		}
	}
}

// recognised scores two sites at picking the same reader out of a hundred other visitors.
func (t *truth) recognised(e *analysis.Evidence, run Run, into map[string][]trial) {
	const others = 100
	var visits [2][]analysis.Visit
	for site, fetches := range run.Pairs {
		for _, f := range fetches {
			visits[site] = append(visits[site], analysis.Visit{At: f.At.Duration(), Bytes: f.Bytes})
		}
	}
	candidates := func(visit int) []int {
		random := rand.New(rand.NewPCG(uint64(visit), 2))
		crowd := slices.DeleteFunc(random.Perm(len(visits[1])), func(other int) bool { return other == visit })
		crowd = crowd[:min(len(crowd), others)]
		return slices.Insert(crowd, random.IntN(len(crowd)+1), visit)
	}
	for name, guesses := range e.Recognise(visits[0], visits[1], candidates) {
		for i, guess := range guesses {
			into[name] = append(into[name], trial{run.Pairs[0][i].Client, guess == i, 1 / float64(min(len(guesses), others+1))})
		}
	}
}
