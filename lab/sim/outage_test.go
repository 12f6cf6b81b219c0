package sim

import (
	"testing"

	"lanternwick.org/wick/lab/workload"
)

func TestAnOutageRunsFromTheProbeBeforeALateOne(t *testing.T) {
	type ms = workload.Millis
	times := []ms{7_000, 10_000, 13_000, 16_000, 19_000, 22_000}
	for name, c := range map[string]struct {
		waits    []ms
		from, to ms
	}{
		"none":                  {[]ms{600, 900, 600, 1100, 600, 600}, 0, 0},
		"from the failure":      {[]ms{600, 3200, 700, 600, 600, 600}, 10_000, 13_200},
		"a hiccup later":        {[]ms{600, 700, 600, 600, 1200, 600}, 16_000, 20_200},
		"a longer way for good": {[]ms{600, 5000, 2000, 1200, 1200, 1200}, 10_000, 15_000},
		"a second outage":       {[]ms{600, 2000, 600, 7000, 4000, 600}, 13_000, 23_000},
		"an early probe's wait": {[]ms{600, 30_001, 1200, 600, 600, 600}, 10_000, 40_001},
	} {
		if from, to := longestOutage(times, c.waits); from != c.from || to != c.to {
			t.Errorf("%s: from %d to %d ms", name, from, to)
		}
	}
}
