// Command model compares hiding and routing choices on a workload's graph in
// seconds, from cheapest paths alone: no packets, queues or failures. It shows
// which designs deserve a run of the simulator.
//
//	go run ./lab/model WORKLOAD '{}' '{"Heralds": 4}' '{"Nearest": 8, "PadMillis": 300}'
//
// Each argument after the workload changes some fields of the starting design.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/lab/workload"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "model:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) < 2 {
		return errors.New(`usage: model WORKLOAD DESIGN..., where a design is JSON such as '{"Heralds": 4}'`)
	}
	w, err := workload.Open(args[0])
	if err != nil {
		return err
	}
	rows := make([]string, len(args)-1)
	var group errgroup.Group
	group.SetLimit(8)
	for i, change := range args[1:] {
		group.Go(func() error {
			d := design{Legs: 2, Heralds: 2, Nearest: 1, DoorShare: 0.1, Penalty: 40}
			decoder := json.NewDecoder(strings.NewReader(change))
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&d); err != nil {
				return fmt.Errorf("design %s: %w", change, err)
			}
			x := layOut(w, d, 1)
			s, l := x.speed(), x.leaks()
			rows[i] = fmt.Sprintf("| %s | %.1f | %.2f / %.2f | %.0f%% / %.0f%% | %.2f | %.2f%% | %.2f%% | %.2f%% |", change,
				s.Hops, s.P50.Seconds(), s.P99.Seconds(), 100*s.Overloaded, 100*s.SmallHit, s.Gbit, 100*l.Flows, 100*l.Volume, 100*l.Timing)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Println("| Design | Hops | Round trip, median / 99% (s) | Bytes / fetches on an overloaded link | Gbit/s | Flows | Volume | Volume and timing |")
	fmt.Println(strings.Repeat("| --- ", 8) + "|\n" + strings.Join(rows, "\n"))
	return nil
}
