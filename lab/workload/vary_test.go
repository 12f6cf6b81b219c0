package workload

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func TestMixTakesItsShareFromTheSmallestDocuments(t *testing.T) {
	w := &Workload{Loads: []Load{{Sizes: []Size{{1000, 15}, {50, 85}}}}}
	w.Mix(150, 10)
	if got, want := w.Loads[0].Sizes, []Size{{50, 7500}, {1000, 1500}, {150, 1000}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSpikesHoldTheirShareOfLinksAsOftenAndLongAsAsked(t *testing.T) {
	w := &Workload{Spikes: &Spikes{Percent: 10, Every: 500, Shortest: 20, Longest: 300}}
	var spiky []*Holds
	for link := range 2000 {
		if h := w.Holds(1, link); h != nil {
			spiky = append(spiky, h)
		}
	}
	if len(spiky) < 160 || len(spiky) > 240 {
		t.Fatalf("%d of 2,000 links have spikes", len(spiky))
	}
	var spikes int
	var longest time.Duration
	for now := time.Duration(0); now < 1000*time.Second; now += time.Millisecond {
		if released := spiky[0].Release(now); released > now {
			spikes, longest, now = spikes+1, max(longest, released-now), released
		}
	}
	if spikes < 1800 || spikes > 2100 || longest < 299*time.Millisecond || longest > 300*time.Millisecond {
		t.Errorf("%d spikes in 1,000 s, the longest of %v", spikes, longest)
	}
}

func TestRatesThatLeaveTheGradesKeepOneUplinkForEachRouter(t *testing.T) {
	w, err := Generate(NewRecipe(100, 1))
	if err != nil {
		t.Fatal(err)
	}
	before, moved := w.Ends(), 0
	w.LeaveGrades()
	for r, ends := range w.Ends() {
		factor := float64(UplinkKbit(ends)) / float64(UplinkKbit(before[r]))
		if factor < 0.95 || factor > 1.05 {
			moved++
		}
		for i, e := range ends {
			if by := float64(e.Out.RateKbit) / float64(before[r][i].Out.RateKbit); by < 0.7 || by > 1.42 || math.Abs(by-factor) > 0.01 {
				t.Errorf("router %d: its uplink changed by %.2f, and a link by %.2f", r, factor, by)
			}
		}
	}
	if moved < 70 {
		t.Errorf("only %d of 100 uplinks have moved", moved)
	}
}
