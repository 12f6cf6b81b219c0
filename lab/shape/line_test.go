package shape

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/lab/workload"
)

func lineWith(d workload.Direction) Line {
	return LineOf(&workload.Workload{Links: []workload.Link{{B: 1, AToB: d}}}, 1, 0, 0, Uplink{})
}

func TestLineSendsAtItsRateThroughAQueueOf100ms(t *testing.T) {
	line := lineWith(workload.Direction{DelayUS: 20_000, RateKbit: 12_000})
	for i := 1; i <= 100; i++ {
		// 1,500 bytes take 1 ms at 12 Mbit/s.
		if arrival, fate := line.Send(0, MaxDatagram); fate != Arrives || arrival != time.Duration(20+i)*time.Millisecond {
			t.Fatalf("packet %d: fate %d at %v", i, fate, arrival)
		}
	}
	if _, fate := line.Send(0, MaxDatagram); fate != Overflows {
		t.Errorf("a full queue gave fate %d", fate)
	}
	if _, fate := line.Send(time.Millisecond, MaxDatagram); fate != Arrives {
		t.Errorf("a queue with room gave fate %d", fate)
	}
	if _, fate := line.Send(time.Second, MaxDatagram+1); fate != TooLarge {
		t.Errorf("1,501 bytes gave fate %d", fate)
	}
}

func TestLineLosesAndJittersInOrder(t *testing.T) {
	line := lineWith(workload.Direction{DelayUS: 5000, JitterUS: 4000, LossPPM: 20_000, RateKbit: 1_000_000})
	const count = 100_000
	lost, total := 0, time.Duration(0)
	for i := range count {
		now := time.Duration(i) * 10 * time.Millisecond
		arrival, fate := line.Send(now, 97)
		if delay := arrival - now - time.Microsecond; fate == Lost {
			lost++
		} else if total += delay; delay < 5*time.Millisecond || delay > 9*time.Millisecond {
			t.Fatalf("a packet took %v", delay)
		}
	}
	if mean := total / time.Duration(count-lost); lost < 1850 || lost > 2150 || (mean-7*time.Millisecond).Abs() > 30*time.Microsecond {
		t.Errorf("%d lost, want about 2,000; mean delay %v, want 7 ms", lost, mean)
	}
	var last time.Duration
	for range 1000 {
		if arrival, fate := line.Send(time.Hour, 97); fate == Arrives && arrival < last {
			t.Fatal("a packet overtook another")
		} else if fate == Arrives {
			last = arrival
		}
	}
}

// star is router 0 with a link of each rate.
func star(shared bool, ratesKbit ...int) *workload.Workload {
	w := &workload.Workload{Routers: make([]int, 1+len(ratesKbit)), SharedUplinks: shared}
	for i, rate := range ratesKbit {
		d := workload.Direction{RateKbit: rate}
		w.Links = append(w.Links, workload.Link{B: 1 + i, AToB: d, BToA: d})
	}
	return w
}

func TestLinesShareTheRateOfTheFastest(t *testing.T) {
	// A packet takes 1 ms at 12 Mbit/s. Each line is offered so many a second, and the queues hold 100 ms more.
	for _, c := range []struct {
		shared        bool
		offered, want [3]int
	}{
		{false, [3]int{2000, 2000, 2000}, [3]int{1100, 1100, 275}},
		{true, [3]int{2000, 0, 0}, [3]int{1100, 0, 0}},
		{true, [3]int{0, 0, 2000}, [3]int{0, 0, 275}},
		{true, [3]int{400, 400, 200}, [3]int{400, 400, 200}},
		{true, [3]int{1500, 500, 0}, [3]int{825, 275, 0}},
	} {
		w := star(c.shared, 12_000, 12_000, 3000)
		uplink, random := UplinkOf(w, w.Ends()[0]), rand.New(rand.NewPCG(1, 1))
		var lines []*Line
		var order []int
		for link, count := range c.offered {
			lines, order = append(lines, new(LineOf(w, 1, link, 0, uplink))), append(order, slices.Repeat([]int{link}, count)...)
		}
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		var got [3]int
		for i, link := range order {
			if _, fate := lines[link].Send(time.Second*time.Duration(i)/time.Duration(len(order)), MaxDatagram); fate == Arrives {
				got[link]++
			}
		}
		for link, want := range c.want {
			if max(got[link]-want, want-got[link]) > 15 {
				t.Errorf("%+v: the lines carried %v", c, got)
			}
		}
	}
}

func TestARoutersLinesNarrowBothWaysAndWidenAgain(t *testing.T) {
	w := star(true, 12_000, 12_000)
	state, uplink := workload.NewState(w), UplinkOf(w, w.Ends()[0])
	out, other, in := new(LineOf(w, 1, 0, 0, uplink)), new(LineOf(w, 1, 1, 0, uplink)), new(LineOf(w, 1, 0, 1, Uplink{}))
	for i, c := range []struct {
		event workload.Event
		want  [3]workload.Millis // for a packet on each line at once
	}{
		{workload.Event{Do: workload.Narrow, RateKbit: 300}, [3]workload.Millis{40, 80, 40}},
		{workload.Event{Do: workload.Recover}, [3]workload.Millis{1, 2, 1}},
		{workload.Event{Do: workload.Narrow, Router: 1, RateKbit: 300}, [3]workload.Millis{40, 2, 40}},
	} {
		state.Apply(c.event)
		out.Follow(state, 0, 1)
		other.Follow(state, 0, 2)
		in.Follow(state, 1, 0)
		now := time.Duration(i) * time.Second
		for k, line := range []*Line{out, other, in} {
			if arrival, _ := line.Send(now, MaxDatagram); arrival-now != c.want[k].Duration() {
				t.Errorf("after %v, line %d took %v", c.event, k, arrival-now)
			}
		}
	}
}
