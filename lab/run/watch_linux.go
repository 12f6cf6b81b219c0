package run

import (
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	statusEvery = control.PulseEvery
	// anyBlock stands in an Outage for a router that cannot read: it lacks a record, or an entry.
	anyBlock = -1
)

// health is the gist of a router's latest status.
type health struct {
	friendsUp, doors    int
	routes              int // blocks that it can ask for
	served, unreachable int // of its own blocks
	missingRoutes       int
	counters            control.Counters
}

// watcher turns one process's statuses into its health and into outages.
type watcher struct {
	*router
	// since holds when each present outage began. A block is listed, as Never, once it has worked:
	// the wait for a first route after a restart is no outage.
	since  map[int]workload.Millis
	last   control.Status
	stored time.Time // when its guards and entries were last written
}

func (r *router) watch(p *process) {
	w := &watcher{router: r, since: map[int]workload.Millis{}}
	defer w.endOutages()
	// Routers take turns, so that their reports add no burst of their own.
	next := time.Now().Add(statusEvery * time.Duration(r.id%16+1) / 16)
	for ; sleepUntil(p.ctx, next) == nil; next = time.Now().Add(statusEvery) {
		if !p.paused.Load() {
			_ = r.control.Watch(p.ctx, func(status control.Status) error { // it is asked again
				p.health.Store(w.digest(status))
				w.readGauge(status)
				return nil
			})
		}
		if p.paused.Load() {
			w.endOutages()
		}
	}
}

func (w *watcher) digest(status control.Status) *health {
	if q := w.m.inquiry; q != nil {
		q.note(w.router, w.last, status)
		w.last = status
	}
	now := w.m.now()
	h := &health{routes: status.Routes, doors: status.Doors, counters: status.Counters}
	for _, f := range status.Friends {
		if f.Up {
			h.friendsUp++
		}
	}
	island, _ := w.m.history.Island(w.id, now)
	if now >= 0 && island != workload.Nowhere {
		h.missingRoutes = max(0, w.m.owed.count(now, island)-status.Routes)
	}
	w.track(anyBlock, h.missingRoutes > 0, now)
	for _, b := range status.Blocks {
		if b.Saved && b.Reachable {
			h.served++
		}
		out := !b.Reachable && !b.Superseded && island == workload.Mainland
		if out {
			h.unreachable++
		}
		if block, ours := blockNumber(b.Name); ours {
			w.track(block, out, now)
		}
	}
	return h
}

func (w *watcher) track(block int, out bool, now workload.Millis) {
	since, worked := w.since[block]
	switch {
	case out && worked && since == record.Never:
		w.since[block] = now
	case !out:
		w.since[block] = record.Never
		// Only outages that follow a lone failure are judged, and all would be too many to keep.
		follows := func(e workload.Event) bool { return now > e.At && since < e.At+workload.RepairLimit }
		if worked && since != record.Never && since < w.m.w.Duration && slices.ContainsFunc(w.m.loneFailures, follows) {
			outage := record.Outage{Block: block, Router: -1, From: since, To: now}
			if block == anyBlock {
				outage.Router = w.id
			}
			w.m.journal.Add(outage)
		}
	}
}

func (w *watcher) endOutages() {
	for block := range w.since {
		w.track(block, false, w.m.now())
	}
	clear(w.since)
}

// owedRoutes counts the blocks to which each island's routers should be able to send.
type owedRoutes struct {
	w       *workload.Workload
	history *workload.History

	mu     sync.Mutex
	second workload.Millis
	counts map[workload.Island]int
}

func (o *owedRoutes) count(now workload.Millis, island workload.Island) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.counts == nil || now/1000 > o.second {
		o.second, o.counts = now/1000, map[workload.Island]int{}
		for block := range o.w.Blocks {
			if claims := o.history.Claims(block); len(claims) == 1 && claims[0].At <= max(0, now-workload.RepairLimit) {
				o.countBlock(claims[0].Holders, now)
			}
		}
	}
	return o.counts[island]
}

func (o *owedRoutes) countBlock(holders []int, now workload.Millis) {
	islands := make([]workload.Island, 0, 2)
	for _, holder := range holders {
		// A holder that has only just come back cannot be expected to route yet.
		island, _ := o.history.Island(holder, now)
		if o.history.Joined(holder, holder, max(0, now-workload.RepairLimit), now+1) && !slices.Contains(islands, island) {
			islands = append(islands, island)
			o.counts[island]++
		}
	}
}
