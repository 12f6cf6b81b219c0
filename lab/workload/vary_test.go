package workload

import (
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
