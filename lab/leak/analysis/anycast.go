package analysis

import (
	"math"
	"slices"
)

const (
	// fitPoints bounds the vantage points, spread over the mesh, that heralds are fitted to.
	fitPoints = 400
	fitRounds = 2
)

// anycastFit finds the set of doors whose least distance, plus one start, best
// explains a beacon's metrics everywhere.
type anycastFit struct {
	doors     []int
	place     map[int32]int     // of a vantage point in each row of distances
	distances map[int][]float32 // by door
}

func (e *Evidence) newAnycastFit(doors []int) *anycastFit {
	var points []int
	for r := range e.m.Routers() {
		if isVantage(e.m, e.observer, r) {
			points = append(points, r)
		}
	}
	f := &anycastFit{doors: doors, place: map[int32]int{}, distances: map[int][]float32{}}
	for i := 0; i < len(points); i += 1 + len(points)/fitPoints {
		f.place[int32(points[i])] = len(f.place)
		for _, door := range doors {
			f.distances[door] = append(f.distances[door], float32(e.tree(door).Metric[points[i]]))
		}
	}
	return f
}

// refine swaps each of a first guess's heralds for the door that fits best beside the others.
func (f *anycastFit) refine(d *edition, guess []int) []int {
	const unheard = math.MaxFloat32
	heralds, metrics := slices.Clone(guess), slices.Repeat([]float32{unheard}, len(f.place))
	for _, h := range d.hearings {
		if i, used := f.place[h.friend]; used && h.first != nil {
			metrics[i] = min(metrics[i], float32(h.lowest))
		}
	}
	others := make([]float32, len(metrics))
	misfit := func(door int) float32 {
		var n, sum, squares float32
		for i, distance := range f.distances[door] {
			if metrics[i] != unheard {
				if others[i] < distance {
					distance = others[i]
				}
				start := metrics[i] - distance
				n, sum, squares = n+1, sum+start, squares+start*start
			}
		}
		return squares/n - sum*sum/n/n
	}
	for turn := range fitRounds * len(heralds) {
		slot := len(heralds) - 1 - turn%len(heralds) // the most doubtful first
		for i := range others {
			others[i] = math.MaxFloat32
		}
		for _, other := range slices.Delete(slices.Clone(heralds), slot, slot+1) {
			for i, distance := range f.distances[other] {
				others[i] = min(others[i], distance)
			}
		}
		least := misfit(heralds[slot])
		for _, door := range f.doors {
			if m := misfit(door); m < least && !slices.Contains(heralds, door) {
				heralds[slot], least = door, m
			}
		}
	}
	return heralds
}
