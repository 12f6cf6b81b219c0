package run

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/router/store"
	"lanternwick.org/wick/lab/gauge"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// hidingFile is where a router stores its guards and entries; see docs/stored-formats.md.
const hidingFile = "hiding.state"

// routersPerStrain keeps the journals of 9,000 routers under 30 MiB, so that they can be gathered.
const routersPerStrain = 4

// doorRouters gives the router of every door, open or not.
func (m *machine) doorRouters() map[claim.Address]int {
	doors := map[claim.Address]int{}
	for id, address := range m.doorAddresses() {
		doors[address] = id
	}
	return doors
}

func (m *machine) newGauge() *gauge.Gauge {
	g := gauge.New(m.w, slices.Sorted(maps.Keys(m.routers)), m.doorRouters(), m.shaper.Line)
	if len(m.Hosts) > 1 {
		g.Room = 2 + len(m.routers)/routersPerStrain
	}
	return g
}

// takeStrains records each second until stop is called, since fetches may outlast the workload.
func (m *machine) takeStrains(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	m.tasks.Go(func() {
		m.noteHeralds()
		for at := workload.Millis(0); sleepUntil(ctx, m.timeOf(at)) == nil; at += sampleEvery {
			m.gauge.Take(m.journal, at, workload.ToMillis(statusEvery))
			_ = m.journal.Flush() // so that a machine that is killed keeps its records; Close reports the error
		}
		m.gauge.Close(m.journal)
	})
	return stop
}

// noteHeralds reads the beacons of this machine's blocks from one router's disk.
func (m *machine) noteHeralds() {
	var content []byte
	blocks := map[claim.Address]int{}
	for _, r := range m.routers {
		for _, block := range r.firstBlocks {
			blocks[m.keys.addresses[block]] = block
		}
		if content == nil {
			content, _ = os.ReadFile(filepath.Join(r.dir, storeName)) // without it, explanations are only vaguer
		}
	}
	best := map[int]*claim.Record{}
	for stored := range store.Records(content) {
		if block, ours := blocks[stored.Claim.Address(m.keys.network)]; ours && (best[block] == nil || stored.Beats(best[block])) {
			best[block] = stored
		}
	}
	for _, block := range slices.Sorted(maps.Keys(best)) {
		m.journal.Add(m.gauge.Heralds(block, &best[block].Beacon))
	}
}

// readGauge passes on a router's status, and its stored doors if they have changed.
func (w *watcher) readGauge(status control.Status) {
	c, micros := status.Counters, func(n uint64) time.Duration { return time.Duration(n) * time.Microsecond }
	reading := gauge.Reading{
		Efforts: record.Efforts(status.Efforts), Datagrams: c.ReceivedDatagrams,
		Unread: micros(c.UnreadMicros), Disk: micros(c.DiskMicros), Starved: micros(c.StarvedMicros),
	}
	for _, f := range status.Friends {
		waits := flow.Waits{Requests: flow.Wait(f.Queue.Requests), Pages: flow.Wait(f.Queue.Pages), Downloads: flow.Wait(f.Queue.Downloads)}
		reading.Friends = append(reading.Friends, gauge.Friend{Up: f.Up, Suspect: f.Suspect, Outages: f.Outages, Waits: waits})
	}
	w.m.gauge.Read(w.id, reading)
	path := filepath.Join(w.dir, hidingFile)
	if file, err := os.Stat(path); err == nil && !file.ModTime().Equal(w.stored) {
		if state, err := os.ReadFile(path); err == nil {
			w.stored = file.ModTime()
			w.m.gauge.ReadDisk(w.id, state)
		}
	}
}
