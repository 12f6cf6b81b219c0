package report

import (
	"testing"

	"lanternwick.org/wick/lab/record"
)

func TestASplitsPagesAreReportedBeforeAndAfterItsHeal(t *testing.T) {
	const split, heal = 215_000, 255_000
	run, j := flawless(t)
	for _, f := range run.Workload.Fetches() {
		got := &j.Fetches[f.ID]
		switch {
		case got.Wait == record.Never && f.At < heal:
			got.Wait, got.Received = heal-f.At+7000, f.Bytes // which is too late for the earliest
		case got.Wait == record.Never, f.At < split:
		case f.At < heal:
			got.Wait = 600
		case f.At < heal+healing:
			got.Wait = 9000
		default:
			got.Wait = 700
		}
	}
	splits := Build(run).Splits
	if len(splits) != 1 || splits[0].At != split || splits[0].Healed != heal {
		t.Fatalf("got %+v", splits)
	}
	s := splits[0]
	for want, got := range map[Millis]*Waits{500: s.Before, 600: s.During, 9000: s.Healing, 700: s.After} {
		if got.Scored < 10 || got.Failed > 0 || *got.P50 != want || *got.Max != want {
			t.Errorf("want %d ms, got %s to %s ms, and %d of %d failed", want, show(got.P50), show(got.Max), got.Failed, got.Scored)
		}
	}
	if b := s.Backlog; b.Failed == 0 || b.Failed > b.Scored/4 || *b.P50 != 7000 {
		t.Errorf("the backlog took %s ms, and %d of %d failed", show(b.P50), b.Failed, b.Scored)
	}
}

func TestLaterPagesLeaveTheFiguresOfFirstOnesAlone(t *testing.T) {
	run, _ := flawless(t)
	plain := Build(run)
	run.Workload.Loads[0].LaterPercent, run.Workload.Loads[0].LaterAfter = 50, 5000
	run, j := flawlessRunOf(run.Workload)
	for _, f := range run.Workload.Fetches() {
		if got := &j.Fetches[f.ID]; f.Later && got.Wait != record.Never {
			got.Wait = 9000
		}
	}
	r := Build(run)
	first, later := r.Fetches["main"][51200], r.Fetches["main/later"][51200]
	if first.Scored != plain.Fetches["main"][51200].Scored || *first.Max != 500 || *r.Splits[0].Before.Max != 500 || *r.Slow.SlowFrom != 500 {
		t.Errorf("%d first pages took up to %d ms", first.Scored, *first.Max)
	}
	if later.Scored < 200 || *later.P50 != 9000 {
		t.Errorf("%d later pages took %d ms", later.Scored, *later.P50)
	}
}
