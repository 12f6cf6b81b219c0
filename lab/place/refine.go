package place

import "math/rand/v2"

const (
	sweeps = 400
	// At first a move may worsen the layout by this share of the router's traffic, and at last not at all.
	firstTolerance = 0.5
	// One move in so many is to any machine, and the others to a friend's.
	strayEvery = 8
	// overfullCost, in mean machines' sending, is the price of the square of exceeding a limit.
	overfullCost = 300
)

// layout is a placement that is being improved.
type layout struct {
	*graph
	machine  []int
	load     []work    // by machine
	sent     []float64 // by machine
	meanSent float64   // at the start
}

func (g *graph) newLayout(machine []int, load []work) *layout {
	sent := sentBy(g.ends, g.traffic, machine, len(load))
	return &layout{graph: g, machine: machine, load: load, sent: sent, meanSent: max(sum(sent)/float64(len(load)), leastMbit)}
}

// cost rises ever more steeply with what a machine sends, so that the busiest are relieved first.
func (l *layout) cost(load work, sent float64) float64 {
	s, over := sent/l.meanSent, max(0, load.fullness()-1)
	return l.meanSent * (s + s*s*s/12 + overfullCost*over*over)
}

// refine moves single routers where that lowers the cost, or early on raises it a little.
func (l *layout) refine() {
	random := rand.New(rand.NewPCG(1, 2))
	for sweep := range sweeps {
		tolerance := firstTolerance * max(0, 1-1.1*float64(sweep)/sweeps)
		for r, ends := range l.ends {
			to := random.IntN(len(l.load))
			if len(ends) > 0 && random.IntN(strayEvery) > 0 {
				to = l.machine[ends[random.IntN(len(ends))].Friend]
			}
			if to != l.machine[r] {
				l.tryMove(r, to, tolerance*random.Float64())
			}
		}
	}
}

func (l *layout) tryMove(r, to int, tolerance float64) {
	from := l.machine[r]
	var all, withOld, withNew float64
	for _, e := range l.ends[r] {
		all += l.traffic[e.Link]
		switch l.machine[e.Friend] {
		case from:
			withOld += l.traffic[e.Link]
		case to:
			withNew += l.traffic[e.Link]
		}
	}
	oldLoad, oldSent := l.load[from].minus(l.work[r]), l.sent[from]-all+2*withOld
	newLoad, newSent := l.load[to].plus(l.work[r]), l.sent[to]+all-2*withNew
	before := l.cost(l.load[from], l.sent[from]) + l.cost(l.load[to], l.sent[to])
	if l.cost(oldLoad, oldSent)+l.cost(newLoad, newSent) < before+tolerance*all {
		l.machine[r] = to
		l.load[from], l.sent[from], l.load[to], l.sent[to] = oldLoad, oldSent, newLoad, newSent
	}
}
