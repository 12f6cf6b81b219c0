package check

import (
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

const (
	// resetLimit is how long a reader may wait once another holder has answered.
	resetLimit = 10 * time.Second
	// compareLimit is how long a router compares two answers before it gives up.
	compareLimit = 8 * time.Second
	// An answer counts as a page if its bytes have all come within pageLimit, or are fewer than pageBytes.
	pageLimit = time.Second + slack
	pageBytes = 80 << 10
	// leastLoss is the shortest silence that brings a tunnel down.
	leastLoss = 500 * time.Millisecond
)

func repeatable(order record.Order) bool {
	return order.Kind == record.Get || order.Kind == record.Download
}

// metOtherBytes reports whether a reader had to be reset: another holder answered the same
// request differently, and its own was really lost during the wait that the reset ended.
// Whether a page was waited for is left to resetsComeAfterAWait.
func (h *history) metOtherBytes(q *record.Request) bool {
	heard := max(q.Answered, q.Heard)
	waited := q.End-heard >= compareLimit || heard-q.Answered < pageLimit || q.Bytes < pageBytes
	return repeatable(q.Order) && (q.Personal || !q.Unsigned) && waited && slices.ContainsFunc(h.answerers(q), func(own int) bool {
		return own != record.Anyone && h.parted(q.Reader, own, max(heard, q.End-resetLimit), q.End) >= leastLoss &&
			slices.ContainsFunc(h.reached[q.ID], func(holder int) bool { return holder != own })
	})
}

// resetsComeAfterAWait judges the resets that other checks excuse by a holder's loss. A holder
// that still runs may come back, so the reader must have waited for it, however small the answer.
func resetsComeAfterAWait(h *history, v *Verdict) {
	for _, q := range h.Requests {
		if q.Error != "" && !q.Left && h.hadToLast(&q) && h.metOtherBytes(&q) {
			waited := q.End - max(q.Answered, q.Heard)
			v.judge(waited >= compareLimit, q.End, "%s was reset after %.1f s of silence", describe(&q), waited.Seconds())
		}
	}
	for _, g := range h.Readings {
		stopped := func(router int) bool { return !h.runs(router, g.Begin, g.End+slack) }
		if g.Answered != 0 && g.Error != "" && h.owedFile(g) && h.lostItsOnlyHolder(g) && !h.changedMeanwhile(g) && !slices.ContainsFunc(h.mayHaveAnswered(g), stopped) {
			waited := g.End - g.Answered
			v.judge(waited >= compareLimit, g.End, "%s was reset %.1f s after it began to arrive", describeReading(g), waited.Seconds())
		}
	}
}

// returnedToFinish reports whether a request's own holder was joined to its reader again before a reset was due, and
// then gave the whole answer. A reset would have destroyed that answer, so the reader's wait counts from the return.
func (h *history) returnedToFinish(q *record.Request, due record.Time) (back record.Time, finished bool) {
	answerers := h.answerers(q)
	if q.Error != "" || len(answerers) != 1 || answerers[0] == record.Anyone {
		return 0, false
	}
	for _, e := range h.epochs[h.epochAt(q.Silence.From+slack)+1:] {
		if e.from < due && e.joins(q.Reader, answerers[0]) {
			return e.from, true
		}
	}
	return 0, false
}

// othersTakeOver judges answers whose longest silence began with the loss of a holder
// that had the request, while another was joined to the reader all along.
func othersTakeOver(h *history, v *Verdict) {
	arrived := map[string]map[int]record.Time{}
	for _, a := range h.Arrivals {
		if arrived[a.ID] == nil {
			arrived[a.ID] = map[int]record.Time{}
		}
		arrived[a.ID][a.Holder] = a.At
	}
	for _, q := range h.Requests {
		if q.By == nil || !repeatable(q.Order) || q.Rate > 0 || !h.settled(&q, q.End+slack) {
			continue
		}
		lost := func(holder int) bool { return !h.epochs[h.epochAt(q.Silence.From+slack)].joins(q.Reader, holder) }
		if !slices.ContainsFunc(h.answerers(&q), lost) {
			continue
		}
		for other, held := range h.holders(q.Host, q.Begin) {
			if held.Claim != h.best(q.Host, q.End).Claim || !h.joined(q.Reader, other, q.Begin, q.End+slack) {
				continue
			}
			due := q.Silence.From + repairLimit
			at, asked := arrived[q.ID][other]
			if asked && at > q.Silence.From {
				due = min(due, at) + resetLimit
			}
			if back, finished := h.returnedToFinish(&q, due); finished {
				due = max(due, min(back+resetLimit, q.Silence.From+repairLimit))
			}
			v.judge(q.Silence.Until <= due, q.Silence.From, "%s was silent for %.1f s, though router %d was there", describe(&q), (q.Silence.Until - q.Silence.From).Seconds(), other)
			if q.Unsigned && !q.Personal {
				v.judge(q.Error == "", q.End, "%s broke, though router %d has the same bytes: %s", describe(&q), other, q.Error)
			}
		}
	}
}
