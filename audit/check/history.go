package check

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"lanternwick.org/wick/audit/record"
)

const (
	never = record.Time(math.MaxInt64)
	// slack covers the difference between two machines' clocks.
	slack = 200 * time.Millisecond
	away  = -1
)

// history is a record, arranged for questions.
type history struct {
	*record.Record
	record.Setting
	epochs   []epoch
	spells   [][]spell                       // by router
	faults   map[int][]record.Fault          // by router
	censuses map[int][]*record.Census        // by router
	final    map[int]*record.Census          // by router
	holdings map[string][]record.Holding     // by host
	requests map[string]*record.Request      // by ID
	reached  map[string][]int                // the holders at which an ID arrived
	versions map[[2]string][]version         // by host and file, in order
	glimpses map[copiedFile][]record.Glimpse // in order
	learnt   map[lesson]record.Time
}

// An epoch lasts from one fault to the next.
type epoch struct {
	from   record.Time
	island []int // by router: the lowest router that it is joined to, or away
	down   []bool
	cuts   map[[2]int]int
}

type lesson struct {
	router int
	claim  record.Claim
}

func newHistory(r *record.Record) *history {
	h := &history{
		Record: r, Setting: r.Settings[0],
		faults: map[int][]record.Fault{}, censuses: map[int][]*record.Census{}, final: map[int]*record.Census{},
		holdings: map[string][]record.Holding{}, requests: map[string]*record.Request{}, reached: map[string][]int{},
		learnt: map[lesson]record.Time{},
	}
	for i := range r.Censuses {
		c := &r.Censuses[i]
		h.censuses[c.Router] = append(h.censuses[c.Router], c)
		if c.Occasion == record.Final {
			h.final[c.Router] = c
		}
	}
	for _, held := range r.Holdings {
		h.holdings[held.Host] = append(h.holdings[held.Host], held)
	}
	for i := range r.Requests {
		h.requests[r.Requests[i].ID] = &r.Requests[i]
	}
	for _, a := range r.Arrivals {
		h.reached[a.ID] = append(h.reached[a.ID], a.Holder)
	}
	h.versions, h.glimpses = findVersions(r.Edits), sortGlimpses(r.Glimpses)
	h.replayFaults()
	for router := range h.Routers {
		h.spells = append(h.spells, h.findSpells(router))
	}
	return h
}

func (h *history) replayFaults() {
	down, paused, cuts := slices.Repeat([]bool{true}, h.Routers), make([]bool, h.Routers), map[[2]int]int{}
	begin := func(at record.Time) {
		e := epoch{at, make([]int, h.Routers), slices.Clone(down), maps.Clone(cuts)}
		for r := range e.island {
			if e.island[r] = r; down[r] || paused[r] {
				e.island[r] = away
			}
		}
		for merged := true; merged; {
			merged = false
			for _, l := range h.Links {
				a, b := &e.island[l[0]], &e.island[l[1]]
				if *a != *b && *a != away && *b != away && cuts[l]+cuts[[2]int{l[1], l[0]}] == 0 {
					*a, *b, merged = min(*a, *b), min(*a, *b), true
				}
			}
		}
		h.epochs = append(h.epochs, e)
	}
	begin(0)
	for _, f := range h.Faults {
		h.faults[f.Router] = append(h.faults[f.Router], f)
		switch f.Kind {
		case record.Kill, record.Stop, record.PowerLoss, record.Up: // not Crash, which excuses nothing
			down[f.Router] = f.Kind != record.Up
		case record.Pause, record.Resume:
			paused[f.Router] = f.Kind == record.Pause
		case record.Cut:
			cuts[[2]int{f.Router, f.Friend}]++
		case record.Mend:
			cuts[[2]int{f.Router, f.Friend}]--
		}
		begin(f.At)
	}
}

func (e epoch) joins(a, b int) bool { return e.island[a] != away && e.island[a] == e.island[b] }

// links reports whether two friends' own link works.
func (e epoch) links(a, b int) bool {
	return e.joins(a, b) && !e.isCut(a, b)
}

// isCut reports whether the link between two routers is cut in either direction.
func (e epoch) isCut(a, b int) bool { return e.cuts[[2]int{a, b}]+e.cuts[[2]int{b, a}] > 0 }

func (h *history) epochAt(at record.Time) int {
	return sort.Search(len(h.epochs), func(i int) bool { return h.epochs[i].from > at }) - 1
}

func (h *history) always(from, until record.Time, holds func(epoch) bool) bool {
	return !slices.ContainsFunc(h.epochs[h.epochAt(from):h.epochAt(until)+1], func(e epoch) bool { return !holds(e) })
}

func (h *history) joined(a, b int, from, until record.Time) bool {
	return h.always(from, until, func(e epoch) bool { return e.joins(a, b) })
}

func (h *history) runs(router int, from, until record.Time) bool {
	return h.always(from, until, func(e epoch) bool { return !e.down[router] })
}

// joinedLongEnough is when two routers have first been joined for the repair limit, after a time.
func (h *history) joinedLongEnough(a, b int, after record.Time) record.Time {
	return h.joinedFor(repairLimit, a, b, after)
}

func (h *history) joinedFor(length time.Duration, a, b int, after record.Time) record.Time {
	for _, e := range h.epochs[h.epochAt(after):] {
		if from := max(e.from, after); h.joined(a, b, from, from+length) {
			return from + length
		}
	}
	return never
}

// lastJoined is the latest time, up to a given one, at which two routers were joined, or else 0.
func (h *history) lastJoined(a, b int, by record.Time) record.Time {
	for i := h.epochAt(by); i >= 0 && !h.epochs[i].joins(a, b); i-- {
		by = h.epochs[i].from
	}
	return by
}

// parted is for how much of a stretch two routers were not joined.
func (h *history) parted(a, b int, from, until record.Time) (total time.Duration) {
	for i := h.epochAt(until); from < until; i-- {
		begin := max(h.epochs[i].from, from)
		if !h.epochs[i].joins(a, b) {
			total += until - begin
		}
		until = begin
	}
	return total
}

// knownSince is when a router was first seen to have a claim or a better one.
// Every router reaches every block before time 0.
func (h *history) knownSince(router int, held record.Holding) record.Time {
	at, ok := h.learnt[lesson{router, held.Claim}]
	if !ok {
		at = never
		if i := slices.IndexFunc(h.censuses[router], func(c *record.Census) bool { return has(c, held) }); i >= 0 {
			at = h.censuses[router][i].End
		}
		if held.End < h.Zero {
			at = min(at, h.Zero)
		}
		h.learnt[lesson{router, held.Claim}] = at
	}
	return at
}

// has reports whether a census shows the claim or a better one.
func has(c *record.Census, held record.Holding) bool { return !held.Claim.Beats(c.Claims[held.Host]) }

// holders gives the best claim that each router had been given on a block by some time.
func (h *history) holders(host string, by record.Time) map[int]record.Holding {
	holders := map[int]record.Holding{}
	for _, held := range h.holdings[host] {
		if held.Begin <= by && held.Claim.Beats(holders[held.Router].Claim) {
			holders[held.Router] = held
		}
	}
	return holders
}

// best is the first holding of the best claim made on a block by some time.
func (h *history) best(host string, by record.Time) (best record.Holding) {
	for _, held := range h.holdings[host] {
		if held.Begin <= by && held.Claim.Beats(best.Claim) {
			best = held
		}
	}
	return best
}

func (h *history) diskReplaced(router int, from, until record.Time) bool {
	return slices.ContainsFunc(h.faults[router], func(f record.Fault) bool {
		return (f.Kind == record.OldDisk || f.Kind == record.EmptyDisk) && from <= f.At && f.At <= until
	})
}

func (h *history) friends(router int) (friends []int) {
	for _, l := range h.Links {
		if i := slices.Index(l[:], router); i >= 0 {
			friends = append(friends, l[1-i])
		}
	}
	return friends
}

func (h *history) saved() []record.Holding {
	return slices.DeleteFunc(slices.Clone(h.Holdings), func(held record.Holding) bool { return !held.Saved })
}
