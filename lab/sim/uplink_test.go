package sim_test

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
	"lanternwick.org/wick/lab/workload/worktest"
)

func TestASharedUplinkBoundsWhatAHolderDelivers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, ideal := range []bool{false, true} {
		for _, shared := range []bool{false, true} {
			w := worktest.Funnel()
			w.SharedUplinks = shared
			share := worktest.DeliveredShare(playSizes(t, w, sim.Options{Ideal: ideal, Legs: new(0)}, nil))
			t.Logf("ideal %v, shared %v: %.2f times the uplink", ideal, shared, share)
			if shared && (share < 0.75 || share > 1) || !shared && share < 1.3 {
				t.Error("that is not what the rates allow")
			}
		}
	}
}

func TestPagesGoFirstOnASharedUplink(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const pageBytes, aloneMS = 51_200, 64 << 10 * 8 / worktest.FunnelKbit // with its filler
	for _, ideal := range []bool{false, true} {
		w := worktest.Funnel()
		pages := w.Loads[0]
		pages.Name, pages.Start, pages.End, pages.Sizes = "pages", 3000, 9000, []workload.Size{{Bytes: pageBytes, Weight: 1}}
		w.Loads, w.SharedUplinks = append(w.Loads, pages), true
		fetches := w.Fetches()
		var sending []record.Millis
		for _, f := range playSizes(t, w, sim.Options{Ideal: ideal, Legs: new(0)}, nil).Journals[0].Fetches {
			if fetches[f.ID].Bytes == pageBytes && f.Wait != record.Never {
				sending = append(sending, f.Wait-f.FirstByte)
			}
		}
		slices.Sort(sending)
		t.Logf("ideal %v: %v", ideal, sending)
		if len(sending) != pages.Count() || sending[len(sending)/2] > aloneMS*3/2 {
			t.Errorf("ideal %v: pages took %v ms from their first byte, and take %d alone", ideal, sending, aloneMS)
		}
	}
}
