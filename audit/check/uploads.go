package check

import "lanternwick.org/wick/audit/record"

// earlyAnswersLoseNothing judges uploads that the service answered before it had read them.
// Whether a refusal reaches the client is left to answeredInTime.
func earlyAnswersLoseNothing(h *history, v *Verdict) {
	receipts := map[string]record.Body{}
	for _, r := range h.Receipts {
		receipts[r.ID] = r.Body
	}
	for _, q := range h.Requests {
		if q.Early == record.Accepts && h.hadToLast(&q) {
			got := receipts[q.ID]
			v.judge(got.Error == "" && got.Bytes == q.Size, q.End, "%s was accepted, and %d of its %d bytes arrived: %s", describe(&q), got.Bytes, q.Size, got.Error)
		}
	}
}
