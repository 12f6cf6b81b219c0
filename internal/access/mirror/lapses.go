package mirror

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// NoteLapse says that the first holder did not watch the folder between two of its times, and which changes came before.
func (c *Copy) NoteLapse(from, until int64, before edition.Vector) {
	h := &c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lapses == nil {
		h.lapses = map[span]toldLapse{}
	}
	if _, known := h.lapses[span{from, until}]; !known && from <= until && len(h.lapses) < mostLapses {
		h.lapses[span{from, until}] = toldLapse{before, h.watch.until}
	}
}

type toldLapse struct {
	before  edition.Vector
	watched int64 // the watch's until when the copy first heard of it
}

// A watch is what the copy has heard since its start of the first holder's attention.
type watch struct {
	until int64
	moved time.Time // when that last changed
	ended bool
}

// silentAfter is longer than any pause between a first holder's messages.
const silentAfter = 10 * time.Second

// NoteWatched says that the copy has been told of every lapse up to a time of the first holder's.
func (c *Copy) NoteWatched(until time.Time) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	if w := &c.history.watch; w.until != until.UnixMilli() || w.ended {
		*w = watch{until: until.UnixMilli(), moved: time.Now()}
	}
}

// NoteUnwatched says that the first holder is in a lapse.
func (c *Copy) NoteUnwatched() {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	c.history.watch.ended = true
}

// toldLapses has each begin when the copy had last heard from a first holder, since one that is new, has returned or was put back cannot
// know what another did meanwhile. One begins with the copy's last change, if it had missed any before. The caller holds mu.
func (h *history) toldLapses() (lapses []span) {
	for lapse, told := range h.lapses {
		if h.found != nil && slices.ContainsFunc(h.found.Lapses, func(stored span) bool { return stored.Until == lapse.Until }) {
			continue
		}
		if sure := cmp.Or(told.watched, h.watchedBefore()); sure != 0 {
			lapse.From = min(lapse.From, sure)
		}
		if h.found != nil && len(h.found.Covered.Seen) > 0 && !h.found.Covered.vector().Covers(told.before...) {
			lapse.From = min(lapse.From, h.found.Covered.Latest+1)
		}
		lapses = append(lapses, lapse)
	}
	return lapses
}

// watchedBefore returns up to when the history was sure at the copy's start, or zero if it had not begun. The caller holds mu.
func (h *history) watchedBefore() int64 {
	if h.found == nil || len(h.found.Covered.Seen) == 0 {
		return 0
	}
	return cmp.Or(h.found.Watched, h.found.Covered.Latest+1)
}

// StoreLapses stores the watch by itself only at the last call, or once the first holder has fallen silent, so that an idle disk may sleep.
func (c *Copy) StoreLapses(last bool) {
	_ = c.changeOrders(func(o *orders) bool { // or else the next call does it
		return c.history.addLapses(o, last || time.Since(c.history.watch.moved) > silentAfter)
	})
}

// addLapses reports whether the orders lacked any, or the watch if that is wanted. The caller holds mu.
func (h *history) addLapses(o *orders, withWatch bool) (changed bool) {
	if o.Began == 0 {
		return false
	}
	if until := cmp.Or(h.watch.until, h.watchedBefore()); withWatch && until != 0 && until != o.Watched {
		o.Watched, changed = until, true
	}
	for _, lapse := range h.toldLapses() {
		if !slices.Contains(o.Lapses, lapse) {
			o.Lapses, changed = append(slices.Clip(o.Lapses), lapse), true
		}
	}
	return changed
}

// unwatched returns a line for each lapse. One file is sure from the time since which it has been as it is.
func (c *Copy) unwatched(top string, aimed goal) (lines []Version) {
	c.history.mu.Lock()
	lapses := slices.Concat(c.history.orders.Lapses, c.history.toldLapses())
	if sure := cmp.Or(c.history.watch.until, c.history.watchedBefore()); c.history.watch.ended && sure != 0 {
		lapses = append(lapses, span{sure, max(sure, time.Now().UnixMilli()) + clockSlack})
	}
	lacked := c.history.orders.Covered.Lacked
	c.history.mu.Unlock()
	if aimed == nil && lacked != 0 { // only the edition says which file it was still to get
		lines = append(lines, Version{Entry: filelist.Entry{Name: anyFile}, From: Moment{Time: lacked}, Until: Moment{Time: time.Now().UnixMilli() + clockSlack}, End: Unseen})
	}
	for _, lapse := range lapses {
		name := anyFile
		if had := c.record.get(top); had.Name != "" && (aimed == nil || aimed.at(top).Entry == had.Entry) {
			name, lapse.Until = top, min(lapse.Until, had.since.Time)
		}
		lines = append(lines, Version{Entry: filelist.Entry{Name: name}, From: Moment{Time: lapse.From}, Until: Moment{Time: lapse.Until}, End: Unseen})
	}
	return lines
}
