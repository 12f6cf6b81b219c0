package analysis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/observe"
)

// crossing is where legs to one door enter an observer. All are router numbers.
// With all three the same, it stands for the legs that reach the door unseen.
type crossing struct{ friend, observer, door int }

// leg is a flow to a door, as the observer that it enters saw it.
type leg struct {
	crossing
	*observe.Flow
}

// inboundLegs lists the legs that entered observers, by door and in order of time.
func (e *Evidence) inboundLegs() map[int][]leg {
	legs := map[int][]leg{}
	for _, log := range e.logs {
		for i := range log.Flows {
			if l, ok := e.legOf(log, int32(i)); ok {
				legs[l.door] = append(legs[l.door], l)
			}
		}
	}
	for _, list := range legs {
		slices.SortStableFunc(list, func(a, b leg) int { return cmp.Compare(a.Start, b.Start) })
	}
	return legs
}

func (e *Evidence) legOf(log *observe.Log, id int32) (leg, bool) {
	f := &log.Flows[id]
	door := e.doorAt(f.Address)
	return leg{crossing{int(f.Friend), log.Router, door}, f}, f.Inbound && f.Parent == observe.NoParent && door != Nobody
}

// sample is the first observer on a leg that the wanted router opened, with
// the least times that it measured there. Those not measured are 0.
type sample struct {
	crossing
	reply time.Duration // from passing a branch towards the opener until its answer
	turn  time.Duration // from passing the door's first answer until the opener's next bytes
	brief bool          // it carried few of the block's sessions, as a leg for an outage does
}

// suspect is a router whose leg to the door would first meet an observer at a crossing.
type suspect struct {
	router int
	odds   float64       // that its route really goes this way
	rtt    time.Duration // to the observer
}

const (
	// Routes follow the map only roughly: ties are arbitrary and small changes go unsent.
	maxDetour   = 8
	detourScale = 2.0
	hopDoubt    = 0.97
	// unexplained is the odds of a sample whose opener is no suspect.
	unexplained = 0.003
)

// suspects returns those of a crossing. Do not change them.
func (e *Evidence) suspects(c crossing) []suspect {
	const worthKeeping = 256 // longer lists are of flows from afar, each of which comes up once
	if kept, known := e.suspected.Load(c); known {
		return kept.([]suspect)
	}
	suspects := e.findSuspects(c)
	if len(suspects) <= worthKeeping {
		e.suspected.Store(c, suspects)
	}
	return suspects
}

func (e *Evidence) findSuspects(c crossing) (suspects []suspect) {
	if e.observer[c.friend] {
		return nil
	}
	toDoor, link, unseen := e.tree(c.door).Metric, friendmap.Link{}, c.friend == c.observer
	if !unseen {
		link = e.m.Link(c.friend, c.observer)
	}
	e.m.Explore(c.friend, func(p friendmap.Path) bool {
		detour := p.Cost + int(toDoor[c.friend]-toDoor[p.End])
		if e.observer[p.End] || detour > maxDetour || unseen && p.RTT > e.radii[c.door] {
			return false
		}
		if p.End == c.door {
			return true // no router is its own guest
		}
		suspects = append(suspects, suspect{
			router: p.End, odds: math.Exp(-float64(detour)/detourScale) * math.Pow(hopDoubt, float64(p.Hops)),
			rtt: (3*(p.RTT+link.RTT) + p.MinRTT + link.MinRTT) / 4, // the least of a few tries
		})
		return true
	})
	return suspects
}

// clock says how well a suspect fits a sample's times, from 0 to 1.
type clock func(sample, suspect) float64

func untimed(sample, suspect) float64 { return 1 }

// blur is the spread that jitter and processing add to a measured round trip.
const blur = 3 * time.Millisecond

// within is 1 from low to high, and falls off outside as measuring errors do.
func within(measured, low, high time.Duration) float64 {
	if measured == 0 {
		return 1
	}
	miss := float64(max(low-measured, measured-high, 0)) / float64(blur)
	return 1 / (1 + miss*miss*miss*miss)
}

// intersect scores the routers that could have opened all the sampled legs.
func (e *Evidence) intersect(samples []sample, fits clock) tally {
	scores := tally{}
	for _, s := range samples {
		for _, suspect := range e.suspects(s.crossing) {
			scores[suspect.router] += math.Log1p(suspect.odds * fits(s, suspect) / unexplained)
		}
	}
	return scores
}

// least is min for times in which 0 means unknown.
func least(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// addSample keeps one sample for each crossing, since a second tells nothing new.
func addSample(samples []sample, s sample) []sample {
	i := slices.IndexFunc(samples, func(other sample) bool { return other.crossing == s.crossing })
	if i < 0 {
		return append(samples, s)
	}
	samples[i].reply, samples[i].turn = least(samples[i].reply, s.reply), least(samples[i].turn, s.turn)
	return samples
}

// behind scores owners that never let an observer be their first hop, and so
// are a friend of whoever seems to have opened their legs.
func (e *Evidence) behind(samples []sample) tally {
	scores := tally{}
	for _, s := range samples {
		odds := tally{}
		for _, suspect := range e.suspects(s.crossing) {
			for _, l := range e.m.Links[suspect.router] {
				if !e.observer[l.To] && l.To != s.friend {
					odds[l.To] += suspect.odds / float64(len(e.m.Links[l.To]))
				}
			}
		}
		for router, chance := range odds {
			scores[router] += math.Log1p(chance / unexplained)
		}
	}
	return scores
}
