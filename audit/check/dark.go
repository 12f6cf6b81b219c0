package check

import (
	"time"

	"lanternwick.org/wick/audit/record"
)

// darkLimit covers the end of the tunnels, and of the routes behind them.
const darkLimit = 5 * time.Second

// darkens reports whether a router's sites are not to be served, since most of the mesh is out of its reach.
func (h *history) darkens(e epoch, router int) bool {
	reached := 0
	for other := range e.island {
		if e.joins(router, other) {
			reached++
		}
	}
	return h.StaysDark && 2*reached < h.Routers
}

func (h *history) mayBeDark(router int, from, until record.Time) bool {
	return h.StaysDark && !h.always(from, until, func(e epoch) bool { return !h.darkens(e, router) })
}

func (h *history) mustBeDark(router int, at record.Time) bool {
	return h.always(max(at-darkLimit, 0), at+slack, func(e epoch) bool { return h.darkens(e, router) })
}

func islandsStayDark(h *history, v *Verdict) {
	for _, q := range h.Requests {
		for holder := range h.holders(q.Host, q.Begin) {
			if holder != q.Reader && h.joined(q.Reader, holder, q.Begin, q.Begin) && h.mustBeDark(holder, q.Begin) {
				v.Cases++
			}
		}
	}
	for _, a := range h.Arrivals {
		if q := h.requests[a.ID]; q != nil && q.Reader != a.Holder && h.mustBeDark(a.Holder, a.At) {
			v.breach(a.At, "%s reached router %d on the smaller side of a split", describe(q), a.Holder)
		}
	}
}
