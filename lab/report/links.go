package report

import (
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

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
	// Useful is the bytes of the finished fetches that had to cross it, as a share of Bytes.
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
	if b := j.Links.Busiest; b != nil {
		b.Useful = ratio(j.finishedAcross(b.From, b.To), b.Bytes)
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

func (j *judge) finishedAcross(from, to int) (bytes int64) {
	byHolder := map[int][]workload.Fetch{}
	for _, o := range j.outcomes {
		if o.wait != infinite {
			byHolder[o.got.Router] = append(byHolder[o.got.Router], o.Fetch)
		}
	}
	mesh := friendmap.New(j.w, node.LinkCost)
	for holder := range j.w.Routers {
		if byHolder[holder] == nil {
			continue
		}
		next := mesh.Tree(holder).Next
		for _, f := range byHolder[holder] {
			for at := f.Client; at != holder; at = int(next[at]) {
				if at == to && int(next[at]) == from {
					bytes += int64(f.Bytes)
				}
			}
		}
	}
	return bytes
}
