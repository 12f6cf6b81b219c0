package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/workload"
)

// variation holds the flags that change a workload before it is played, whether for real or simulated.
type variation struct {
	until, delay             time.Duration
	mixBytes, mixPercent     int
	spikePercent             int
	every, shortest, longest time.Duration
}

func (v *variation) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.DurationVar(&v.until, "until", 0, "leave out the workload's events and fetches from this time on")
	flags.DurationVar(&v.delay, "delay", 0, "add this delay to every link, in each direction")
	flags.IntVar(&v.mixBytes, "mix", 0, "put documents of this many bytes in the place of some of the smallest")
	flags.IntVar(&v.mixPercent, "mix-percent", 10, "the percentage of all fetches that --mix takes")
	flags.IntVar(&v.spikePercent, "spikes", 0, "the percentage of links that hold all their packets now and then")
	flags.DurationVar(&v.every, "spike-every", 500*time.Millisecond, "mean time between a link's spikes")
	flags.DurationVar(&v.shortest, "spike-shortest", 20*time.Millisecond, "length of the shortest spike")
	flags.DurationVar(&v.longest, "spike-longest", 300*time.Millisecond, "length of the longest spike")
}

// open reads a workload and changes it.
func (v *variation) open(path string) (*workload.Workload, error) {
	if v.until < 0 || v.delay < 0 || v.mixBytes < 0 {
		return nil, errors.New("--until, --delay and --mix cannot be negative")
	}
	if v.mixPercent < 0 || v.mixPercent > 100 {
		return nil, errors.New("--mix-percent must be from 0 to 100")
	}
	w, err := workload.Open(path)
	if err != nil {
		return nil, err
	}
	if v.until > 0 {
		w.EndAt(workload.ToMillis(v.until))
	}
	w.Delay(v.delay)
	if v.mixBytes > 0 {
		w.Mix(v.mixBytes, v.mixPercent)
	}
	if v.spikePercent != 0 {
		w.Spikes = &workload.Spikes{
			Percent: v.spikePercent, Every: workload.ToMillis(v.every), Shortest: workload.ToMillis(v.shortest), Longest: workload.ToMillis(v.longest),
		}
	}
	if err := w.Validate(); err != nil {
		return nil, fmt.Errorf("%s, as the flags change it: %w", path, err)
	}
	return w, nil
}
