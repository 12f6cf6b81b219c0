package gauge

import (
	"reflect"
	"testing"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

func TestASecondKeepsItsWorstStrainsAcrossARestart(t *testing.T) {
	wide := workload.Direction{RateKbit: 1_000_000}
	w := &workload.Workload{Format: workload.Version, Duration: 1000, Routers: make([]int, 4)}
	for a := range 4 {
		for b := a + 1; b < 4; b++ {
			w.Links = append(w.Links, workload.Link{A: a, B: b, AToB: wide, BToA: wide})
		}
	}
	dir := t.TempDir()
	journal, err := record.Create(dir, w, record.Header{})
	if err != nil {
		t.Fatal(err)
	}
	g := New(w, []int{0}, nil, func(line int) *shape.Line { return new(shape.LineOf(w, 1, line/2, 0, shape.Uplink{})) })
	g.Room = 2
	// Since it started, the router has sent each friend one page, which waited so many milliseconds.
	read := func(retries uint64, waits ...record.Millis) {
		reading := Reading{Efforts: record.Efforts{Retries: retries}}
		for _, wait := range waits {
			reading.Friends = append(reading.Friends, Friend{Up: true, Waits: flow.Waits{Pages: flow.Wait{Time: wait.Duration(), Frames: pageFrames}}})
		}
		g.Read(0, reading)
	}
	read(9, 5000, 5000, 5000)
	g.Take(journal, 0, 0)
	read(1, 100, 50, 300)
	g.Take(journal, 1000, 0)
	g.Take(journal, 2000, 0)
	if err := journal.Close(); err != nil {
		t.Fatal(err)
	}
	run, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	retried := record.Efforts{Retries: 1}
	want := []record.Strains{
		{At: 1000, Lines: []record.LineStrain{{Line: 4, Page: 300}, {Line: 0, Page: 100}}, Routers: []record.RouterStrain{{Efforts: retried}}, Efforts: retried},
		{At: 2000},
	}
	if got := run.Journals[0].Strains; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALineIsAsBusyAsTheUplinkThatItShares(t *testing.T) {
	way := workload.Direction{RateKbit: 8000}
	for shared, want := range map[bool][]int{false: {10, 80}, true: {90, 90}} {
		w := &workload.Workload{Routers: make([]int, 3), Links: []workload.Link{{B: 1, AToB: way}, {B: 2, AToB: way}}, SharedUplinks: shared}
		uplink := shape.UplinkOf(w, w.Ends()[0])
		lines := []*shape.Line{new(shape.LineOf(w, 1, 0, 0, uplink)), new(shape.LineOf(w, 1, 1, 0, uplink))}
		lines[0].Carried(100_000)
		lines[1].Carried(800_000)
		g := New(w, []int{0}, nil, func(line int) *shape.Line { return lines[line/2] })
		if _, busy := g.takeUses(g.routers[0]); !reflect.DeepEqual(busy, want) {
			t.Errorf("shared %v: the lines are %v percent busy, want %v", shared, busy, want)
		}
	}
}
