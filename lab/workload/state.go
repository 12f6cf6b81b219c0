package workload

import "math"

// State is the condition of all routers and links at one moment of the timeline.
type State struct {
	w        *Workload
	killed   []bool
	paused   []bool
	flapping []int     // down phases in force; flaps may overlap
	cut      [][2]bool // per link: from A, from B
	side     []bool    // nil without a partition
	ailing   []*Event  // per router
}

// NewState is the state at time 0: everything works.
func NewState(w *Workload) *State {
	n := len(w.Routers)
	return &State{
		w: w, killed: make([]bool, n), paused: make([]bool, n), flapping: make([]int, n), ailing: make([]*Event, n),
		cut: make([][2]bool, len(w.Links)),
	}
}

// Apply plays one of the workload's Steps, and reports whether it concerned routers or links.
func (s *State) Apply(e Event) bool {
	switch e.Do {
	case Kill, Restart:
		s.killed[e.Router], s.paused[e.Router] = e.Do == Kill, false
	case Pause, Resume:
		s.paused[e.Router] = e.Do == Pause
	case FlapDown:
		s.flapping[e.Router]++
	case FlapUp:
		s.flapping[e.Router]--
	case Stutter, Narrow:
		s.ailing[e.Router] = new(e)
	case Recover:
		s.ailing[e.Router] = nil
	case Cut:
		l, cut := s.w.Links[e.Link], &s.cut[e.Link]
		cut[0] = cut[0] || e.From == nil || *e.From == l.A
		cut[1] = cut[1] || e.From == nil || *e.From == l.B
	case Restore:
		s.cut[e.Link] = [2]bool{}
	case Partition:
		s.side = make([]bool, len(s.w.Routers))
		for _, r := range e.Side {
			s.side[r] = true
		}
	case Heal:
		s.side = nil
	default:
		return false
	}
	return true
}

// Running reports whether the router's process is neither killed nor paused.
func (s *State) Running(router int) bool { return !s.killed[router] && !s.paused[router] }

// Up reports whether the router is running, and neither ailing nor in the down phase of a flap.
func (s *State) Up(router int) bool {
	return s.Running(router) && s.flapping[router] == 0 && s.ailing[router] == nil
}

// Stutters reports whether the router's process runs only now and then.
func (s *State) Stutters(router int) bool {
	return s.ailing[router] != nil && s.ailing[router].Do == Stutter
}

// MostKbit is the rate to which the router's lines have narrowed, or more than any line's if they have not.
func (s *State) MostKbit(router int) int {
	if e := s.ailing[router]; e != nil && e.Do == Narrow {
		return e.RateKbit
	}
	return math.MaxInt
}

// Passes reports whether the link carries what the router at one of its ends sends.
func (s *State) Passes(link, from int) bool {
	l := &s.w.Links[link]
	cut := s.cut[link][0]
	if from == l.B {
		cut = s.cut[link][1]
	}
	return !cut && s.flapping[l.A] == 0 && s.flapping[l.B] == 0 && (s.side == nil || s.side[l.A] == s.side[l.B])
}

// Island names a set of routers that are joined to each other.
type Island int32

// Every other island is one more than its lowest router.
const (
	Nowhere  Island = -1 // of a router that is not up
	Mainland Island = 0  // the largest
)

// Islands gives each router's island.
func (s *State) Islands() []Island {
	parent := make([]int32, len(s.w.Routers))
	for r := range parent {
		parent[r] = int32(r)
	}
	root := func(r int32) int32 {
		for parent[r] != r {
			parent[r] = parent[parent[r]]
			r = parent[r]
		}
		return r
	}
	for i := range s.w.Links {
		if l := &s.w.Links[i]; s.Up(l.A) && s.Up(l.B) && s.Passes(i, l.A) && s.Passes(i, l.B) {
			a, b := root(int32(l.A)), root(int32(l.B))
			parent[max(a, b)] = min(a, b)
		}
	}
	size := make([]int32, len(parent))
	var largest int32
	for r := range parent {
		if s.Up(r) {
			lowest := root(int32(r))
			if size[lowest]++; size[lowest] > size[largest] {
				largest = lowest
			}
		}
	}
	islands := make([]Island, len(parent))
	for r := range islands {
		if lowest := root(int32(r)); !s.Up(r) {
			islands[r] = Nowhere
		} else if lowest != largest {
			islands[r] = Island(lowest + 1)
		}
	}
	return islands
}
