package workload

import (
	"math"
)

// readers draws what a load's Reading adds to its fetches. It has a generator of its own, and so changes no other draw.
type readers struct {
	Load
	random    splitMix64
	documents []uint64
	pageBytes int
}

func newReaders(l Load) *readers {
	r := &readers{Load: l, random: splitMix64(^l.Seed), documents: zipfSums(l.Documents, l.DocumentZipf), pageBytes: math.MaxInt}
	for _, size := range l.Sizes {
		if size.Weight > 0 {
			r.pageBytes = min(r.pageBytes, size.Bytes)
		}
	}
	return r
}

// visit appends a first fetch and the later pages that follow it, unless the ramp leaves it out.
func (r *readers) visit(fetches []Fetch, f Fetch) []Fetch {
	if r.Ramp > 0 && Millis(r.random.draw(uint64(r.Ramp))) >= f.At-r.Start {
		return fetches
	}
	for f.At < r.Stop() {
		fetches = append(fetches, r.withBody(f))
		if !r.random.happens(r.LaterPercent) {
			break
		}
		f.At += r.LaterAfter/2 + 1 + Millis(r.random.draw(uint64(r.LaterAfter)))
		f.Bytes, f.Later = r.pageBytes, true
	}
	return fetches
}

func (r *readers) withBody(f Fetch) Fetch {
	if r.Documents == 0 || r.random.happens(r.UniquePercent) {
		f.Text = r.random.happens(r.TextPercent)
		return f
	}
	f.Document = 1 + r.random.choose(r.documents)
	f.Text = r.isText(f)
	return f
}

// isText reports whether a document is prose, which it is for all its readers or for none.
func (r Reading) isText(f Fetch) bool {
	var own splitMix64
	for _, n := range []int{f.Block, f.Service, f.Bytes, f.Document} {
		own = splitMix64(own.draw(math.MaxUint64) + uint64(n))
	}
	return own.happens(r.TextPercent)
}

// happens draws nothing if the chance is 0.
func (s *splitMix64) happens(percent int) bool { return percent > 0 && int(s.draw(100)) < percent }
