package check

// These two checks show that a run has used the short ways. What came by those is judged like any other answer.

// pagesTakeOneTrip counts the pages that reached their service in the first 60% of the wait. After a handshake that would be 75%.
func pagesTakeOneTrip(h *history, v *Verdict) {
	early, all := map[bool]int{}, map[bool]int{}
	for _, a := range h.Arrivals {
		if q := h.requests[a.ID]; q != nil && q.Visit != "" && q.By != nil {
			all[q.Cookie]++
			if a.At-q.Begin < (q.Answered-q.Begin)*6/10 {
				early[q.Cookie]++
			}
		}
	}
	for cookie, pages := range all {
		v.judge(early[cookie] > pages/4, h.Zero, "only %d of %d pages (with a cookie: %v) seem to have come with the hello", early[cookie], pages, cookie)
	}
}

func crowdsGetMoreThanTheLine(h *history, v *Verdict) {
	got := map[int]int{}
	for _, q := range h.Requests {
		if q.Document != 0 {
			got[h.holdings[q.Host][0].Router] += q.Bytes
		}
	}
	for _, t := range h.Traces {
		if bytes, crowded := got[t.Router]; crowded {
			v.judge(int64(bytes) > t.Sent, h.Zero, "router %d sent %d bytes, and its crowd got only %d", t.Router, t.Sent, bytes)
		}
	}
}
