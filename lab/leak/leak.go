// Package leak measures what a workload's observers learn about owners and readers. Package
// analysis makes the guesses; this one holds the truth, and only scores them.
package leak

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/leak/analysis"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/workload"
)

// Results holds every analysis's score. Whatever could not be measured is nil.
type Results struct {
	Coalitions int `json:"coalitions"` // sets of observers whose trials are pooled
	// Naming is how often the first guess at a block's holder is right.
	Naming map[string]Naming `json:"naming"`
	// Linking is how often the guess at another block of the same holder is
	// right, for blocks that have one.
	Linking map[string]*Share `json:"linking"`
	// Pairing is how often they name both holders of a block, or the second if they are told one.
	Pairing map[string]*Share `json:"pairing"`
	// Signposts is how often they name a follower by the times at which it has missed a change.
	Signposts *Share `json:"signposts"`
	// Owning is how well the observers tell their friends that hold a block from those that hold none.
	Owning map[string]*Separation `json:"owning"`
	// Messages is how well they tell a holder's routing message from anyone else's.
	Messages map[string]*Separation `json:"messages"`
	// Readers is how often they name the block that a friend reads, the router that reads a site, or what a block's holder reads.
	Readers map[string]*Share `json:"readers"`
}

// Naming is one analysis's score on the blocks of members who run no observer, and on some groups of them.
type Naming struct {
	All           *Share `json:"all"`
	Friends       *Share `json:"friends"` // some holder is an observer's friend
	Strangers     *Share `json:"strangers"`
	OneHolder     *Share `json:"one_holder"`
	TwoHolders    *Share `json:"two_holders"` // or more
	LargestHolder *Share `json:"largest_holder"`
	Busy          *Share `json:"busy"` // its demand fills a link of its leg
}

// Scorer pools the trials of several coalitions in one mesh, for narrower intervals.
// Where they all guess alike, the intervals allow for it.
type Scorer struct {
	coalitions int
	naming     map[string]*[groupCount][]trial
	linking    map[string][]trial
	pairing    map[string][]trial
	signposts  []trial
	owning     map[string][]scored
	messages   map[string][]scored
	readers    map[string][]trial
}

// The groups of Naming.
const (
	groupAll = iota
	groupFriends
	groupStrangers
	groupOneHolder
	groupTwoHolders
	groupLargestHolder
	groupBusy
	groupCount
)

// NewScorer returns a scorer with no trials.
func NewScorer() *Scorer {
	return &Scorer{
		naming: map[string]*[groupCount][]trial{}, linking: map[string][]trial{}, pairing: map[string][]trial{},
		owning: map[string][]scored{}, messages: map[string][]scored{}, readers: map[string][]trial{},
	}
}

// Run is what happened in one mesh.
type Run struct {
	Workload *workload.Workload
	observe.Manifest
	Logs []*observe.Log
	// Visits are the fetches of the workload's loads that were made.
	Visits []workload.Fetch
	// Demand is all the fetches that were made, by observers too.
	Demand []workload.Fetch
	// Pairs holds, for each of two sites that observers run, one visit by each of the same readers.
	Pairs [2][]workload.Fetch
	// Pages, if set, gives by block the size of its one page with its filler, which observers have fetched too.
	Pages []int
	// Undercutters are the routers that leave their own links out of their metrics.
	Undercutters []int
	// Sought, if set, lists in ascending order the only blocks whose holders are guessed.
	Sought []int
}

// Evaluate scores the observers of a run that played its whole workload.
func Evaluate(w *workload.Workload, manifest observe.Manifest, logs []*observe.Log) *Results {
	s := NewScorer()
	fetches := w.Fetches()
	s.Add(Run{Workload: w, Manifest: manifest, Logs: logs, Visits: fetches, Demand: fetches})
	return s.Results()
}

// Add runs every analysis on the logs of the workload's observers, and ignores other logs.
func (s *Scorer) Add(run Run) {
	w := run.Workload
	m := friendmap.New(w, node.LinkCost)
	m.Levy(run.Tolls)
	m.Undercut(run.Undercutters)
	t := newTruth(run, m)
	s.coalitions++
	logs := slices.DeleteFunc(slices.Clone(run.Logs), func(l *observe.Log) bool { return !slices.Contains(w.Observers, l.Router) })
	e := analysis.Pool(m, logs, run.Directory, t.addresses, t.others)
	t.findBusy(run, m, e)

	traffic, named := e.MatchTraffic(), e.Routing()
	maps.Copy(named, e.Flows())
	maps.Copy(named, traffic.Guesses())
	named["traffic-guards"] = traffic.Guards()
	named["traffic-and-uptime"] = traffic.WithUptime()
	named["traffic-uptime"] = e.Uptime(nil)
	// Three analyses are told more than the logs. They are bounds for observers who see every outage, measure each leg's width
	// without error, or also notice every friend's line that their visits fill.
	named["traffic-uptime-if-public"] = e.Uptime(outages(w))
	named["traffic-width"] = traffic.WithWidth(t.ofFirstHolders(t.legKbit))
	named["traffic-full-line"] = traffic.WithFullLine(t.ofFirstHolders(t.legKbit), t.ofFirstHolders(t.feltLine))

	for name, guesses := range named {
		if s.naming[name] == nil {
			s.naming[name] = new([groupCount][]trial)
		}
		t.naming(guesses, s.naming[name])
	}
	for name, partners := range e.Partners(traffic) {
		s.linking[name] = append(s.linking[name], t.linking(partners)...)
	}
	for name, scores := range e.Ownership(named) {
		for router, score := range scores {
			s.owning[name] = append(s.owning[name], scored{router, score, t.held[router] > 0})
		}
	}
	for name, cases := range t.classify(e) {
		s.messages[name] = append(s.messages[name], cases...)
	}
	t.pairing(traffic.Talks(), s.pairing)
	s.signposts = append(s.signposts, t.signposts(e, outages(w))...)
	t.reading(e, run, s.readers)
	t.lured(e, run, s.readers)
	t.habits(e, run, s.readers)
	t.recognised(e, run, s.readers)
}

// Results sums up the trials so far.
func (s *Scorer) Results() *Results {
	return &Results{
		Coalitions: s.coalitions,
		Naming: mapValues(s.naming, func(g *[groupCount][]trial) Naming {
			return Naming{
				shareOf(g[groupAll]), shareOf(g[groupFriends]), shareOf(g[groupStrangers]),
				shareOf(g[groupOneHolder]), shareOf(g[groupTwoHolders]), shareOf(g[groupLargestHolder]), shareOf(g[groupBusy]),
			}
		}),
		Linking: mapValues(s.linking, shareOf), Owning: mapValues(s.owning, separationOf), Messages: mapValues(s.messages, separationOf),
		Pairing: mapValues(s.pairing, shareOf), Signposts: shareOf(s.signposts), Readers: mapValues(s.readers, shareOf),
	}
}

func mapValues[From, To any](from map[string]From, f func(From) To) map[string]To {
	to := map[string]To{}
	for name, value := range from {
		to[name] = f(value)
	}
	return to
}

// outages lists when each router was killed, paused or flapping.
func outages(w *workload.Workload) [][]analysis.Span {
	spans, state := make([][]analysis.Span, len(w.Routers)), workload.NewState(w)
	for _, e := range w.Steps() {
		wasUp := state.Up(e.Router)
		state.Apply(e)
		switch list := &spans[e.Router]; {
		case wasUp && !state.Up(e.Router):
			*list = append(*list, analysis.Span{From: e.At.Duration(), To: w.Duration.Duration() + time.Minute})
		case !wasUp && state.Up(e.Router):
			(*list)[len(*list)-1].To = e.At.Duration()
		}
	}
	return spans
}
