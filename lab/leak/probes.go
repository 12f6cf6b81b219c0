package leak

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/lab/workload"
)

// Probes are small, and of so many sizes that each stands out from other traffic.
const (
	smallestProbe = 200
	probeSizes    = 6000
)

// It takes a burst of probes to be sure of a leg that serves only for a while.
const (
	burstProbes = 4
	burstLength = 20_000
)

// Probes returns the fetches that observers make to find the given blocks: each
// is fetched so many times from random observers, in bursts spread between two times.
func Probes(w *workload.Workload, blocks []int, times int, from, to workload.Millis, seed uint64) []workload.Fetch {
	if len(w.Observers) == 0 || times <= 0 {
		return nil
	}
	random, period := rand.New(rand.NewPCG(seed, 0)), max(1, int(to-from)/((times+burstProbes-1)/burstProbes))
	length := min(period, burstLength)
	var probes []workload.Fetch
	for _, block := range blocks {
		burst, probe := 0, workload.Fetch{Block: block}
		for i := range times {
			if i%burstProbes == 0 {
				burst = i/burstProbes*period + random.IntN(period-length+1)
			}
			// Probes go in pairs, so that a herald with two tethers uses both.
			if i%2 == 0 {
				probe.At, probe.Client = from+workload.Millis(burst+random.IntN(length)), w.Observers[random.IntN(len(w.Observers))]
			}
			probe.Bytes = smallestProbe + random.IntN(probeSizes)
			probes = append(probes, probe)
		}
	}
	slices.SortStableFunc(probes, func(a, b workload.Fetch) int { return cmp.Compare(a.At, b.At) })
	return probes
}
