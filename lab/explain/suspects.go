package explain

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// Transfers up to this size wait among pages; see flow.Waits.
	pageBytes = 80 << 10
	// A queue in which a page waits this long holds some up from one second into the next.
	jammed Millis = 300
	// A holder keeps the queue on its full leg about this short, and its other pages wait before that.
	pacedQueue Millis = 100
	// It then uses at least this much of the line.
	pacedPercent = 75
	// A line counts as full if this much of a second's rate was used, since a queue need not last the whole second.
	fullPercent = 50
	// A failure or a retry costs at least a timer's time, so it is not blamed for less.
	leastTimeout Millis = 400
	// A failure is the first suspect while it is fresh. Once it is old, it is mostly a coincidence.
	freshFailure, oldFailure Millis = 5000, 15_000
	// A failure may still hit a request or a page this long after it set out.
	inFlight Millis = 2000
	// A tunnel that falls silent is given up, and its flows are begun again, within this time.
	silenceCost Millis = 5000
	// A machine's longest delay in a second counts as a stall from this length.
	leastStall = 30 * time.Millisecond
	// A long stall is blamed before the queues that it causes.
	longStall = 200 * time.Millisecond
)

// phase is the request's way to the holder, or the answer's way back.
type phase struct {
	from, to   Millis
	bytes      int    // 0 for the request
	silence    Millis // the longest that the reader heard nothing
	silentFrom Millis
	of         *Account
	// linesAt estimates the path that it would have taken at any time.
	linesAt func(at Millis) []int
	lines   []int // at its start
	crossed []int // and at its end
	// handshake is the part of lines that a request crosses only because it waits for the handshake.
	handshake []int
}

// A suspect is a Share whose Time is the most that it can have cost. Each rank of suspects shares
// what the ranks before it leave.
type rank struct {
	find  func(*Explainer, *phase) []Share
	least Millis
}

var ranks = []rank{
	{(*Explainer).slowEnds, 1},
	{(*Explainer).ailments, leastTimeout},
	{func(x *Explainer, p *phase) []Share { return x.failures(p, 0, min(p.silence, freshFailure)) }, leastTimeout},
	{func(x *Explainer, p *phase) []Share { return x.stalls(p, longStall, math.MaxInt64) }, 1},
	{(*Explainer).queues, 1},
	{func(x *Explainer, p *phase) []Share { return x.failures(p, freshFailure, p.silence) }, leastTimeout},
	{(*Explainer).slowLines, 1},
	{(*Explainer).silentTunnels, leastTimeout},
	{(*Explainer).lostHeralds, leastTimeout},
	{(*Explainer).forgers, leastTimeout},
	{func(x *Explainer, p *phase) []Share { return x.stalls(p, leastStall, longStall) }, 1},
	{func(x *Explainer, p *phase) []Share { return x.failures(p, oldFailure, p.silence) }, leastTimeout},
	{(*Explainer).retries, leastTimeout},
}

func (x *Explainer) lineName(line int) string {
	from, to, d := x.w.Line(line)
	return fmt.Sprintf("link %d, router %d to %d, %g Mbit/s", line/2, from, to, float64(d.RateKbit)/1000)
}

// distance is how long some bytes take along a path, if nothing else is under way.
func (x *Explainer) distance(lines []int, bytes int) Millis {
	microseconds, narrowest := 0, math.MaxInt
	for _, line := range lines {
		_, _, d := x.w.Line(line)
		microseconds, narrowest = microseconds+d.DelayUS+d.JitterUS/2, min(narrowest, d.RateKbit)
	}
	return Millis(microseconds/1000 + bytes*8/narrowest)
}

// queues finds where routers had more to send than their tunnels took, and whether the line had room for it.
func (x *Explainer) queues(p *phase) (suspects []Share) {
	for _, line := range p.crossed {
		var longest, lasting Millis
		var busy, weights int
		for _, s := range during(x.lines[line], p.from, p.to) {
			if x.routes.outage(line/2, s.from, s.to) != nil {
				continue // flows wait for a dead link until its tunnel is given up
			}
			wait := p.waitIn(s.figure)
			longest = max(longest, wait)
			if wait >= jammed || wait >= pacedQueue && s.figure.Busy >= pacedPercent {
				lasting += second
			}
			weight := int(min(wait, second))
			busy, weights = busy+weight*s.figure.Busy, weights+weight
		}
		if longest == 0 {
			continue
		}
		suspect := Share{FullLink, longest, x.lineName(line)}
		if busy/weights < fullPercent {
			suspect.Cause = SlowTunnel
		}
		if lasting > 2*second {
			suspect.Time = max(longest, lasting)
		}
		suspect.Time = min(suspect.Time, p.to-p.from)
		suspects = append(suspects, suspect)
	}
	return suspects
}

// waitIn is how long the phase's bytes would have needed to leave by a line.
func (p *phase) waitIn(s record.LineStrain) Millis {
	switch {
	case p.bytes == 0:
		return s.Request
	case p.bytes <= pageBytes:
		return max(s.Request, s.Page)
	}
	return max(s.Request, s.Page, s.Download*Millis(p.bytes>>10)>>10)
}

// slowLines finds where packets were delayed or lost once they had been sent.
func (x *Explainer) slowLines(p *phase) (suspects []Share) {
	for _, line := range p.crossed {
		var buffer, spike, resend Millis
		for _, s := range during(x.lines[line], p.from, p.to) {
			buffer, spike = max(buffer, s.figure.Buffer), max(spike, s.figure.Spike)
			if s.figure.Dropped > 0 {
				l := x.w.Links[line/2]
				resend = Millis(l.AToB.DelayUS+l.BToA.DelayUS) * 3 / 2 / 1000 * Millis(1+s.figure.Dropped/5)
			}
		}
		for _, s := range []Share{{Cause: Buffer, Time: buffer}, {Cause: Spike, Time: spike}, {Cause: Loss, Time: resend}} {
			if s.Time > 0 {
				suspects = append(suspects, Share{s.Cause, s.Time, x.lineName(line)})
			}
		}
	}
	return suspects
}

func (x *Explainer) silentTunnels(p *phase) (suspects []Share) {
	for _, line := range p.crossed {
		silent := func(s timed[record.LineStrain]) bool {
			return s.figure.Silent && !x.Faulted(line, s.from, s.to)
		}
		if slices.ContainsFunc(during(x.lines[line], p.from, p.to), silent) || slices.ContainsFunc(during(x.lines[line^1], p.from, p.to), silent) {
			suspects = append(suspects, Share{Tunnel, min(silenceCost, p.silence), x.lineName(line)})
		}
	}
	return suspects
}

// failures finds the workload's events that broke the path, as the longest silence began or not long before.
// It also blames the return of a door, a holder or a reader, whose legs may not be back yet.
func (x *Explainer) failures(p *phase, before, most Millis) (suspects []Share) {
	from, to := p.silentFrom-before, min(p.silentFrom+inFlight, p.to)
	ends := []int{p.of.Reader, p.of.Entry, p.of.Guard, p.of.Holder}
	for _, line := range slices.Concat(p.linesAt(from), p.crossed) {
		o := x.routes.outage(line/2, from, to)
		if o == nil {
			continue
		}
		suspect := Share{Failure, most, eventName(o.cause)}
		if o.to <= p.silentFrom && o.from < from {
			returned := func(router int) bool { return !x.history.OnMainland(router, o.to-1, o.to) }
			if !slices.ContainsFunc(ends, returned) {
				continue
			}
			suspect.Where = fmt.Sprintf("the end at %g s of %s", o.to.Duration().Seconds(), suspect.Where)
		}
		if !slices.Contains(suspects, suspect) {
			suspects = append(suspects, suspect)
		}
	}
	return suspects
}

// ailments finds the routers on the path that stuttered, or whose lines had narrowed.
func (x *Explainer) ailments(p *phase) (suspects []Share) {
	for _, line := range p.crossed {
		for _, a := range x.routes.ailing(line/2, p.from, p.to) {
			if suspect := (Share{Failure, p.to - p.from, eventName(a.Event)}); !slices.Contains(suspects, suspect) {
				suspects = append(suspects, suspect)
			}
		}
	}
	return suspects
}

func eventName(e workload.Event) string {
	return fmt.Sprintf("%v at %g s", e, e.At.Duration().Seconds())
}

// lostHeralds blames a request's wait on the heralds, if none was in reach, or one of the nearest had just left or returned.
func (x *Explainer) lostHeralds(p *phase) []Share {
	heralds := x.nearestHeralds(p.of.Block, p.of.Entry)
	lost := func(herald int) bool {
		return !x.history.Joined(p.of.Reader, herald, p.from-freshFailure, min(p.from+inFlight, p.to))
	}
	// Entries pass over those that have long been away.
	tried := slices.DeleteFunc(slices.Clone(heralds), func(herald int) bool {
		earlier := p.from - freshFailure
		return !x.history.Joined(p.of.Reader, herald, earlier, earlier+1) && !x.history.Joined(p.of.Reader, herald, p.from, p.from+1)
	})
	if p.bytes > 0 || len(heralds) == 0 || len(tried) > 0 && !slices.ContainsFunc(tried[:min(len(tried), raced)], lost) {
		return nil
	}
	left := len(slices.DeleteFunc(slices.Clone(heralds), lost))
	return []Share{{Heralds, p.silence, fmt.Sprintf("%d of %d left", left, len(heralds))}}
}

// lateMachines is the mean lateness of the machine at the end of each hop, which no packet escapes.
func (x *Explainer) lateMachines(p *phase) (shares []Share) {
	total := map[int]time.Duration{}
	for _, line := range p.lines {
		_, to, _ := x.w.Line(line)
		machine := x.machine[to]
		total[machine] += mean(during(x.shapers[machine], p.from, p.to), func(l lateness) time.Duration { return l.mean })
		total[machine] += mean(during(x.unread[machine], p.from, p.to), func(d time.Duration) time.Duration { return d })
	}
	for _, machine := range slices.Sorted(maps.Keys(total)) {
		shares = append(shares, Share{Lateness, workload.ToMillis(total[machine].Round(time.Millisecond)), fmt.Sprint("machine ", machine)})
	}
	return shares
}

func mean[T any](list []timed[T], figure func(T) time.Duration) (m time.Duration) {
	for _, t := range list {
		m += figure(t.figure) / time.Duration(len(list))
	}
	return m
}

// slowEnds is how long the reader's router and the holder's say that they kept a request waiting.
func (x *Explainer) slowEnds(p *phase) []Share {
	if p.bytes > 0 {
		return nil
	}
	disk, starved := Share{Cause: Disk, Where: fmt.Sprint("machine ", x.machine[p.of.Holder])}, Share{Cause: Starved, Where: fmt.Sprint("router ", p.of.Reader)}
	for _, s := range during(x.routers[p.of.Holder], p.to, p.to) {
		disk.Time += s.figure.Disk
	}
	for _, s := range during(x.routers[p.of.Reader], p.from, p.to) {
		starved.Time += s.figure.Starved
	}
	return []Share{disk, starved}
}

// stalls finds the machines on the path that stood still for a while, or whose routers did.
func (x *Explainer) stalls(p *phase, least, below time.Duration) (suspects []Share) {
	longest := map[int]time.Duration{}
	for _, line := range p.crossed {
		_, to, _ := x.w.Line(line)
		machine := x.machine[to]
		for _, s := range during(x.shapers[machine], p.from, p.to) {
			longest[machine] = max(longest[machine], s.figure.worst)
		}
		for _, s := range during(x.routers[to], p.from, p.to) {
			longest[machine] = max(longest[machine], stallBehind(s.figure.Unread.Duration()))
		}
		// There is no room to record each router when all of a machine's stand still.
		for _, s := range during(x.unread[machine], p.from, p.to) {
			if s.figure >= leastStall/3 {
				longest[machine] = max(longest[machine], stallBehind(s.figure))
			}
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(longest)) {
		if longest[machine] >= least && longest[machine] < below {
			suspects = append(suspects, Share{Stall, workload.ToMillis(longest[machine]), fmt.Sprint("machine ", machine)})
		}
	}
	return suspects
}

// stallBehind is the one stall that would give a second's datagrams a mean wait: one of length t gives t²/2.
func stallBehind(mean time.Duration) time.Duration {
	return max(mean, time.Duration(math.Sqrt(2*mean.Seconds())*float64(time.Second)))
}

// forgers blames a retry on a forger that is on the path or next to it, since forgers swallow flows.
func (x *Explainer) forgers(p *phase) (suspects []Share) {
	for _, e := range x.w.Events {
		if e.Do != workload.Forge || e.At > p.to {
			continue
		}
		near := func(line int) bool {
			from, to, _ := x.w.Line(line)
			return x.routes.mesh.Slot(e.Router, from) >= 0 || x.routes.mesh.Slot(e.Router, to) >= 0
		}
		aimed := e.Block == p.of.Block || slices.Contains(x.heralds[e.Block], p.of.Entry)
		if aimed && slices.ContainsFunc(p.crossed, near) && x.retries(p) != nil {
			suspects = append(suspects, Share{Forger, p.silence, fmt.Sprint("router ", e.Router)})
		}
	}
	return suspects
}

// retries blames a try that came to nothing, for a reason that the lab did not see.
func (x *Explainer) retries(p *phase) []Share {
	switch {
	case x.efforts(p.of.Reader, p.from, p.to).Retries > 0:
		return []Share{{Retry, p.silence, fmt.Sprint("reader ", p.of.Reader)}}
	case p.bytes > 0 && x.efforts(p.of.Guard, p.from, p.to).Copies > 0:
		return []Share{{Retry, p.silence, fmt.Sprintf("guard %d, by a herald", p.of.Guard)}}
	}
	return nil
}

// Faulted reports whether the workload gives a router reason to give up a line between two times.
func (x *Explainer) Faulted(line int, from, to Millis) bool {
	return x.routes.outage(line/2, from-silenceCost, to) != nil || len(x.routes.ailing(line/2, from-silenceCost, to)) > 0
}
