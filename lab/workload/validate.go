package workload

import (
	"errors"
	"fmt"
	"slices"
)

// The number of links that a router has.
const (
	MinLinks = 3
	MaxLinks = 8
)

// Limits that keep the arithmetic from overflowing and the memory bounded.
const (
	maxMillis   = 7 * 24 * 3600 * 1000
	maxFetches  = 50_000_000
	maxSteps    = 10_000_000
	maxServices = 60_000
	maxBlocks   = 1 << 23 // the sum of their weights must fit 64 bits
	maxNumber   = 1 << 40
)

func within[T ~int](n, low, high T) bool { return low <= n && n <= high }

// Validate checks everything that the format requires.
func (w *Workload) Validate() error {
	switch {
	case w.Format != Version:
		return fmt.Errorf("format %d is not supported: only %d is", w.Format, Version)
	case !within(w.Duration, 1, maxMillis):
		return errors.New("duration_ms must be between 1 ms and a week")
	case len(w.Routers) == 0 || slices.Min(w.Routers) < 0:
		return errors.New("routers must list a member, numbered from 0, for each router")
	case len(w.Blocks) > maxBlocks:
		return fmt.Errorf("more than %d blocks", maxBlocks)
	case !within(w.Notices, 0, maxBlocks):
		return fmt.Errorf("notices must be from 0 to %d", maxBlocks)
	}
	if err := w.validateRouterList(w.Observers); err != nil {
		return fmt.Errorf("observers: %w", err)
	}
	for _, check := range []func() error{w.validateLinks, w.validateSpikes, w.validateHours, w.validateBlocks, w.validateLoads, w.validateEvents} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) hasRouter(r int) bool { return within(r, 0, len(w.Routers)-1) }

func (w *Workload) validateRouterList(list []int) error {
	for i, r := range list {
		if !w.hasRouter(r) {
			return fmt.Errorf("there is no router %d", r)
		}
		if i > 0 && list[i-1] >= r {
			return fmt.Errorf("router %d is out of ascending order", r)
		}
	}
	return nil
}

func (d Direction) valid() bool {
	return within(d.DelayUS, 0, maxNumber) && within(d.JitterUS, 0, maxNumber) &&
		within(d.LossPPM, 0, 1_000_000) && within(d.RateKbit, 1, maxNumber)
}

func (w *Workload) validateLinks() error {
	seen := make(map[[2]int]bool, len(w.Links))
	for i, l := range w.Links {
		switch {
		case !w.hasRouter(l.A) || !w.hasRouter(l.B) || l.A >= l.B:
			return fmt.Errorf("link %d must join two routers, the lower first", i)
		case seen[[2]int{l.A, l.B}]:
			return fmt.Errorf("link %d joins routers %d and %d a second time", i, l.A, l.B)
		case !l.AToB.valid() || !l.BToA.valid():
			return fmt.Errorf("link %d has a delay, jitter, loss or rate out of range", i)
		}
		seen[[2]int{l.A, l.B}] = true
	}
	islands := NewState(w).Islands()
	for r, ends := range w.Ends() {
		if !within(len(ends), MinLinks, MaxLinks) {
			return fmt.Errorf("router %d has %d links: it needs %d to %d", r, len(ends), MinLinks, MaxLinks)
		}
		if islands[r] != Mainland {
			return fmt.Errorf("router %d is not connected to the rest", r)
		}
	}
	return nil
}

func (w *Workload) validateBlocks() error {
	for i, b := range w.Blocks {
		if !within(b.Services, 1, maxServices) {
			return fmt.Errorf("block %d needs 1 to %d services", i, maxServices)
		}
		if err := w.validateRouterList(b.Holders); err != nil {
			return fmt.Errorf("block %d: %w", i, err)
		}
		for _, h := range b.Holders {
			if w.Routers[h] != w.Routers[b.Holders[0]] {
				return fmt.Errorf("block %d has holders of different members", i)
			}
		}
	}
	return nil
}

func (w *Workload) validateLoads() error {
	names := map[string]bool{}
	fetches := 0
	for _, l := range w.Loads {
		problem := l.problem()
		switch {
		case problem != "":
		case l.Name == "" || names[l.Name] || names[l.LaterName()]:
			problem = "needs a name of its own"
		case !within(l.Start, 0, l.End) || l.End > w.Duration || !within(l.Tail, 0, w.Duration-l.End):
			problem = "must start and end within the run, with its tail"
		case !within(l.Lead, 0, l.End-l.Start):
			problem = "has a lead that outlasts it"
		case !within(l.PerS, 1, maxFetches) || !within(l.Deadline, 1, maxMillis):
			problem = "needs a positive per_s and deadline_ms"
		case !within(l.Blocks.First, 0, len(w.Blocks)) || !within(l.Blocks.Count, 1, len(w.Blocks)-l.Blocks.First):
			problem = "names blocks that do not exist"
		case !(l.Zipf >= 0 && l.Zipf <= 100):
			problem = "needs a zipf from 0 to 100"
		case !validSizes(l.Sizes):
			problem = "needs sizes with positive bytes, and some weight"
		case fetches+l.withLater() > maxFetches:
			problem = fmt.Sprintf("takes the run past %d fetches", maxFetches)
		}
		if problem != "" {
			return fmt.Errorf("load %q %s", l.Name, problem)
		}
		names[l.Name], names[l.LaterName()] = true, true
		fetches += l.withLater()
	}
	return nil
}

// withLater is about how many fetches the load has, counting later pages.
func (l Load) withLater() int { return int(float64(l.Count()) * (100 / float64(100-l.LaterPercent))) }

func (r Reading) problem() string {
	switch {
	case !within(r.Documents, 0, maxBlocks):
		return fmt.Sprintf("needs from 0 to %d documents", maxBlocks)
	case !(r.DocumentZipf >= 0 && r.DocumentZipf <= 100):
		return "needs a document_zipf from 0 to 100"
	case !within(r.UniquePercent, 0, 100) || !within(r.TextPercent, 0, 100):
		return "needs a unique_percent and a text_percent from 0 to 100"
	case !within(r.LaterPercent, 0, 99):
		return "needs a later_percent from 0 to 99"
	case !within(r.Ramp, 0, maxMillis) || !within(r.LaterAfter, 0, maxMillis):
		return "needs a ramp_ms and a later_after_ms from 0 to a week"
	case r.LaterPercent > 0 && r.LaterAfter == 0:
		return "has later pages, and so needs a later_after_ms"
	}
	return ""
}

func validSizes(sizes []Size) bool {
	total := 0
	for _, s := range sizes {
		total += s.Weight
		if !within(s.Bytes, 1, maxNumber) || !within(s.Weight, 0, maxNumber) || total > maxNumber {
			return false
		}
	}
	return total > 0
}

func (w *Workload) validateEvents() error {
	state := NewState(w)
	owners := make(map[int]int, len(w.Blocks))
	for i, b := range w.Blocks {
		if len(b.Holders) > 0 {
			owners[i] = w.Routers[b.Holders[0]]
		}
	}
	var last Millis
	steps := 0
	for i, e := range w.Events {
		if !within(e.At, last, w.Duration) {
			return fmt.Errorf("event %d (%v) is out of order or outside the run", i, e)
		}
		if err := w.validateEvent(e, state, owners); err != nil {
			return fmt.Errorf("event %d (%v): %w", i, e, err)
		}
		if steps += 2 * e.Count; steps > maxSteps {
			return fmt.Errorf("event %d (%v) takes the run past %d flap phases", i, e, maxSteps)
		}
		if e.Do == Claim {
			owners[e.Block] = w.Routers[e.Router]
		}
		state.Apply(e)
		last = e.At
	}
	return nil
}

func (w *Workload) validateEvent(e Event, state *State, owners map[int]int) error {
	owner, claimed := owners[e.Block]
	switch {
	case e.fields() == nil:
		return errors.New("unknown action")
	case !w.hasRouter(e.Router):
		return errors.New("no such router")
	case !within(e.Link, 0, len(w.Links)-1):
		return errors.New("no such link")
	case (e.Do == Claim || e.Do == Rival || e.Do == Forge) && !within(e.Block, 0, len(w.Blocks)-1):
		return errors.New("no such block")
	case e.From != nil && *e.From != w.Links[e.Link].A && *e.From != w.Links[e.Link].B:
		return errors.New("from is not an end of the link")
	case e.Do == Restart && !slices.Contains([]Disk{DiskKept, DiskOld, DiskEmpty}, e.Disk):
		return errors.New("disk must be kept, old or empty")
	case !within(e.StalePercent, 0, 100) || e.StalePercent > 0 && e.Disk == DiskEmpty:
		return errors.New("stale_percent must be from 0 to 100, and does not go with an empty disk")
	case e.Do == Restart && !state.killed[e.Router]:
		return errors.New("the router has not been killed")
	case e.Do == Partition && state.side != nil:
		return errors.New("the last partition has not healed")
	case e.Do == Flap && (!within(e.Down, 1, maxMillis) || !within(e.Up, 0, maxMillis) || !within(e.Count, 1, maxSteps)):
		return errors.New("down_ms, up_ms or count is out of range")
	case e.Do == Stutter && (!within(e.Down, 1, maxMillis) || !within(e.Up, 1, maxMillis)) || e.Do == Narrow && e.RateKbit < 1:
		return errors.New("down_ms, up_ms or rate_kbit is out of range")
	case e.Ails() && !state.Running(e.Router):
		return errors.New("the router is not running")
	case e.Do == Recover && state.ailing[e.Router] == nil:
		return errors.New("the router is not ailing")
	case e.Do != Recover && e.fields()["router"] != nil && state.ailing[e.Router] != nil:
		return errors.New("the router has not recovered")
	case e.Do == Claim && claimed:
		return errors.New("the block is already claimed")
	case e.Do == Rival && (!claimed || owner != w.Routers[e.Router]):
		return errors.New("the router's member does not own the block")
	}
	return w.validateRouterList(e.Side)
}
