package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"time"

	"lanternwick.org/wick/lab/gauge"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/warm"
	"lanternwick.org/wick/lab/workload"
)

// Script says how much of a workload to play, and who hears of it.
type Script struct {
	// Sizes, if set, lists the only document sizes that are fetched.
	Sizes []int
	// Settings names, for the report, all that is not the default.
	Settings []string
	// Progress, if set, is called after each simulated second.
	Progress func(Progress)
	// Finish, if set, may add to the journal before it is closed.
	Finish func(*record.Writer) error
}

// Progress is the state of a mesh at the end of a second.
type Progress struct {
	At         workload.Millis
	Updates    int64 // in that second
	Untethered int   // blocks whose holders are on the mainland and call them unreachable
	Reading    int   // routers that have caught up and have an entry
	Fetched    int   // so far
	Failed     int   // so far, scored or not
	Largest
}

// Largest holds the greatest figures of any one router.
type Largest struct {
	QueuedBytes, FlowPorts, Streams, Repairing, Doors, Claims int
}

// player plays a workload and keeps its journal.
type player struct {
	*Sim
	Script
	journal  *record.Writer
	gauge    *gauge.Gauge
	fetches  []workload.Fetch // yet to be started
	finished [][]record.Fetch // by client
	last     totals
	progress Progress
	startup  record.Startup
	outages  outages
	peak     Largest
}

// totals are counted from the start of the warm-up.
type totals struct {
	traffic
	delivered int64
	packets   record.Packets
}

// Play runs the warm-up and the whole workload on a new Sim, and writes the
// journal in dir. It needs Options.WatchRoutes.
func (s *Sim) Play(ctx context.Context, dir string, script Script) error {
	w := s.Workload
	journal, err := record.Create(dir, w, record.Header{
		Source: record.SourceSim, Seed: s.Seed, Legs: s.Legs, Blocks: s.Follow, Sizes: script.Sizes, Routers: len(w.Routers),
		Host: fmt.Sprintf("%s, %d cores", runtime.GOARCH, s.Workers), Settings: script.Settings,
	})
	if err != nil {
		return err
	}
	p := &player{
		Sim: s, Script: script, journal: journal, gauge: s.newGauge(), finished: make([][]record.Fetch, len(w.Routers)),
		startup: record.Startup{
			Launched: workload.ToMillis(bootSpread), Zero: workload.ToMillis(s.Warmup - s.launched),
			Connected: record.Never, Routed: record.Never, Ready: record.Never,
		},
	}
	p.fetches = slices.DeleteFunc(w.Fetches(), func(f workload.Fetch) bool {
		return s.blocks[f.Block] == nil || script.Sizes != nil && !slices.Contains(script.Sizes, f.Bytes)
	})
	p.describe()
	s.emptyDepots()
	if s.Warm {
		s.At(s.launched, p.timeRestart)
	}
	s.Schedule(w.Steps())
	p.watchOutages()
	p.watchReturns()
	for _, at := range record.Checkpoints(w) {
		s.At(s.Time(at), func() { p.recordViews(at) })
	}
	if err = p.run(ctx); err == nil && script.Finish != nil {
		err = script.Finish(journal)
	}
	if err == nil {
		journal.Add(record.End{At: w.Duration})
	}
	return errors.Join(err, journal.Close())
}

func (p *player) describe() {
	if p.Ideal {
		p.journal.Add(record.Note{Text: fmt.Sprintf("Tunnels were replaced by ideal links, which notice a failure after %v.", p.Detect)})
	}
	if p.Warm {
		p.journal.Add(record.Note{Text: "The warm-up began with a restart of all routers, from disks on which the simulator had put every block."})
	}
	if p.Workload.Hours != nil {
		p.journal.Add(record.Note{Text: warm.UptimeNote})
	}
	if probed := len(p.probed()); probed < len(p.byName) && len(p.Workload.LoneFailures()) > 0 {
		p.journal.Add(record.Note{Text: fmt.Sprintf("After lone failures all doors and tethers were watched, and %d of the blocks were also probed.", probed)})
	}
	if policy := p.Hiding; !reflect.ValueOf(policy).IsZero() {
		p.journal.Add(record.Note{Text: fmt.Sprintf("Routers did not have the default policy, but %+v (zero is the default).", policy)})
	}
}

func (p *player) run(ctx context.Context) error {
	for p.Now() < p.Warmup && ctx.Err() == nil {
		p.RunUntil(min(p.Now()+time.Second, p.Warmup))
		p.watchStartup()
		p.report()
	}
	p.journal.Add(p.startup)
	for _, note := range p.tollNotes {
		p.journal.Add(note)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if p.startup.Ready == record.Never {
		p.journal.Add(record.Note{Text: "The mesh was not ready at time 0. Try a longer warm-up.", Trouble: true})
	}
	// Fetches may outlast the workload.
	end := p.Workload.Duration
	for _, f := range p.fetches {
		end = max(end, f.At+p.Workload.Loads[f.Load].Deadline)
	}
	p.last = p.count()
	p.noteHeralds()
	p.takeStrains(0)
	for at := workload.Millis(0); at < end && ctx.Err() == nil; {
		at = min(at+1000, end)
		p.startFetches(at)
		p.RunUntil(p.Time(at))
		p.collect()
		p.sample(at)
		p.takeStrains(at)
		p.report()
	}
	p.noteOutages(nil, nil)
	p.recordCensus()
	p.gauge.Close(p.journal)
	p.summarize()
	formed, longest := p.Loops()
	p.journal.Add(record.Loops{Formed: int64(formed), Longest: workload.ToMillis(longest + time.Millisecond - 1)})
	return ctx.Err()
}

func (p *player) startFetches(before workload.Millis) {
	for ; len(p.fetches) > 0 && p.fetches[0].At < before; p.fetches = p.fetches[1:] {
		f := p.fetches[0]
		// Events come before the fetches of their moment, and are applied before those run.
		p.Fetch(f, p.Workload.Loads[f.Load].Deadline.Duration(), func(result record.Fetch) {
			p.finished[f.Client] = append(p.finished[f.Client], result)
		})
	}
}

func (p *player) collect() {
	for client, results := range p.finished {
		for _, result := range results {
			p.journal.Add(result)
			if p.progress.Fetched++; result.Wait == record.Never {
				p.progress.Failed++
			}
		}
		p.finished[client] = nil
	}
	for _, e := range p.Entries() {
		p.journal.Add(e)
	}
}

func (s *Sim) count() (t totals) {
	for _, r := range s.routers {
		t.traffic = t.plus(r.sent())
		t.delivered += r.delivered
		t.packets.Carried += r.packets.Carried
		t.packets.Bytes += r.packets.Bytes
		t.packets.Lost += r.packets.Lost
		t.packets.Overflowed += r.packets.Overflowed
		t.packets.TooLarge += r.packets.TooLarge
		t.packets.Cut += r.packets.Cut
		r.packets = record.Packets{}
	}
	return t
}

func (p *player) sample(at workload.Millis) {
	now := p.count()
	p.journal.Add(record.Sample{
		At: at, Updates: new(now.updates - p.last.updates), RoutingBytes: new(now.routingBytes - p.last.routingBytes),
		DirectoryBytes: new(now.directoryBytes - p.last.directoryBytes),
		Delivered:      new(now.delivered - p.last.delivered), Unreachable: new(len(p.untethered())), Packets: &now.packets,
	})
	p.progress.Updates, p.last = now.updates-p.last.updates, now
}

func (p *player) summarize() {
	end := p.millis(p.Now())
	p.journal.Add(record.Note{At: end, Text: fmt.Sprintf(
		"At any second, warm-up included, no router had more than %d KiB queued, %d flows on its links or %d streams.",
		p.peak.QueuedBytes>>10, p.peak.FlowPorts, p.peak.Streams)})
	if last := slices.MaxFunc(p.routers, func(a, b *Router) int { return cmp.Compare(a.outranked, b.outranked) }); last.outranked > 0 {
		p.journal.Add(record.Note{At: end, Text: fmt.Sprintf("The last holder to give way to a better claim did so at %d ms.", p.millis(last.outranked))})
	}
}

func (p *player) report() {
	if p.progress.At = p.millis(p.Now()); p.progress.At <= 0 {
		now := p.count()
		p.progress.Updates, p.last = now.updates-p.last.updates, now
	}
	p.progress.Largest = p.Largest()
	p.peak = p.peak.or(p.progress.Largest)
	if p.Progress != nil {
		p.progress.Untethered, p.progress.Reading = len(p.untethered()), 0
		for _, r := range p.running() {
			if r.node.Status().Reading {
				p.progress.Reading++
			}
		}
		p.Progress(p.progress)
	}
}

// Largest looks at every honest router that has a process.
func (s *Sim) Largest() (l Largest) {
	for _, r := range s.routers {
		if r.node != nil && r.misconduct == nil {
			status := r.node.Status()
			l = l.or(Largest{status.QueuedBytes, status.FlowPorts, status.Streams, status.Repairing, status.Doors, status.Directory.Blocks})
		}
	}
	return l
}

func (l Largest) or(other Largest) Largest {
	return Largest{
		max(l.QueuedBytes, other.QueuedBytes), max(l.FlowPorts, other.FlowPorts), max(l.Streams, other.Streams),
		max(l.Repairing, other.Repairing), max(l.Doors, other.Doors), max(l.Claims, other.Claims),
	}
}
