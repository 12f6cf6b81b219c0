package report

import (
	"lanternwick.org/wick/lab/explain"
	"lanternwick.org/wick/lab/record"
)

// sampleCrossings is how many fetches' paths are worked out to find the useful share.
const sampleCrossings = 20_000

// LinkUse says how much the links carried for what was delivered.
type LinkUse struct {
	// BytesPerPage is the UDP bytes on all links for each page's worth of finished fetches.
	BytesPerPage int64     `json:"bytes_per_page"`
	Busiest      *BusyLine `json:"busiest"`
}

// BusyLine is the direction of a link that spent the longest sending.
type BusyLine struct {
	Link     int   `json:"link"`
	From     int   `json:"from"`
	To       int   `json:"to"`
	RateKbit int   `json:"rate_kbit"`
	Bytes    int64 `json:"bytes"`
	// Useful is the bytes of the finished fetches whose path crossed it, as a share of Bytes.
	Useful float64 `json:"useful_share"`
}

func (j *judge) sumLinks() {
	var finished int64
	for _, o := range j.outcomes {
		if o.wait != infinite {
			finished += int64(o.Bytes)
		}
	}
	pages := j.smallFetches()
	if j.Packets == nil || finished == 0 || pages == nil {
		return
	}
	j.Links = &LinkUse{BytesPerPage: int64(ratio(j.Packets.Bytes, finished) * float64(pages[0].Bytes)), Busiest: j.busiestLine()}
	if b := j.Links.Busiest; b != nil && j.explainer != nil {
		b.Useful = ratio(j.finishedAcross(j.w.LineFrom(b.Link, b.From)), b.Bytes)
	}
}

func (j *judge) busiestLine() (busiest *BusyLine) {
	longest := 0.0
	for _, c := range gather(j.run, func(r *record.Journal) []record.Carried { return r.Carried }) {
		for i, line := range c.Lines {
			from, to, d := j.w.Line(line)
			if sending := float64(c.Bytes[i]) / float64(d.RateKbit); sending > longest {
				longest, busiest = sending, &BusyLine{Link: line / 2, From: from, To: to, RateKbit: d.RateKbit, Bytes: c.Bytes[i]}
			}
		}
	}
	return busiest
}

// finishedAcross counts a fetch once, however often its path crosses the line.
func (j *judge) finishedAcross(line int) (bytes int64) {
	var finished []*outcome
	for i := range j.outcomes {
		if o := &j.outcomes[i]; o.wait != infinite {
			finished = append(finished, o)
		}
	}
	sample := spaced(finished, sampleCrossings)
	for _, across := range inParallel(sample, func(f explain.Fetch) int { return j.explainer.Across(f, line) }) {
		bytes += int64(across)
	}
	return bytes * int64(len(finished)) / int64(len(sample))
}
