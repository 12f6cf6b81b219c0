package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/workload"
)

// variation holds the flags that change a workload before it is saved or played, whether for real or simulated.
type variation struct {
	until, scoreFrom, delay    time.Duration
	mixBytes, mixPercent       int
	spikePercent               int
	every, shortest, longest   time.Duration
	reading                    workload.Reading
	ramp, laterAfter           time.Duration
	sleepers                   workload.Sleepers
	notices, blackout          int
	blackoutAt, blackoutFor    time.Duration
	sleep, cutOver             time.Duration
	nights                     workload.Nights
	clock                      time.Duration
	ailing                     int
	ailment                    string
	ailingAt                   time.Duration
	shared, unknown, underLoad bool
	advised, offGrade          bool
}

func (v *variation) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.DurationVar(&v.until, "until", 0, "leave out the workload's events and fetches from this time on")
	flags.DurationVar(&v.scoreFrom, "score-from", 0, "make the fetches before this time, but do not score them")
	flags.BoolVar(&v.underLoad, "under-load", false, "score only the fetches whose whole deadline lies under load")
	flags.DurationVar(&v.delay, "delay", 0, "add this delay to every link, in each direction")
	flags.BoolVar(&v.shared, "shared-uplinks", false, "have all of a router's links share the rate of its fastest, as on a home line")
	flags.BoolVar(&v.unknown, "unknown-uplinks", false, "leave uplink_mbit unset on every router, as it is by default; otherwise each is told the truth")
	flags.BoolVar(&v.offGrade, "off-grade", false, "multiply each router's rates by 0.7 to 1.4, so that they lie between the grades that routers measure")
	flags.BoolVar(&v.advised, "advised", false, "have the owner of each site that is asked for 2 Mbit/s or more do what wick status advises")
	flags.IntVar(&v.mixBytes, "mix", 0, "put documents of this many bytes in the place of some of the smallest")
	flags.IntVar(&v.mixPercent, "mix-percent", 10, "the percentage of all fetches that --mix takes")
	flags.IntVar(&v.spikePercent, "spikes", 0, "the percentage of links that hold all their packets now and then")
	flags.DurationVar(&v.every, "spike-every", 500*time.Millisecond, "mean time between a link's spikes")
	flags.DurationVar(&v.shortest, "spike-shortest", 20*time.Millisecond, "length of the shortest spike")
	flags.DurationVar(&v.longest, "spike-longest", 300*time.Millisecond, "length of the longest spike")
	flags.IntVar(&v.reading.Documents, "documents", 0, "give each service this many documents of each size, which all readers share")
	flags.Float64Var(&v.reading.DocumentZipf, "document-zipf", 0, "how much more often the first of those are fetched: 0 is evenly, and 1 is Zipf's law")
	flags.IntVar(&v.reading.UniquePercent, "unique-percent", 0, "the percentage of fetches that still get a body of their own")
	flags.IntVar(&v.reading.TextPercent, "text-percent", 0, "the percentage of bodies that are prose, which compresses")
	flags.DurationVar(&v.ramp, "ramp", 0, "have each load's rate rise evenly from 0 over this time")
	flags.IntVar(&v.reading.LaterPercent, "later-percent", 0, "the chance that a reader goes on to another page of the same service")
	flags.DurationVar(&v.laterAfter, "later-after", 10*time.Second, "mean time from one of a reader's pages to the next")
	flags.IntVar(&v.sleepers.Percent, "sleepers", 0, "the percentage of routers that sleep and wake by turns")
	flags.DurationVar(&v.sleep, "sleep", 6*time.Hour, "mean length of a sleep, and of the time awake")
	flags.IntVar(&v.sleepers.StalePercent, "stale-percent", 7, "the percentage of beacons that are out of date after a sleep which began before the run, or on a blackout's old disks")
	flags.IntVar(&v.nights.Percent, "nights", 0, "the percentage of routers that are on for eight hours of each local day, and have been for a week")
	flags.DurationVar(&v.clock, "clock", 3*time.Hour, "with --nights: the time since router 0's midnight as the load begins")
	flags.IntVar(&v.nights.Zones, "zones", 3, "with --nights: how many hours the last router's clock is ahead of the first one's")
	flags.IntVar(&v.nights.Speed, "day-speed", 1, "with --nights: how many times faster than life the hours pass during the run")
	flags.IntVar(&v.notices, "notices", 0, "add this many records, which nobody serves, to every router's directory")
	flags.IntVar(&v.blackout, "blackout", 0, "the percentage of routers that lose power together")
	flags.DurationVar(&v.blackoutAt, "blackout-at", 20*time.Second, "when they do")
	flags.DurationVar(&v.blackoutFor, "blackout-for", 20*time.Second, "how long they stay off")
	flags.IntVar(&v.ailing, "ailing", 0, "the percentage of routers that ail without dying")
	flags.StringVar(&v.ailment, "ailment", "both", "stutter (run for 50 ms in every 2 s), narrow (to 0.3 Mbit/s), both by halves, or stop as a control")
	flags.DurationVar(&v.ailingAt, "ailing-at", 0, "when they begin to")
	flags.DurationVar(&v.cutOver, "cut-over", 0, "have the links of each partition fail one by one, over this long before it")
}

// open reads a workload and changes it.
func (v *variation) open(path string) (*workload.Workload, error) {
	w, err := workload.Open(path)
	if err != nil {
		return nil, err
	}
	if err := v.apply(w); err != nil {
		return nil, fmt.Errorf("%s, as the flags change it: %w", path, err)
	}
	return w, nil
}

func (v *variation) apply(w *workload.Workload) error {
	percentages := []int{v.mixPercent, v.sleepers.Percent, v.nights.Percent, v.blackout, v.ailing}
	switch {
	case min(v.until, v.scoreFrom, v.delay, v.cutOver) < 0 || v.mixBytes < 0:
		return errors.New("--until, --score-from, --delay, --mix and --cut-over cannot be negative")
	case slices.Min(percentages) < 0 || slices.Max(percentages) > 100:
		return errors.New("--mix-percent, --sleepers, --nights, --blackout and --ailing must be from 0 to 100")
	case v.nights != workload.Nights{} && (v.clock < 0 || v.clock > workload.Day.Duration() || v.nights.Zones < 0 || v.nights.Zones > 24 || v.nights.Speed < 1 || v.nights.Speed > 10_000):
		return errors.New("--clock must be from 0 to 24h, --zones from 0 to 24, and --day-speed from 1 to 10000")
	case v.nights.Percent > 0 && w.Hours != nil:
		return errors.New("the workload has its nights already: leave out --nights")
	case v.blackout > 0 && min(v.blackoutAt, v.blackoutFor) < time.Second:
		return errors.New("--blackout-at and --blackout-for must be at least 1s")
	case v.sleepers.Percent > 0 && v.sleep < time.Second:
		return errors.New("--sleep must be at least 1s")
	}
	if v.until > 0 {
		w.EndAt(workload.ToMillis(v.until))
	}
	w.ScoreFrom(workload.ToMillis(v.scoreFrom))
	if v.underLoad {
		w.ScoreUnderLoad()
	}
	w.Delay(v.delay)
	if v.offGrade {
		w.LeaveGrades()
	}
	w.SharedUplinks = w.SharedUplinks || v.shared
	w.UnknownUplinks = w.UnknownUplinks || v.unknown
	w.Advised = w.Advised || v.advised
	if v.mixBytes > 0 {
		w.Mix(v.mixBytes, v.mixPercent)
	}
	if v.spikePercent != 0 {
		w.Spikes = &workload.Spikes{
			Percent: v.spikePercent, Every: workload.ToMillis(v.every), Shortest: workload.ToMillis(v.shortest), Longest: workload.ToMillis(v.longest),
		}
	}
	for i := range w.Loads {
		v.changeReading(&w.Loads[i].Reading)
	}
	if over := workload.ToMillis(v.cutOver); over > 0 {
		w.CutGradually(over)
	}
	if v.sleepers.Percent > 0 {
		v.sleepers.Sleep = workload.ToMillis(v.sleep)
		w.AddSleepers(v.sleepers)
	}
	if v.nights.Percent > 0 {
		v.nights.Clock, v.nights.StalePercent = workload.ToMillis(v.clock), v.sleepers.StalePercent
		w.AddNights(v.nights)
	}
	if v.blackout > 0 {
		w.AddBlackout(workload.Blackout{
			Percent: v.blackout, At: workload.ToMillis(v.blackoutAt), Back: workload.ToMillis(v.blackoutAt + v.blackoutFor), StalePercent: v.sleepers.StalePercent,
		})
	}
	if v.ailing > 0 {
		if err := w.AddAiling(v.ailing, v.ailment, workload.ToMillis(v.ailingAt)); err != nil {
			return err
		}
	}
	w.Notices += v.notices
	return w.Validate()
}

// changeReading keeps the workload's own value where a flag gives none.
func (v *variation) changeReading(r *workload.Reading) {
	to := v.reading
	r.Documents, r.DocumentZipf = cmp.Or(to.Documents, r.Documents), cmp.Or(to.DocumentZipf, r.DocumentZipf)
	r.UniquePercent, r.TextPercent = cmp.Or(to.UniquePercent, r.UniquePercent), cmp.Or(to.TextPercent, r.TextPercent)
	r.Ramp = cmp.Or(workload.ToMillis(v.ramp), r.Ramp)
	if to.LaterPercent != 0 {
		r.LaterPercent, r.LaterAfter = to.LaterPercent, workload.ToMillis(v.laterAfter)
	}
}
