package study

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// Recording holds the logs of a simulation's observers.
type Recording struct {
	Lures [][]workload.Fetch // for the manifest
	// Watch, if set before the mesh runs, holds the only blocks whose directory messages are logged.
	Watch map[claim.Address]bool

	observers []int
	store     *directory.MemoryStore // the first observer's
	starts    [][]start              // by position in observers; each is touched by one router only
}

type start struct {
	recorder *observe.Recorder
	log      *bytes.Buffer
}

// Record has the given routers, in ascending order, keep logs in a simulation with these options.
func Record(options *sim.Options, observers []int) *Recording {
	r := &Recording{observers: observers, starts: make([][]start, len(observers))}
	configure := options.Configure
	options.Configure = func(router *sim.Router, config *node.Config) {
		if configure != nil {
			configure(router, config)
		}
		if i, observes := slices.BinarySearch(observers, router.Number); observes {
			log := new(bytes.Buffer)
			recorder := observe.New(observe.Config{
				Router: router.Number, Friends: router.Friends(), Out: log, Follow: func(a claim.Address) bool { return r.Watch == nil || r.Watch[a] },
			})
			if i == 0 {
				r.store, _ = config.Store.(*directory.MemoryStore)
			}
			recorder.Attach(config)
			r.starts[i] = append(r.starts[i], start{recorder, log})
		}
	}
	return r
}

// Save ends the recording, and writes it to a run's folder in place of any earlier one.
func (r *Recording) Save(s *sim.Sim, dir string) error {
	if err := observe.Clear(dir); err != nil {
		return err
	}
	for i, starts := range r.starts {
		for _, st := range starts {
			file, err := observe.CreateLog(dir, r.observers[i])
			if err != nil {
				return err
			}
			closeErr := st.recorder.Close()
			_, writeErr := st.log.WriteTo(file)
			if err := errors.Join(closeErr, writeErr, file.Close()); err != nil {
				return err
			}
		}
		r.starts[i] = nil
	}
	m := observe.Manifest{Addresses: make([]claim.Address, len(s.Workload.Blocks)), Zero: s.Warmup, Lures: r.Lures, Tolls: s.Tolls}
	history := workload.NewHistory(s.Workload)
	for block := range m.Addresses {
		m.Guards = append(m.Guards, guardOf(s, history, block))
		if m.Addresses[block] = s.Address(block); r.store == nil {
			continue
		}
		if stored := r.store.Peek(m.Addresses[block]); stored != nil {
			m.Directory = append(m.Directory, observe.NameOf(s.Network, stored))
		}
	}
	return m.Write(dir)
}

// guardOf goes by the history, since a block that is claimed during the run has no holder at its start.
func guardOf(s *sim.Sim, history *workload.History, block int) claim.Address {
	for _, c := range history.Claims(block) {
		for _, holder := range c.Holders {
			if n := s.Router(holder).Node(); n != nil && len(n.Guards()) > 0 {
				return n.Guards()[0]
			}
		}
	}
	return claim.Address{}
}

// fetchDeadline is how long a probe is given.
const fetchDeadline = 10 * time.Second

// Fetch starts fetches whose outcome matters only to the observers' logs.
func Fetch(s *sim.Sim, fetches []workload.Fetch) {
	for _, f := range fetches {
		f.ID = -1
		s.Fetch(f, fetchDeadline, func(record.Fetch) {})
	}
}
