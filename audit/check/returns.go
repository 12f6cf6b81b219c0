package check

import (
	"slices"

	"lanternwick.org/wick/audit/record"
)

// lastAbsence is the latest time, ended by then, in which a router was off, paused or alone.
func (h *history) lastAbsence(router int, by record.Time) (s spell, found bool) {
	for i := h.epochAt(by); i >= 0; i-- {
		e := h.epochs[i]
		switch absent := e.island[router] == away || e.alone(router); {
		case absent && s.until == 0:
			return s, false
		case absent:
			s.from, found = e.from, true
		case found:
			return s, true
		default:
			s.until = e.from
		}
	}
	return s, found
}

// couldBeTold returns the best claim on a block that a friend was seen with when
// a router returned, of those friends whose links have worked since.
func (h *history) couldBeTold(router int, host string, back, until record.Time) (best record.Claim) {
	until = max(until, back+slack)
	for _, friend := range h.friends(router) {
		if !h.always(back+slack, until, func(e epoch) bool { return e.links(router, friend) }) {
			continue
		}
		for _, c := range h.censuses[friend] {
			if c.End < back && c.Claims[host].Beats(best) && h.runs(friend, c.Begin, until) {
				best = c.Claims[host]
			}
		}
	}
	return best
}

// returnsAreInformed asks more than onlyCurrent: not only what a router knew, but what it could have asked.
func returnsAreInformed(h *history, v *Verdict) {
	for _, a := range h.Arrivals {
		q := h.requests[a.ID]
		if q == nil || h.best(a.Host, a.At).Claim == h.holdings[a.Host][0].Claim {
			continue
		}
		reached := h.holders(a.Host, a.At)[a.Holder].Claim
		for _, router := range []int{q.Reader, a.Holder} {
			if s, ok := h.lastAbsence(router, a.At); ok && s.from+tunnelLimit < q.Begin && s.until > h.Zero {
				if told := h.couldBeTold(router, a.Host, s.until, a.At); told != (record.Claim{}) {
					v.judge(!told.Beats(reached), a.At, "%s reached router %d's outdated claim %.2f s after router %d came back",
						describe(q), a.Holder, (a.At - s.until).Seconds(), router)
				}
			}
		}
	}
}

// rekeysWin excuses only a loss to another heir, if the two had not been joined for long enough to tell each other.
func rekeysWin(h *history, v *Verdict) {
	for _, f := range h.Faults {
		if f.Kind == record.BlamedClock {
			v.judgeLike(h.blamedBy(f), h.clockOf(f.Router, f.At) != f.At, f.At, "router %d's rekey blamed its clock, which is right", f.Router)
		}
	}
	for _, rekey := range h.Holdings {
		if !rekey.Rekey {
			continue
		}
		all := h.holdings[rekey.Host]
		i := slices.IndexFunc(all, func(held record.Holding) bool {
			knowable := held.Router == all[0].Router || h.joinedLongEnough(rekey.Router, held.Router, held.End) < rekey.Begin
			return held.Saved && held.End < rekey.Begin && knowable && !rekey.Claim.Beats(held.Claim)
		})
		v.judge(i < 0, rekey.End, "router %d's rekey of %s signed %v, which loses to the earlier %v", rekey.Router, rekey.Host, rekey.Claim, all[max(i, 0)].Claim)
	}
}
