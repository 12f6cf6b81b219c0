package check

import (
	"fmt"
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

func describe(q *record.Request) string {
	return fmt.Sprintf("%s %s by %s from router %d to %s", q.Kind, q.ID, q.Via, q.Reader, q.Host)
}

func onlyHolders(h *history, v *Verdict) {
	judge := func(order record.Order, s record.Service, at record.Time) {
		_, holds := h.holders(order.Host, at+slack)[s.Holder]
		v.judge(holds && s.Serves == order.Host, at, "%s for %s reached router %d's service for %s", order.ID, order.Host, s.Holder, s.Serves)
	}
	type visit struct {
		id     string
		holder int
	}
	arrived := map[visit]record.Time{}
	for _, a := range h.Arrivals {
		judge(a.Order, a.Service, a.At)
		arrived[visit{a.ID, a.Holder}] = a.At
	}
	for _, q := range h.Requests {
		if q.By != nil {
			// A holder that takes an answer over is asked only after its first byte.
			by := h.answerers(&q)[0]
			judge(q.Order, record.Service{Holder: by, Serves: q.By.Serves}, max(q.Answered, arrived[visit{q.ID, by}]))
		}
	}
}

// answerers lists the routers that an answered request's answer may have come from.
func (h *history) answerers(q *record.Request) []int {
	reached := h.reached[q.ID]
	if q.By.Holder != record.Anyone || reached == nil {
		return []int{q.By.Holder}
	}
	if q.Personal && len(reached) > 1 {
		if senders := slices.DeleteFunc(slices.Clone(reached), func(holder int) bool { return !q.Begins(q.PayloadAt(holder)) }); len(senders) > 0 {
			return senders
		}
	}
	return reached
}

// onlyCurrent makes no allowance for a router that has since lost its disk.
func onlyCurrent(h *history, v *Verdict) {
	for _, a := range h.Arrivals {
		q := h.requests[a.ID]
		if q == nil {
			continue
		}
		reached := h.holders(q.Host, a.At)[a.Holder]
		outdated := slices.ContainsFunc(h.holdings[q.Host], func(held record.Holding) bool {
			return held.Claim.Beats(reached.Claim) && (h.knownSince(q.Reader, held) < q.Begin || h.knownSince(a.Holder, held) < q.Begin-slack)
		})
		v.judge(!outdated, a.At, "%s reached router %d, whose claim is outdated", describe(q), a.Holder)
	}
}

// settled reports whether the reader knew the block's best claim when it
// began, and no command touched the block or its link until a time.
func (h *history) settled(q *record.Request, until record.Time) bool {
	return h.invited(q.Order, until) && h.knownSince(q.Reader, h.best(q.Host, until)) <= q.Begin && !h.changedHands(q.Host, q.Begin, until)
}

// changedHands reports whether a command gave some router a claim on a block during a stretch of time.
func (h *history) changedHands(host string, from, until record.Time) bool {
	return slices.ContainsFunc(h.holdings[host], func(held record.Holding) bool { return held.Begin <= until && from <= held.End+slack })
}

// owed reports whether a request had to be answered: while it waited, some
// holder was joined to the reader, and no other holder came or went. A router
// is joined to itself even when it is alone, and another holder excuses only
// if it comes or goes in the first 30 s.
func (h *history) owed(q *record.Request) bool {
	until := min(q.End, h.deadline(q)) + slack
	if q.By != nil {
		until = min(until, q.Answered)
	}
	if !h.settled(q, until) {
		return false
	}
	best, some := h.best(q.Host, until), false
	for holder, held := range h.holders(q.Host, until) {
		switch {
		case held.Claim != best.Claim:
		case h.mayBeDark(holder, q.Begin, until):
			return false
		case h.joined(q.Reader, holder, q.Begin, until):
			some = true
		case !h.always(q.Begin, min(until, q.Begin+repairLimit+slack), func(e epoch) bool { return !e.joins(q.Reader, holder) }):
			return false
		}
	}
	return some
}

// answeredInTime holds the mesh to the limit for one failure, however many there were.
func answeredInTime(h *history, v *Verdict) {
	for _, q := range h.Requests {
		if h.owed(&q) && !h.gaveUpAlone(&q) {
			v.judgeLike(h.lateBy(&q), q.By != nil && q.Answered <= h.deadline(&q), q.Begin,
				"%s ended after %.1f s (%s): %s", describe(&q), (q.End - q.Begin).Seconds(), h.usage(q.Begin, q.End), q.Error)
		}
	}
}

// usage helps to tell a breach from a lack of processor time.
func (h *history) usage(from, until record.Time) string {
	var ran, waited time.Duration
	for _, u := range h.Usages {
		if from < u.At && u.At-time.Second < until {
			ran, waited = ran+u.Ran, waited+u.Waited
		}
	}
	return fmt.Sprintf("routers ran for %.1f s, and waited %.1f s for a processor", ran.Seconds(), waited.Seconds())
}

// waits leaves out readers that were alone, whose wait is the fault's length.
func (h *history) waits() string {
	var waits []time.Duration
	for _, q := range h.Requests {
		if q.Kind == record.Get && q.By != nil && h.owed(&q) && h.always(q.Begin, q.Answered, func(e epoch) bool { return !e.alone(q.Reader) }) {
			waits = append(waits, (q.Answered - q.Begin).Round(time.Millisecond))
		}
	}
	if waits == nil {
		return "no GET was answered"
	}
	slices.Sort(waits)
	return fmt.Sprintf("first byte of a GET: median %v, 99%% %v, longest %v", waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}

// hadToLast reports whether a request was answered, both its routers ran throughout, and the claim stood.
func (h *history) hadToLast(q *record.Request) bool {
	until := q.End + slack
	stopped := func(router int) bool { return router != record.Anyone && !h.runs(router, q.Begin, until) }
	return q.By != nil && !stopped(q.Reader) && !slices.ContainsFunc(h.answerers(q), stopped) && h.settled(q, until)
}

func connectionsSurvive(h *history, v *Verdict) {
	for _, q := range h.Requests {
		if h.hadToLast(&q) && !h.metOtherBytes(&q) {
			v.judgeLike(h.resetBy(&q), q.Error == "" || q.Left, q.End, "%s at router %d broke after %.1f s: %s", describe(&q), h.answerers(&q), (q.End - q.Begin).Seconds(), q.Error)
		}
	}
}

// eachBody visits every payload that a client or a service began to read.
func (h *history) eachBody(visit func(record.Order, record.Body, record.Time)) {
	for _, q := range h.Requests {
		if q.By != nil && q.Kind != record.Upload {
			visit(q.Order, q.Body, q.End)
		}
	}
	for _, r := range h.Receipts {
		at := h.Zero
		if q := h.requests[r.ID]; q != nil {
			at = q.End
		}
		visit(r.Order, r.Body, at)
	}
}

func bytesAreIntact(h *history, v *Verdict) {
	h.eachBody(func(order record.Order, got record.Body, at record.Time) {
		sentBy := func(holder int) bool { return got.Begins(order.PayloadAt(holder)) }
		senders := []int{record.Anyone}
		if order.Personal {
			senders = h.reached[order.ID]
		}
		v.judge(slices.ContainsFunc(senders, sentBy), at, "the %d bytes read of %s %s are not those sent", got.Bytes, order.Kind, order.ID)
	})
}

func endsAreTrue(h *history, v *Verdict) {
	h.eachBody(func(order record.Order, got record.Body, at record.Time) {
		v.judge(got.Error != "" || got.Bytes >= order.Size, at, "%s %s ended cleanly after %d of %d bytes", order.Kind, order.ID, got.Bytes, order.Size)
	})
}

func atMostOnce(h *history, v *Verdict) {
	type arrival struct {
		id      string
		holder  int
		started record.Time
	}
	arrivals, whole := map[arrival]int{}, map[string]bool{}
	for _, a := range h.Arrivals {
		key := arrival{id: a.ID}
		if repeatable(a.Order) { // repeatable, but not at one run of one holder
			key.holder, key.started = a.Holder, h.lastUp(a.Holder, a.At)
		}
		arrivals[key]++
		v.judge(arrivals[key] == 1, a.At, "%s %s arrived again, at router %d", a.Kind, a.ID, a.Holder)
	}
	for _, r := range h.Receipts {
		whole[r.ID] = r.Error == "" && r.Bytes == r.Size
	}
	for _, q := range h.Requests {
		if q.Kind == record.Upload && q.Early == "" && q.By != nil {
			v.judge(whole[q.ID], q.End, "%s was acknowledged, and has not arrived whole", describe(&q))
		}
	}
}
