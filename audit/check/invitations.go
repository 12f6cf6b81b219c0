package check

import (
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

// clockOf is what a router's clock showed at some time. A wrong one lasts for one run.
func (h *history) clockOf(router int, at record.Time) record.Time {
	var off time.Duration
	for _, f := range h.faults[router] {
		if f.At <= at && (f.Kind == record.WrongClock || f.Kind == record.Kill || f.Kind == record.Stop) {
			off, _ = time.ParseDuration(f.Detail) // the others have none
		}
	}
	return at + off
}

// isVoid reports whether an invitation had been used, withdrawn or lost with its router before a try, or had expired by some time.
func (h *history) isVoid(j record.Joining, by record.Time) bool {
	return slices.ContainsFunc(h.Invitations, func(i record.Invitation) bool {
		return i.Router == j.Router && i.End < j.Begin && (i.Withdrawn || i.End+i.Lasts < h.clockOf(j.Router, by))
	}) || slices.ContainsFunc(h.Joinings, func(earlier record.Joining) bool {
		return earlier.Router == j.Router && earlier.End < j.Begin && earlier.Joined > 0
	}) || slices.ContainsFunc(h.faults[j.Router], func(f record.Fault) bool { return f.Kind == record.EmptyDisk && f.At < j.Begin })
}

// invitationsWorkOnce owes a friend only to the first try, since a guest that gave up may yet have used the invitation.
func invitationsWorkOnce(h *history, v *Verdict) {
	tried := map[int]bool{}
	for _, j := range h.Joinings { // those of one router are in order
		least, most := 0, 1
		full := slices.ContainsFunc(h.faults[j.Router], func(f record.Fault) bool { return f.Kind == record.FullDisk && f.At < j.End })
		inTouch := h.always(j.Begin, j.End, func(e epoch) bool { return e.island[j.Router] != away && !e.alone(j.Router) })
		if h.isVoid(j, j.Begin) {
			most = 0
		} else if !tried[j.Router] && !full && inTouch && !h.isVoid(j, j.End) {
			least = 1
		}
		tried[j.Router] = true
		v.judge(least <= j.Joined && j.Joined <= most, j.Begin, "%d of %d guests joined router %d, and not %d to %d", j.Joined, j.Guests, j.Router, least, most)
	}
}

func voidInvitationsGetSilence(h *history, v *Verdict) {
	for _, j := range h.Joinings {
		if h.isVoid(j, j.Begin) {
			v.judge(j.Heard == 0, j.Begin, "router %d sent %d bytes to a guest whose invitation was void", j.Router, j.Heard)
		} else if j.Joined > 0 && j.Heard == 0 {
			v.breach(j.Begin, "a guest joined router %d by a way that the audit does not watch", j.Router)
		}
	}
}
