// Package explain says where the time of a fetch went.
//
// No router tells which flow is whose, so this is an inference. A fetch's path is taken to be the
// cheapest one through its entry, herald and guard. Whatever time that path's length
// does not account for is shared among the troubles that were recorded on it just then, and none is
// blamed for more than it can have cost.
//
// Trouble on a path that a router took instead stays unexplained. Evidence covers a second or two, so a spike or stall may be
// blamed for a fetch that it missed. Whatever slows the median page without other evidence counts as padding.
package explain

import (
	"cmp"
	"slices"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// raced is how many heralds an entry knocks at first.
const raced = 2

// Millis is the workload's time.
type Millis = workload.Millis

// Cause is a kind of thing that takes time.
type Cause string

// The causes. They are tried in this order, and each gets what the earlier ones leave. A line is one direction of a link.
//
//   - distance: the delays of the path, and the time to send the document over its narrowest line.
//   - handshake: the delays of one more round trip between the reader and the holder, if requests wait for the handshake.
//   - late machines: the mean lateness of the shaper and the routers, on the machine at the end of each hop.
//   - padding: what the run's median page takes beyond its distance, handshake, lateness and queues. Most of it is padding,
//     which each round trip pays.
//   - holder's disk: visitors waited for the holder to store the time of their requests, which keeps those from being
//     replayed.
//   - starved reader: the reader's router held fetches back, because earlier ones were answered late or it lacked processor
//     time.
//   - failure: an event of the workload broke the path just as the fetch fell silent. This takes 5 s at most.
//   - stalled machine: a shaper or router on the path stood still for 200 ms or more.
//   - full link: transfers of this size waited in a router's queue for a line, which was at least half used in those
//     seconds.
//   - slow tunnel: the same, but the line had room, so congestion control held them back.
//   - failure: an event broke the path then, or up to 5 s before.
//   - line's buffer, spike, lost packets: the line queued packets, held them in a spike, or lost 2% or more.
//   - silent tunnel: a tunnel went down or its answers were overdue, although its link worked.
//   - heralds cut off: one of the two nearest heralds could not be reached, then or just before.
//   - forger: there was a retry, and the path passed a forger, or its friend, on the way to a herald of the forged block.
//   - stalled machine: a shorter stall, of 30 ms or more.
//   - failure: an event broke the path up to 15 s before, or the reader, the holder or one of their doors had just come
//     back.
//   - retry: the reader's router tried again, or the guard sent the answer again by a herald, for a reason that the lab did
//     not see.
//   - unexplained: the rest, of the request or of the answer.
const (
	Distance    Cause = "distance"
	Handshake   Cause = "handshake"
	Padding     Cause = "padding"
	FullLink    Cause = "full link"
	SlowTunnel  Cause = "slow tunnel"
	Buffer      Cause = "line's buffer"
	Spike       Cause = "spike"
	Loss        Cause = "lost packets"
	Tunnel      Cause = "silent tunnel"
	Failure     Cause = "failure"
	Heralds     Cause = "heralds cut off"
	Forger      Cause = "forger"
	Retry       Cause = "retry"
	Disk        Cause = "holder's disk"
	Starved     Cause = "starved reader"
	Lateness    Cause = "late machines"
	Stall       Cause = "stalled machine"
	Unexplained Cause = "unexplained"
)

// Causes lists them in the order of a report.
var Causes = []Cause{Distance, Handshake, Padding, FullLink, SlowTunnel, Buffer, Spike, Loss, Tunnel, Failure, Heralds, Forger, Retry, Disk, Starved, Lateness, Stall, Unexplained}

// Share is a part of a fetch's time.
type Share struct {
	Cause Cause  `json:"cause"`
	Time  Millis `json:"ms"`
	Where string `json:"where,omitempty"`
}

// Fetch is what a workload asked for, and what its reader recorded.
type Fetch struct {
	workload.Fetch
	Got *record.Fetch
}

// Account is the story of one fetch. Its times count from At.
type Account struct {
	ID         int    `json:"id"`
	At         Millis `json:"at_ms"`
	Bytes      int    `json:"bytes"`
	Block      int    `json:"block"`
	Reader     int    `json:"reader"`
	Entry      int    `json:"entry"`
	Guard      int    `json:"guard"`
	Holder     int    `json:"holder"`
	Hops       int    `json:"hops"`
	Asked      Millis `json:"asked_ms"`      // when the request reached the holder, or Never
	FirstByte  Millis `json:"first_byte_ms"` // or Never
	End        Millis `json:"end_ms"`        // the last byte, or the deadline
	Silence    Millis `json:"silence_ms"`    // the longest time without a new byte
	SilentFrom Millis `json:"silent_from_ms"`
	Failed     bool   `json:"failed,omitempty"`
	Attempts   int    `json:"attempts"`
	Error      string `json:"error,omitempty"`
	// Efforts are those of the reader's router meanwhile, for this fetch or any other.
	record.Efforts
	// Shares add up to End, and the largest comes first.
	Shares []Share `json:"shares"`
}

// Culprit returns the cause that took longest, of those that a calm fetch would not have met, and its worst place.
func (a *Account) Culprit() Share {
	culprit := Share{Cause: Distance}
	for _, s := range a.Shares {
		s.Time = sum(slices.DeleteFunc(slices.Clone(a.Shares), func(other Share) bool { return other.Cause != s.Cause }))
		if s.Time > culprit.Time && s.Cause != Distance && s.Cause != Handshake && s.Cause != Padding {
			culprit = s
		}
	}
	return culprit
}

// Explainer explains the fetches of one run. It is safe for concurrent use.
type Explainer struct {
	*evidence
	w       *workload.Workload
	history *workload.History
	routes  *routes
	guarded bool      // owners have guards
	shakes  bool      // requests wait for the handshake, and so take a second round trip
	padding [2]Millis // by phase: what a calm page takes beyond its distance
}

// New reads a run. From a fair sample of its pages, it learns whether requests wait for the handshake, and what padding costs.
func New(run *record.Run, history *workload.History, pages []Fetch) *Explainer {
	if run.Workload.Ailments() != nil {
		// Scoring counts an ailing router as dead, but its guests may not.
		well := *run.Workload
		well.Events = slices.DeleteFunc(slices.Clone(well.Events), func(e workload.Event) bool { return e.Ails() || e.Do == workload.Recover })
		history = workload.NewHistory(&well)
	}
	legs := run.Journals[0].Header.Legs
	x := &Explainer{evidence: newEvidence(run), w: run.Workload, history: history, routes: newRoutes(run.Workload, run.Journals[0].Header.Tolls), guarded: legs == nil || *legs == 2}
	x.shakes = x.waitForHandshake(pages)
	var beyond [2][]Millis
	for _, f := range pages {
		for i, p := range x.phases(x.outline(f)) {
			rest := p.to - p.from - x.distance(p.lines, p.bytes) - sum(x.lateMachines(p)) - sum(x.slowEnds(p)) - sum(x.queues(p))
			beyond[i] = append(beyond[i], max(rest, 0))
		}
	}
	for i, times := range beyond {
		if slices.Sort(times); times != nil {
			x.padding[i] = times[len(times)/2]
		}
	}
	return x
}

// waitForHandshake goes by the records, since a run may be of any build. A request that travels with its hello takes about
// as long as the answer's first byte. One that waits crosses the mesh three times. So twice as long tells them apart.
func (x *Explainer) waitForHandshake(pages []Fetch) bool {
	votes := 0
	for _, f := range pages {
		if a := x.outline(f); a.Asked != record.Never && a.FirstByte != record.Never {
			votes += cmp.Compare(a.Asked, 2*(a.FirstByte-a.Asked))
		}
	}
	return votes > 0
}

// Explain accounts for all of a fetch's time.
func (x *Explainer) Explain(f Fetch) *Account {
	a := x.outline(f)
	a.Efforts = x.efforts(a.Reader, a.At, a.At+a.End)
	for i, p := range x.phases(a) {
		a.Hops = len(p.lines) - len(p.handshake)
		left := p.to - p.from
		if i == 0 {
			left -= a.blame(left, Share{Lateness, f.Got.Late, "the reader's start"})
		}
		left -= a.blame(left, Share{Cause: Distance, Time: x.distance(p.lines, p.bytes) - x.distance(p.handshake, 0)})
		left -= a.blame(left, Share{Cause: Handshake, Time: x.distance(p.handshake, 0)})
		left -= a.blame(left, x.lateMachines(p)...)
		left -= a.blame(left, Share{Cause: Padding, Time: x.padding[i]})
		for _, r := range ranks {
			if left >= r.least {
				left -= a.blame(left, r.find(x, p)...)
			}
		}
		a.blame(left, Share{Unexplained, left, [...]string{"the request", "the answer"}[i]})
	}
	slices.SortStableFunc(a.Shares, func(a, b Share) int { return cmp.Compare(b.Time, a.Time) })
	return a
}

// blame shares up to so much time among suspects, in proportion, and returns how much they took.
func (a *Account) blame(time Millis, suspects ...Share) (taken Millis) {
	most := sum(suspects)
	time = min(time, most)
	for _, s := range suspects {
		if s.Time <= 0 {
			continue
		}
		s.Time, most = s.Time*(time-taken)/most, most-s.Time
		taken += s.Time
		if i := slices.IndexFunc(a.Shares, func(t Share) bool { return t.Cause == s.Cause && t.Where == s.Where }); i >= 0 {
			a.Shares[i].Time += s.Time
		} else if s.Time > 0 {
			a.Shares = append(a.Shares, s)
		}
	}
	return taken
}

func sum(shares []Share) (time Millis) {
	for _, s := range shares {
		time += s.Time
	}
	return time
}

// outline fills in who took part, and when things happened.
func (x *Explainer) outline(f Fetch) *Account {
	got := f.Got
	a := &Account{
		ID: f.ID, At: f.At, Bytes: f.Bytes, Block: f.Block, Reader: f.Client, Holder: got.Router, Asked: record.Never,
		FirstByte: got.FirstByte, End: got.Wait, Silence: got.Stall, SilentFrom: got.StallEnd - got.Stall,
		Failed: got.Wait == record.Never, Attempts: got.Attempts, Error: got.Error,
	}
	if a.Failed {
		a.End = x.w.Loads[f.Load].Deadline
	}
	if d := x.arrival(f.Fetch, got.Router); d != nil {
		a.Holder, a.Asked = d.Router, min(max(d.At-f.At, 0), a.End)
	}
	if a.Holder < 0 || a.Holder >= len(x.w.Routers) {
		a.Holder = x.likelyHolder(f.Fetch)
	}
	entry, guard := x.legs(a, f.At)
	a.Entry, a.Guard = entry.Door(), guard.Door()
	return a
}

func (x *Explainer) likelyHolder(f workload.Fetch) int {
	for _, claim := range x.history.Claims(f.Block) {
		for _, holder := range claim.Holders {
			if x.history.Joined(f.Client, holder, f.At, f.At+1) {
				return holder
			}
		}
	}
	return f.Client
}

// legs returns the reader's and the holder's: of those that each had stored, the first whose door was up.
func (x *Explainer) legs(a *Account, at Millis) (entry, guard record.Leg) {
	first := func(router int, legs []record.Leg) record.Leg {
		for _, l := range legs {
			if x.history.Joined(router, l.Door(), at, at+1) {
				return l
			}
		}
		return record.Leg{router, -1}
	}
	entry, guard = first(a.Reader, x.doorsAt(a.Reader, at).Entries), first(a.Holder, nil)
	if x.guarded {
		guard = first(a.Holder, x.doorsAt(a.Holder, at).Guards)
	}
	return entry, guard
}

// answerLines estimates the path from the holder to the reader. Each leg follows the routes to its door.
func (x *Explainer) answerLines(a *Account, at Millis) []int {
	entry, guard := x.legs(a, at)
	return slices.Concat(
		x.routes.path(a.Holder, guard.FirstHop(), guard.Door(), at),
		x.routes.path(guard.Door(), -1, entry.Door(), at),
		reversed(x.routes.path(a.Reader, entry.FirstHop(), entry.Door(), at)))
}

// requestLines estimates the path from the reader to the holder: by the quicker of the two heralds
// nearest to the entry, or straight to the guard if the heralds are unknown.
func (x *Explainer) requestLines(a *Account, at Millis) []int {
	entry, guard := x.legs(a, at)
	heralds := slices.DeleteFunc(x.nearestHeralds(a.Block, entry.Door()), func(herald int) bool { return !x.history.Joined(a.Reader, herald, at, at+1) })
	if len(heralds) == 0 {
		heralds = []int{guard.Door()}
	}
	toEntry := x.routes.path(a.Reader, entry.FirstHop(), entry.Door(), at)
	var ways [][]int
	for _, herald := range heralds {
		knock := x.routes.path(entry.Door(), -1, herald, at)
		// An entry knocks last at the heralds that lie the way the call came.
		if back := len(knock) > 0 && slices.Contains(toEntry, knock[0]^1); !back || herald == heralds[len(heralds)-1] && ways == nil {
			ways = append(ways, slices.Concat(knock, reversed(x.routes.path(guard.Door(), -1, herald, at))))
		}
		if len(ways) == raced {
			break
		}
	}
	return slices.Concat(
		toEntry,
		slices.MinFunc(ways, func(a, b []int) int { return cmp.Compare(x.distance(a, 0), x.distance(b, 0)) }),
		reversed(x.routes.path(a.Holder, guard.FirstHop(), guard.Door(), at)))
}

// handshakeLines estimates the way of the holder's reply to the hello and of the request that follows it, if requests wait for that.
func (x *Explainer) handshakeLines(a *Account, at Millis) []int {
	if !x.shakes {
		return nil
	}
	back := x.answerLines(a, at)
	return slices.Concat(back, reversed(back))
}

// nearestHeralds orders a block's heralds by their distance from an entry while all links work.
func (x *Explainer) nearestHeralds(block, entry int) []int {
	metric := x.routes.metrics[entry]()
	return slices.SortedStableFunc(slices.Values(x.heralds[block]), func(a, b int) int { return cmp.Compare(metric[a], metric[b]) })
}

// Across estimates how many bytes of a finished fetch went over a line, as if they came at an even rate.
func (x *Explainer) Across(f Fetch, line int) (bytes int) {
	const moments = 4
	a := x.outline(f)
	for i := range Millis(moments) {
		if slices.Contains(x.answerLines(a, a.At+a.FirstByte+(a.End-a.FirstByte)*i/moments), line) {
			bytes += f.Bytes / moments
		}
	}
	return bytes
}

// phases returns the request, and the answer if the request arrived.
func (x *Explainer) phases(a *Account) []*phase {
	request := &phase{
		from: a.At, to: a.At + a.End, silence: a.End, silentFrom: a.At, handshake: x.handshakeLines(a, a.At),
		linesAt: func(at Millis) []int { return slices.Concat(x.requestLines(a, at), x.handshakeLines(a, at)) },
	}
	phases := []*phase{request}
	if a.Asked != record.Never {
		request.to, request.silence = a.At+a.Asked, a.Asked
		phases = append(phases, &phase{
			from: request.to, to: a.At + a.End, bytes: a.Bytes, silence: min(a.Silence, a.End-a.Asked), silentFrom: a.At + max(a.SilentFrom, a.Asked),
			linesAt: func(at Millis) []int { return x.answerLines(a, at) },
		})
	}
	for _, p := range phases {
		p.of, p.lines = a, p.linesAt(p.from)
		p.crossed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.lines, p.linesAt(p.to)))))
	}
	return phases
}
