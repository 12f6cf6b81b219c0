// Package gauge records what holds traffic up, alike in real and simulated runs. It looks at routers
// only from outside: at the totals in their status, at their disks, and at the lines between them.
package gauge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

const (
	frameBytes = 1400
	pageFrames = 33 // of 50 KiB, after the part that counts as a request
	mibFrames  = 1 << 20 / frameBytes

	// Less than these is not worth recording.
	leastDelay        record.Millis = 20
	leastUnread       record.Millis = 2
	leastDownloadWait               = 700 * time.Millisecond
	leastDropped                    = 2 // percent
)

// Reading is a router's totals since it started.
type Reading struct {
	Friends               []Friend      // in the order of its links
	Datagrams             uint64        // received
	Unread, Disk, Starved time.Duration // see control.Counters
	record.Efforts
}

// Friend is the state of a tunnel.
type Friend struct {
	Up, Suspect bool
	Outages     uint64
	flow.Waits
}

// Gauge follows the routers of one machine. It is safe for concurrent use.
type Gauge struct {
	// Room, if set, is how many of the worst lines are recorded in a second. Routers get half as much.
	Room int

	w     *workload.Workload
	ends  [][]workload.End
	doors map[claim.Address]int
	line  func(line int) *shape.Line

	mu        sync.Mutex
	routers   []*router
	byNumber  map[int]*router
	changed   []record.Doors
	outages   []int
	datagrams uint64
	unread    time.Duration
}

// router holds a router's last reading, and its strains since the last Take.
type router struct {
	last    *Reading
	doors   *record.Doors
	strain  record.RouterStrain
	lines   []record.LineStrain
	carried []int64
}

// New follows some routers and the lines that they send on. doors gives the router of every door.
func New(w *workload.Workload, routers []int, doors map[claim.Address]int, line func(line int) *shape.Line) *Gauge {
	g := &Gauge{w: w, ends: w.Ends(), doors: doors, line: line, byNumber: map[int]*router{}}
	for _, number := range routers {
		r := &router{strain: record.RouterStrain{Router: number}, carried: make([]int64, len(g.ends[number]))}
		for _, end := range g.ends[number] {
			r.lines = append(r.lines, record.LineStrain{Line: w.LineFrom(end.Link, number)})
		}
		g.routers, g.byNumber[number] = append(g.routers, r), r
	}
	return g
}

// Read takes in a router's totals. It should come once a second.
func (g *Gauge) Read(number int, now Reading) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.byNumber[number]
	before := r.last
	if r.last = &now; before == nil {
		return
	}
	datagrams, unread := growth(before.Datagrams, now.Datagrams), growth(before.Unread, now.Unread)
	g.datagrams, g.unread = g.datagrams+datagrams, g.unread+unread
	r.strain.Unread = max(r.strain.Unread, workload.ToMillis(unread/time.Duration(max(datagrams, 1))))
	r.strain.Disk += atLeast(leastDelay, workload.ToMillis(growth(before.Disk, now.Disk)))
	r.strain.Starved += atLeast(leastDelay, workload.ToMillis(growth(before.Starved, now.Starved)))
	r.strain.Add(before.Combine(now.Efforts, growth))
	for i := range min(len(r.lines), len(before.Friends), len(now.Friends)) {
		s, was, is := &r.lines[i], before.Friends[i], now.Friends[i]
		sending := pageFrames * time.Duration(shape.MaxDatagram) * 8 * time.Millisecond / time.Duration(g.ends[number][i].Out.RateKbit)
		s.Request = max(s.Request, timeFor(1, was.Requests, is.Requests))
		s.Page = max(s.Page, timeFor(pageFrames, was.Pages, is.Pages)-workload.ToMillis(sending))
		if growth(was.Downloads.Time, is.Downloads.Time) >= leastDownloadWait {
			s.Download = max(s.Download, timeFor(mibFrames, was.Downloads, is.Downloads))
		}
		s.Silent = s.Silent || was.Up && (!is.Up || is.Suspect)
		for range growth(was.Outages, is.Outages) {
			s.Silent, g.outages = true, append(g.outages, s.Line)
		}
	}
}

// growth is how much a total rose. One that fell has begun again.
func growth[T uint64 | time.Duration](before, now T) T {
	if now < before {
		return now
	}
	return now - before
}

// timeFor is how long a flow waited to send so many frames. If fewer were sent, it is all the waiting that there was.
func timeFor(frames uint64, before, now flow.Wait) record.Millis {
	sent := max(growth(before.Frames, now.Frames), frames)
	return workload.ToMillis(growth(before.Time, now.Time) * time.Duration(frames) / time.Duration(sent))
}

// ReadDisk takes in what a router has stored about its guards and entries.
func (g *Gauge) ReadDisk(number int, state []byte) {
	guards, entries, err := node.StoredDoors(state)
	if err != nil {
		return // the router will say so itself
	}
	now := record.Doors{Router: number, Guards: g.legs(number, guards), Entries: g.legs(number, entries)}
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.byNumber[number]; r.doors == nil || !slices.Equal(r.doors.Guards, now.Guards) || !slices.Equal(r.doors.Entries, now.Entries) {
		r.doors, g.changed = &now, append(g.changed, now)
	}
}

func (g *Gauge) legs(number int, seats []doorset.Choice) (legs []record.Leg) {
	for _, seat := range seats {
		hop := -1
		if ends := g.ends[number]; seat.Via >= 0 && int(seat.Via) < len(ends) {
			hop = ends[seat.Via].Friend
		}
		if door, known := g.doors[seat.Door]; known {
			legs = append(legs, record.Leg{door, hop})
		}
	}
	return legs
}

// Heralds reads a block's beacon.
func (g *Gauge) Heralds(block int, beacon *claim.Beacon) record.Heralds {
	heralds := record.Heralds{Block: block}
	for _, door := range beacon.Heralds() {
		if router, known := g.doors[door]; known {
			heralds.Routers = append(heralds.Routers, router)
		}
	}
	return heralds
}

// Take writes what was found since the last call. At time 0 that is only the doors.
func (g *Gauge) Take(journal *record.Writer, at, spread record.Millis) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, doors := range g.changed {
		doors.At = at
		journal.Add(doors)
	}
	second := record.Strains{At: at, Spread: spread, Outages: g.outages, UnreadUS: g.unread.Microseconds() / int64(max(g.datagrams, 1))}
	g.changed, g.outages, g.datagrams, g.unread = nil, nil, 0, 0
	for _, r := range g.routers {
		second.Add(r.strain.Efforts)
		r.strain.Hellos, r.strain.Openings, r.strain.Probes = 0, 0, 0 // routine
		if r.strain.Unread = atLeast(leastUnread, r.strain.Unread); routerWeight(r.strain) > 0 {
			second.Routers = append(second.Routers, r.strain)
		}
		r.strain = record.RouterStrain{Router: r.strain.Router}
		uses, busy := g.takeUses(r)
		for i, s := range r.lines {
			use := uses[i]
			if at > 0 {
				r.carried[i] += use.Bytes
			}
			if s = withUse(s, use); lineWeight(s) > 0 {
				s.Busy = busy[i]
				second.Lines = append(second.Lines, s)
			}
			r.lines[i] = record.LineStrain{Line: s.Line}
		}
	}
	if g.Room > 0 {
		second.Lines, second.Routers = heaviest(second.Lines, g.Room, lineWeight), heaviest(second.Routers, g.Room/2, routerWeight)
	}
	if at > 0 {
		journal.Add(second)
	}
}

// takeUses returns what each of a router's lines did in a second, and the percentage of its rate that was used. A line
// is at least as busy as an uplink that it shares.
func (g *Gauge) takeUses(r *router) (uses []shape.Use, busy []int) {
	percent := func(bytes int64, rateKbit int) int { return int(bytes * 8 / 10 / int64(rateKbit)) }
	var all int64
	for i, s := range r.lines {
		uses = append(uses, g.line(s.Line).TakeUse())
		all += uses[i].Bytes
	}
	for i, s := range r.lines {
		line := g.line(s.Line)
		if busy = append(busy, percent(uses[i].Bytes, line.RateKbit())); g.w.SharedUplinks {
			busy[i] = max(busy[i], percent(all, line.UplinkKbit()))
		}
	}
	return uses, busy
}

func atLeast[T record.Millis | int](least, figure T) T {
	if figure < least {
		return 0
	}
	return figure
}

func withUse(s record.LineStrain, use shape.Use) record.LineStrain {
	s.Request, s.Page = atLeast(leastDelay, s.Request), atLeast(leastDelay, s.Page)
	s.Buffer, s.Spike = atLeast(leastDelay, workload.ToMillis(use.Buffered)), atLeast(leastDelay, workload.ToMillis(use.Held))
	if use.Packets >= pageFrames {
		s.Dropped = atLeast(leastDropped, int(100*use.Dropped/use.Packets))
	}
	return s
}

// lineWeight is roughly the milliseconds that a line may have cost a page.
func lineWeight(s record.LineStrain) record.Millis {
	weight := max(s.Request, s.Page, s.Download/100, s.Buffer, s.Spike, record.Millis(10*s.Dropped))
	if s.Silent {
		return max(weight, 100)
	}
	return weight
}

func routerWeight(s record.RouterStrain) record.Millis {
	return 5*s.Unread + s.Disk + s.Starved + 100*record.Millis(min(s.Retries+s.Condemned+s.Copies, 3))
}

func heaviest[S any](strains []S, room int, weight func(S) record.Millis) []S {
	if len(strains) > room {
		slices.SortStableFunc(strains, func(a, b S) int { return cmp.Compare(weight(b), weight(a)) })
	}
	return strains[:min(len(strains), room)]
}

// Close writes what the lines carried up to the last Take.
func (g *Gauge) Close(journal *record.Writer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var c record.Carried
	for _, r := range g.routers {
		for i, s := range r.lines {
			c.Lines, c.Bytes = append(c.Lines, s.Line), append(c.Bytes, r.carried[i])
		}
	}
	journal.Add(c)
}
