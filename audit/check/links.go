package check

import (
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

// cutLimit is how long a service may go on hearing from a link that has been revoked.
const cutLimit = 2 * time.Second

// invited reports whether an order's link was given out, and not taken back until a time.
func (h *history) invited(order record.Order, until record.Time) bool {
	return !order.Link.Strangers() && (order.Link != record.Revoked ||
		!slices.ContainsFunc(h.Revocations, func(r record.Revocation) bool { return r.Host == order.Host && r.Begin <= until }))
}

func onlyTheInvited(h *history, v *Verdict) {
	for _, a := range h.Arrivals {
		if a.Link.Strangers() {
			v.breach(a.At, "%s %s reached router %d by the link %q", a.Kind, a.ID, a.Holder, a.Link)
		}
	}
	for _, q := range h.Requests {
		if q.Link.Strangers() {
			early := q.End < q.Begin+giveUpLimit-time.Second && h.runs(q.Reader, q.Begin, q.End+slack)
			v.judge(q.By == nil && !early, q.End, "%s with the link %q ended after %.1f s: %s", describe(&q), q.Link, (q.End - q.Begin).Seconds(), q.Error)
		}
	}
}

// revokedIsShutOut holds only the router that was told, and only while it has the same disk.
func revokedIsShutOut(h *history, v *Verdict) {
	for _, r := range h.Revocations {
		if r.End == 0 {
			continue
		}
		applies := func(order record.Order, at record.Time) bool {
			return order.Host == r.Host && order.Link == record.Revoked && at > r.End && !h.diskReplaced(r.Router, r.Begin, at)
		}
		alone := func(id string) bool { return slices.Equal(h.reached[id], []int{r.Router}) }
		for _, q := range h.Requests {
			switch {
			case !applies(q.Order, q.End):
			case q.Begin > r.End+slack:
				v.judge(!slices.Contains(h.reached[q.ID], r.Router), q.Begin, "%s reached router %d after it revoked the link", describe(&q), r.Router)
			case q.By != nil && alone(q.ID) && h.joined(q.Reader, r.Router, r.Begin, min(q.End, r.End+repairLimit)):
				v.judge(q.End <= r.End+repairLimit, r.End, "%s went on for %.1f s after its link was revoked", describe(&q), (q.End - r.End).Seconds())
			}
		}
		for _, receipt := range h.Receipts {
			if applies(receipt.Order, receipt.End) && alone(receipt.ID) && h.joined(r.Router, r.Router, r.Begin, receipt.End) {
				v.judge(receipt.End <= r.End+cutLimit, r.End, "router %d's service read %s for %.1f s after the link was revoked", r.Router, receipt.ID, (receipt.End - r.End).Seconds())
			}
		}
	}
}
