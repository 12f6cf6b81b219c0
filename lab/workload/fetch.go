package workload

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
)

// Fetch is one request for a document.
type Fetch struct {
	ID      int // its position in Fetches
	Load    int
	At      Millis
	Client  int
	Block   int
	Service int
	Bytes   int
	// Document counts from 1 among the service's documents of that size. With 0, the body is this fetch's alone.
	Document int
	Text     bool // the body is prose
	Later    bool // the client has just asked the same service for something else
}

// Count is the number of first fetches in the load, before a ramp leaves some out.
func (l Load) Count() int { return int(l.Stop()-l.Start) * l.PerS / 1000 }

// MeanBytes is the expected size of a document.
func MeanBytes(sizes []Size) float64 {
	var bytes, weights float64
	for _, s := range sizes {
		bytes += float64(s.Bytes) * float64(s.Weight)
		weights += float64(s.Weight)
	}
	return bytes / weights
}

// HasSize reports whether some load has documents of so many bytes.
func (w *Workload) HasSize(bytes int) bool {
	return slices.ContainsFunc(w.Loads, func(l Load) bool {
		return slices.ContainsFunc(l.Sizes, func(s Size) bool { return s.Bytes == bytes })
	})
}

// Fetches lists the fetches of all loads in order of time.
func (w *Workload) Fetches() []Fetch {
	var fetches []Fetch
	for index, l := range w.Loads {
		blocks, readers := zipfSums(l.Blocks.Count, l.Zipf), newReaders(l)
		sizes := runningSums(len(l.Sizes), func(k int) uint64 { return uint64(l.Sizes[k].Weight) })
		random := splitMix64(l.Seed)
		fetches = slices.Grow(fetches, l.Count())
		for i := range l.Count() {
			f := Fetch{Load: index}
			f.At = l.Start + Millis((1000*i+int(random.draw(1000)))/l.PerS)
			f.Client = int(random.draw(uint64(len(w.Routers))))
			f.Block = l.Blocks.First + random.choose(blocks)
			f.Service = int(random.draw(uint64(w.Blocks[f.Block].Services)))
			f.Bytes = l.Sizes[random.choose(sizes)].Bytes
			fetches = readers.visit(fetches, f)
		}
	}
	slices.SortStableFunc(fetches, func(a, b Fetch) int { return cmp.Compare(a.At, b.At) })
	for i := range fetches {
		fetches[i].ID = i
	}
	return fetches
}

func zipfSums(n int, zipf float64) []uint64 {
	return runningSums(n, func(k int) uint64 { return uint64(math.Round((1 << 40) / math.Pow(float64(k+1), zipf))) })
}

func runningSums(n int, weight func(int) uint64) []uint64 {
	sums := make([]uint64, n)
	var sum uint64
	for k := range sums {
		sum += weight(k)
		sums[k] = sum
	}
	return sums
}

// splitMix64 is the generator that the format prescribes.
type splitMix64 uint64

func (s *splitMix64) draw(n uint64) uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	top, _ := bits.Mul64(n, z^z>>31)
	return top
}

func (s *splitMix64) choose(sums []uint64) int {
	drawn := s.draw(sums[len(sums)-1])
	return sort.Search(len(sums), func(i int) bool { return sums[i] > drawn })
}
