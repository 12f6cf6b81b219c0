// Package study runs leak experiments in the simulator: a workload's mesh with
// more observers, longer churn or hostile doors than the file itself has.
package study

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// Study is one experiment.
type Study struct {
	Options sim.Options // Follow is set by Run. Observers have no link to an unlisted block.
	// Shares are the sizes of coalitions to score. The largest share of routers
	// keeps logs, and is split into as many coalitions of each size as fit, up to four.
	Shares []float64
	// Coalitions, if set, has enough routers keep logs to make this many of the largest size.
	Coalitions int
	// Owners is how many holders are followed, with up to Each blocks, or two. The
	// largest holder is always among them, with up to Largest.
	Owners, Each, Largest int
	Probes                int // fetches of each block by each of the smallest coalitions
	// Flood, if set, has observers begin so many downloads of each block at once, five times over. Its probes come meanwhile.
	Flood int
	// Shared is the percentage of those downloads, and of Pages, that ask for the same document of their block.
	Shared int
	// Depots gives every block a depot, with all the documents that its readers share.
	Depots bool
	// AllBlocks has the workload's other blocks exist and be read too, though their holders are not sought.
	AllBlocks bool
	// Lured is how many readers a hostile page makes fetch from many blocks at once.
	Lured int
	// Followed, if set, gives each sought block a second holder, which meets the first and copies so many changes from it.
	Followed int
	// Relay has that follower lack the files, so that it relays what readers ask of it.
	Relay bool
	// Unmet leaves out all traffic between the two, which a long study of signposts does not need.
	Unmet bool
	// Paired is how many readers visit two sites of the first coalition, which also runs their guard.
	Paired int

	// Length, if set, replaces the workload's loads and events with churn: each
	// router but the observers fails after Uptime and is back after Downtime, on average.
	Length, Uptime, Downtime time.Duration
	// Sleepers is the percentage of those that are away for half of the Length instead, in two spells on average.
	Sleepers int
	// Pages is how many pages the mesh's members fetch each second meanwhile, of any of the workload's blocks.
	Pages int
	// PageSizes gives each block's page a size of its own, as real sites have.
	PageSizes bool
	// NoFiller leaves those pages at their own sizes, as sites of release 0.3.1 do.
	NoFiller bool

	// Split, if set, cuts each holder off for so long, with up to Island of the routers nearest to it.
	Split  time.Duration
	Island int

	// ClaimLate has the followed blocks claimed one by one in the first quarter
	// of the run, each by one holder, and not all at the mesh's start.
	ClaimLate bool
	// OwnVisit has each such holder fetch its new block before anyone else does.
	OwnVisit bool

	// Trust has every router let two of its friends carry its first legs, neither an observer.
	Trust bool

	// OpenDoors has every observer open a door, and Mint gives each so many more.
	OpenDoors bool
	Mint      int
	// Crash has every other observer fail for a third of the run, and the rest for another third.
	Crash bool
	// Mute has observers swallow the keepalives of every leg that reaches them, after a while.
	Mute bool
	// Undercut has observers add only 1 to the metrics that they pass on, which draws legs to them.
	Undercut bool
	// Steer has observers hold back the routes to other doors than theirs for so long after a tunnel comes up.
	Steer time.Duration

	Progress func(at, length time.Duration)
}

const maxCoalitions = 4

// plan is what follows from a study and a workload.
type plan struct {
	w                     *workload.Workload // its observers are all who keep logs
	coalitions            map[float64][][]int
	undercutters          []int
	sought, follow        []int            // blocks
	visits                []workload.Fetch // of the loads
	pages                 []int            // sizes, by block
	filled                bool             // they get filler
	followed              []sim.Followed
	lures                 [][]workload.Fetch
	pairs                 [2][]workload.Fetch
	siteHolder, siteGuard int              // of the paired sites
	fetches               []workload.Fetch // all, in order
}

func (s *Study) plan(base *workload.Workload) *plan {
	w, random := *base, rand.New(rand.NewPCG(s.Options.Seed, 4))
	p := &plan{w: &w, coalitions: map[float64][][]int{}, sought: s.sample(base, random)}
	if p.follow = p.sought; s.AllBlocks {
		p.follow = make([]int, len(w.Blocks))
		for block := range p.follow {
			p.follow[block] = block
		}
	}
	recruits, most := recruit(base, random), slices.Max(s.Shares)*float64(max(s.Coalitions, 1))
	for _, share := range s.Shares {
		count := min(int(most/share+0.01), max(s.Coalitions, maxCoalitions))
		for i := range count {
			p.coalitions[share] = append(p.coalitions[share], recruits.between(most*float64(i)/float64(count), share))
		}
	}
	w.Observers = recruits.between(0, most)
	if s.Undercut {
		p.undercutters = w.Observers
	}

	if s.Length > 0 {
		w.Duration, w.Loads = workload.ToMillis(s.Length), nil
		w.Events = s.churn(&w, random)
	}
	firstProbe := workload.Millis(0)
	if s.ClaimLate {
		firstProbe = w.Duration / 4
		p.claimBefore(firstProbe, s.OwnVisit, random)
	}
	if s.OwnVisit {
		firstProbe += 2 * ownVisitAfter
	}
	lastProbe := w.Duration - workload.ToMillis(fetchDeadline)
	if s.Pages > 0 {
		w.Loads = []workload.Load{{
			Name: "pages", Start: firstProbe, End: lastProbe, PerS: s.Pages, Seed: s.Options.Seed,
			Blocks: workload.BlockRange{Count: len(w.Blocks)}, Zipf: pageZipf, Sizes: []workload.Size{{Bytes: pageBytes, Weight: 1}},
		}}
		if s.Shared > 0 {
			w.Loads[0].Documents, w.Loads[0].UniquePercent = 1, 100-s.Shared
		}
	}
	if s.Followed > 0 {
		p.addFollowers(s.Followed, s.Relay, firstProbe, lastProbe, random)
	}
	if s.Split > 0 {
		p.split(workload.ToMillis(s.Split), s.Island, random)
	}
	if s.Crash {
		crash(&w)
	}
	p.visits = slices.DeleteFunc(w.Fetches(), func(f workload.Fetch) bool {
		_, followed := slices.BinarySearch(p.follow, f.Block)
		return !followed || f.Bytes > backgroundBytes
	})
	if s.PageSizes {
		p.sizePages(random)
		p.filled = !s.NoFiller
	}
	p.lures = leak.Lures(&w, p.sought, s.Lured, firstProbe, lastProbe, s.Options.Seed)
	p.fetches = slices.Concat(p.fetches, p.visits, slices.Concat(p.lures...))
	if s.Paired > 0 {
		p.pair(p.coalitions[slices.Min(s.Shares)][0], s.Paired, firstProbe, lastProbe, random)
	}
	if s.Flood > 0 {
		s.flood(p, firstProbe, lastProbe, random)
	} else {
		s.probe(p, p.sought, firstProbe, lastProbe, s.Options.Seed)
	}
	slices.SortStableFunc(p.fetches, func(a, b workload.Fetch) int { return int(a.At - b.At) })
	p.mint(s.Mint)
	return p
}

func (s *Study) probe(p *plan, blocks []int, from, to workload.Millis, seed uint64) {
	probing := *p.w
	for i, coalition := range p.coalitions[slices.Min(s.Shares)] {
		probing.Observers = coalition
		p.fetches = append(p.fetches, leak.Probes(&probing, blocks, s.Probes, from, to, seed+uint64(i))...)
	}
}

// flood has the blocks take turns. Each download has a size of its own, by which observers know it.
func (s *Study) flood(p *plan, from, to workload.Millis, random *rand.Rand) {
	const leastBytes, bursts, gap = 80 << 10, 5, 4000
	for i, block := range p.sought {
		at := from + (to-from-bursts*gap)*workload.Millis(i)/workload.Millis(len(p.sought))
		for n := range bursts * s.Flood {
			f := workload.Fetch{
				At: at + workload.Millis(n/s.Flood*gap+random.IntN(gap/4)), Block: block,
				Client: p.w.Observers[random.IntN(len(p.w.Observers))], Bytes: leastBytes + random.IntN(leastBytes),
			}
			if n*s.Shared%100 < s.Shared {
				f.Document, f.Bytes = 1, leastBytes*3/2
			}
			p.fetches = append(p.fetches, f)
		}
		s.probe(p, []int{block}, at, at+bursts*gap, random.Uint64())
	}
}

// backgroundBytes leaves out the long downloads, which cost most to simulate.
// That helps observers: their clocks meet shorter queues.
const backgroundBytes = 100 << 10

// The pages of a study with churn are like those of the workloads.
const (
	pageBytes = 50 << 10
	pageZipf  = 0.8
)

// sample spreads the followed blocks over many holders, since one holder's blocks are named together.
func (s *Study) sample(w *workload.Workload, random *rand.Rand) (follow []int) {
	held := map[int][]int{}
	for block, b := range w.Blocks {
		if len(b.Holders) > 0 {
			held[b.Holders[0]] = append(held[b.Holders[0]], block)
		}
	}
	holders := slices.Sorted(maps.Keys(held))
	if len(holders) == 0 {
		return []int{}
	}
	largest := slices.MaxFunc(holders, func(a, b int) int { return len(held[a]) - len(held[b]) })
	random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	for _, holder := range append(holders[:min(len(holders), s.Owners)], largest) {
		limit := cmp.Or(s.Each, 2)
		if holder == largest {
			limit = s.Largest
		}
		follow = append(follow, held[holder][:min(len(held[holder]), limit)]...)
	}
	slices.Sort(follow)
	return slices.Compact(follow)
}

// sharedDocuments returns what gives each block's.
func (p *plan) sharedDocuments() func(block int) []workload.Fetch {
	documents := map[int][]workload.Fetch{}
	for _, f := range p.fetches {
		d := workload.Fetch{Block: f.Block, Service: f.Service, Bytes: f.Bytes, Document: f.Document, Text: f.Text}
		if d.Document > 0 && !slices.Contains(documents[d.Block], d) {
			documents[d.Block] = append(documents[d.Block], d)
		}
	}
	return func(block int) []workload.Fetch { return documents[block] }
}

// Run simulates the study, and leaves the observers' logs in dir.
func (s *Study) Run(ctx context.Context, base *workload.Workload, dir string) error {
	p, options := s.plan(base), s.Options
	if options.Follow = p.follow; !options.Public {
		options.Strangers = p.w.Observers
	}
	options.Unfilled = func(block, size int) bool { return !p.filled || size != p.pages[block] }
	if s.Depots {
		options.Depots = p.sharedDocuments()
	}
	hostileDoors, siteGuard := map[claim.Address]bool{}, claim.Address{}
	options.Configure = func(r *sim.Router, config *node.Config) {
		_, observes := slices.BinarySearch(p.w.Observers, r.Number)
		config.Hiding.ForceDoor = observes && (s.OpenDoors || s.Mint > 0 || s.Paired > 0 && r.Number == p.siteGuard)
		if s.Paired > 0 && r.Number == p.siteHolder {
			config.Hiding.FirstGuard = siteGuard
		}
		if observes {
			config.Hiding.Undercut = s.Undercut
			config.Hiding.NoEntry = false // an observer's log tells its own sessions by their branches
			config.Intercept = func(h tunnel.Handler) tunnel.Handler {
				if s.Mute {
					h = mute(h)
				}
				if s.Steer > 0 {
					h = &steerer{h, s.Steer, claim.NetworkNamed(config.Network), hostileDoors, map[tunnel.PeerID]*steered{}}
				}
				return h
			}
		}
		if s.Options.Configure != nil {
			s.Options.Configure(r, config)
		}
	}
	recording := Record(&options, p.w.Observers)
	recording.Lures = p.lures
	mesh := sim.New(p.w, options)
	for _, observer := range p.w.Observers {
		hostileDoors[mesh.Router(observer).Door()] = true
	}
	siteGuard = mesh.Router(p.siteGuard).Door()
	if s.AllBlocks {
		recording.Watch = map[claim.Address]bool{}
		for _, block := range p.sought {
			recording.Watch[mesh.Address(block)] = true
		}
	}
	if !s.Unmet {
		mesh.Meet(p.followed)
	}
	mesh.Schedule(p.w.Steps())
	if s.Trust {
		trustFriends(mesh)
	}
	const steps = 20
	fetches := p.fetches
	for step := range workload.Millis(steps + 1) {
		at := p.w.Duration * step / steps
		due, _ := slices.BinarySearchFunc(fetches, at, func(f workload.Fetch, at workload.Millis) int { return int(f.At - at) })
		Fetch(mesh, fetches[:due])
		fetches = fetches[due:]
		mesh.RunUntil(mesh.Time(at))
		mesh.Entries()
		if s.Progress != nil {
			s.Progress(at.Duration(), p.w.Duration.Duration())
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return recording.Save(mesh, dir)
}

// Score analyses the logs that Run left in dir, and returns results for each of Shares.
func (s *Study) Score(base *workload.Workload, dir string) ([]*leak.Results, error) {
	manifest, logs, err := observe.Load(dir)
	if err != nil {
		return nil, err
	}
	p := s.plan(base)
	if len(logs) == 0 || len(manifest.Addresses) != len(p.w.Blocks) {
		return nil, fmt.Errorf("%s holds no observers' logs of this workload", dir)
	}
	var results []*leak.Results
	for _, share := range s.Shares {
		scorer := leak.NewScorer()
		for _, coalition := range p.coalitions[share] {
			scorer.Add(p.seenBy(coalition, manifest, logs))
		}
		results = append(results, scorer.Results())
	}
	return results, nil
}

func (p *plan) seenBy(coalition []int, manifest observe.Manifest, logs []*observe.Log) leak.Run {
	w := *p.w
	w.Observers = coalition
	run := leak.Run{Workload: &w, Manifest: manifest, Logs: logs, Visits: p.visits, Demand: p.fetches, Sought: p.sought, Undercutters: p.undercutters}
	for _, size := range p.pages {
		if p.filled {
			size = sim.FilledSize(size)
		}
		run.Pages = append(run.Pages, size)
	}
	if slices.Contains(coalition, p.siteGuard) {
		run.Pairs = p.pairs
	}
	return run
}

// AddTo pools the trials of the study's first coalition with those of other studies.
func (s *Study) AddTo(scorer *leak.Scorer, base *workload.Workload, dir string) error {
	manifest, logs, err := observe.Load(dir)
	if err != nil {
		return err
	}
	p := s.plan(base)
	scorer.Add(p.seenBy(p.coalitions[s.Shares[0]][0], manifest, logs))
	return nil
}
