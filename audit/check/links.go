package check

import (
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

// cutLimit is how long a service may go on hearing from a link that has been revoked.
const cutLimit = 2 * time.Second

// noticeLimit is how long a router may take to notice what a killed command has stored. It looks each second.
const noticeLimit = 2 * time.Second

// invited reports whether an order's link was given out, and not taken back until a time.
func (h *history) invited(order record.Order, until record.Time) bool {
	return !order.Link.Strangers() &&
		!slices.ContainsFunc(h.Revocations, func(r record.Revocation) bool { return r.Covers(order.Host, order.Link) && r.Begin <= until })
}

// byCommonPass reports whether an order may travel in a first packet with only the pass that the true secret gives.
// It must get no answer, but it can arrive, and then fails at once: see journal/bugs/wrong-pass-reaches-a-program.md.
func byCommonPass(order record.Order) bool {
	return order.Link == record.SecretAlone && !order.Cookie && (order.Kind == record.Get || order.Kind == record.Download)
}

func onlyTheInvited(h *history, v *Verdict) {
	for _, a := range h.Arrivals {
		if a.Link.Strangers() && !byCommonPass(a.Order) {
			v.breach(a.At, "%s %s reached router %d by the link %q", a.Kind, a.ID, a.Holder, a.Link)
		}
	}
	for _, q := range h.Requests {
		if q.Link.Strangers() {
			early := q.End < q.Begin+giveUpLimit-time.Second && h.runs(q.Reader, q.Begin, q.End+slack) && !h.gaveUpAlone(&q) && !byCommonPass(q.Order)
			v.judge(q.By == nil && !early, q.End, "%s with the link %q ended after %.1f s: %s", describe(&q), q.Link, (q.End - q.Begin).Seconds(), q.Error)
		}
	}
}

// hasBeenTold reports whether a router must know by some time of what another did earlier. It must
// once they have been joined for long enough, and when it returns beside a friend who knows.
// A disk that has been replaced since counts as a return, and is no excuse.
func (h *history) hasBeenTold(router, teller int, done, by record.Time) bool {
	knows := func(router int, by record.Time) bool {
		return (router == teller && done < by || h.joinedFor(followLimit, router, teller, done) < by) && !h.diskReplaced(router, done, by)
	}
	return knows(router, by) || slices.ContainsFunc(h.friends(router), func(friend int) bool {
		s, ok := h.lastAbsence(router, by)
		return ok && s.from+tunnelLimit < s.until && knows(friend, s.until) &&
			h.always(s.until+slack, max(by, s.until+slack), func(e epoch) bool { return e.links(router, friend) })
	})
}

func revokedIsShutOut(h *history, v *Verdict) {
	for _, r := range h.Revocations {
		if r.Killed {
			r.End += noticeLimit
		}
		if r.End != 0 {
			h.judgeLaterRequests(r, v)
			h.judgeOpenConnections(r, v)
		}
	}
}

// mayBeUndone reports whether the command failed, saying that an old disk would undo it, and such a disk has come by some time,
// before any friend had to have the news.
func (h *history) mayBeUndone(r record.Revocation, by record.Time) bool {
	if !r.Unsaved {
		return false
	}
	for _, friend := range h.friends(r.Router) {
		by = min(by, h.joinedFor(followLimit, friend, r.Router, r.End))
	}
	return h.diskReplaced(r.Router, r.Begin, by)
}

func (h *history) judgeLaterRequests(r record.Revocation, v *Verdict) {
	for _, q := range h.Requests {
		if !r.Covers(q.Host, q.Link) || q.Begin <= r.End+slack || h.mayBeUndone(r, q.End) {
			continue
		}
		for holder := range h.holders(q.Host, q.End) {
			if h.hasBeenTold(holder, r.Router, r.End, q.Begin) && !h.forgotMeanwhile(holder, r, &q) {
				v.judge(!slices.Contains(h.reached[q.ID], holder), q.Begin, "%s reached router %d after router %d took back its link or port", describe(&q), holder, r.Router)
			}
		}
	}
	for _, g := range h.Readings {
		if r.Covers(g.Host, g.Link) && g.Begin > r.End+slack && !h.mayBeUndone(r, g.End) && !slices.ContainsFunc(h.mayHaveAnswered(g), func(holder int) bool {
			return !h.hasBeenTold(holder, r.Router, r.End, max(g.Begin, h.lastReturn(holder, g)))
		}) {
			v.judge(g.Answered == 0, g.Begin, "%s was answered after the link was revoked", describeReading(g))
		}
	}
}

// forgotMeanwhile reports whether a request waited while a holder's disk was replaced, and reached it only while nobody need have told it again.
func (h *history) forgotMeanwhile(holder int, r record.Revocation, q *record.Request) bool {
	return slices.Contains(h.reached[q.ID], holder) && !slices.ContainsFunc(h.Arrivals, func(a record.Arrival) bool {
		return a.ID == q.ID && a.Holder == holder && (!h.diskReplaced(holder, q.Begin, a.At) || h.hasBeenTold(holder, r.Router, r.End, a.At))
	})
}

func (h *history) judgeOpenConnections(r record.Revocation, v *Verdict) {
	applies := func(order record.Order, at record.Time) bool {
		return r.Covers(order.Host, order.Link) && at > r.End && !h.diskReplaced(r.Router, r.Begin, at) &&
			slices.Equal(h.reached[order.ID], []int{r.Router})
	}
	for _, q := range h.Requests {
		if applies(q.Order, q.End) && q.Begin <= r.End+slack && q.By != nil && h.joined(q.Reader, r.Router, r.Begin, min(q.End, r.End+repairLimit)) {
			v.judge(q.End <= r.End+repairLimit, r.End, "%s went on for %.1f s after its link was revoked", describe(&q), (q.End - r.End).Seconds())
		}
	}
	for _, receipt := range h.Receipts {
		if applies(receipt.Order, receipt.End) && h.joined(r.Router, r.Router, r.Begin, receipt.End) {
			v.judge(receipt.End <= r.End+cutLimit, r.End, "router %d's service read %s for %.1f s after the link was revoked", r.Router, receipt.ID, (receipt.End - r.End).Seconds())
		}
	}
}
