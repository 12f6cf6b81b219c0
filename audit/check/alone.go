package check

import (
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

// A router with no tunnel cannot know that its claims are current, so it must
// not answer even its own member.

const (
	// tunnelLimit covers 900 ms of silence, and a deaf friend's saying so.
	tunnelLimit = 2 * time.Second
	// giveUpLimit is how long a router waits for a holder before it reports failure.
	giveUpLimit = 45 * time.Second
	// offlineLimit is how long a router has had no friend when it tells its readers so.
	offlineLimit = 15 * time.Second
)

// A spell is a time in which a router runs and is joined to no other.
type spell struct{ from, until record.Time }

func (e epoch) alone(router int) bool {
	for other := range e.island {
		if other != router && e.joins(router, other) {
			return false
		}
	}
	return e.island[router] != away
}

func (h *history) findSpells(router int) (spells []spell) {
	was := false
	for _, e := range h.epochs {
		is := e.alone(router)
		if is && !was {
			spells = append(spells, spell{e.from, never})
		} else if was && !is {
			spells[len(spells)-1].until = e.from
		}
		was = is
	}
	return spells
}

// deadline is when a request has waited for the repair limit, not counting the
// time that its reader was alone. It is never if the reader stays so.
func (h *history) deadline(q *record.Request) record.Time {
	at := q.Begin + repairLimit
	for _, s := range h.spells[q.Reader] {
		if q.Begin < s.until && s.from < at {
			if s.until == never {
				return never
			}
			at += s.until - max(s.from, q.Begin)
		}
	}
	return at
}

// gaveUpAlone reports whether a request ran out of time before its reader had a friend again, or was told that it has none.
func (h *history) gaveUpAlone(q *record.Request) bool {
	offline := slices.ContainsFunc(h.spells[q.Reader], func(s spell) bool {
		return s.from+offlineLimit <= q.End && q.End-tunnelLimit < s.until && toldOffline(q, s)
	})
	timedOut := q.Begin+giveUpLimit <= q.End && h.epochs[h.epochAt(q.End)].alone(q.Reader)
	return q.By == nil && q.End < h.deadline(q) && (timedOut || offline)
}

// toldOffline reports whether a request ended with the answer that no friend is up, as far as its way in can say that.
// SOCKS has only a code for it. A connection that the proxy granted before the router was offline can only be reset,
// and Linux reports that once: if a write was told, the read sees an end.
func toldOffline(q *record.Request, s spell) bool {
	says := func(text string) bool { return strings.Contains(q.Error, text) }
	granted := (q.Via == "socks" || q.Via == "connect") && q.Begin < s.from+offlineLimit
	return says("no friend up") || q.Via == "socks" && says("host unreachable") ||
		granted && (says("connection reset") || says("unexpected EOF") && !repeatable(q.Order))
}

// hasNoTunnel reports whether a router has been alone for long enough to know it.
func (h *history) hasNoTunnel(router int, at record.Time) bool {
	return slices.ContainsFunc(h.spells[router], func(s spell) bool { return s.from+tunnelLimit < at && at < s.until-slack }) &&
		!h.hadStoppingFriend(router, at-tunnelLimit, at)
}

// hadStoppingFriend reports whether, at some moment of a stretch, a router had a link that was not cut
// to a friend who had been told to stop, and had yet to send its last word on that link.
func (h *history) hadStoppingFriend(router int, from, until record.Time) bool {
	for _, friend := range h.friends(router) {
		var stopped record.Time
		cut := func(e epoch) bool { return e.isCut(router, friend) }
		for _, f := range h.faults[friend] {
			if f.Kind == record.Stop {
				stopped = f.At
			} else if begin, end := max(from, stopped), min(until, f.At); f.Kind == record.LastWord && f.Friend == router && begin <= end && !h.always(begin, end, cut) {
				return true
			}
		}
	}
	return false
}

func aloneAnswersNobody(h *history, v *Verdict) {
	for _, q := range h.Requests {
		if h.hasNoTunnel(q.Reader, q.Begin) {
			if _, holds := h.holders(q.Host, q.Begin)[q.Reader]; holds {
				v.Cases++ // only its own member can give it the chance
			}
		}
	}
	for _, a := range h.Arrivals {
		if h.hasNoTunnel(a.Holder, a.At) {
			v.breach(a.At, "%s %s reached router %d, which had no tunnel", a.Kind, a.ID, a.Holder)
		}
	}
}
