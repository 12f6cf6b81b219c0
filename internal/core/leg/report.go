package leg

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

// A guest that has much on its leg asks the door to report what arrives. Its readers' acks would not do: a slow reader looks
// just like a full leg. Each report is a branch, since links put a flow further back the more it has carried.
const (
	// The gap between two requests is long enough for links to take the leg's own flow for new again.
	askEvery  = 6 * time.Second
	reportFor = 3 * askEvery
	reportGap = 50 * time.Millisecond
	// So many reports still leave after their branch has closed.
	mostReports = 400
)

// reporter is a door's side of that.
type reporter struct {
	news       []*visit
	unreported int // bytes
	until      time.Duration
	fulls      sched.Budget
	sentAt     time.Duration
	task       sched.Task
}

type visit struct {
	flow.Report
	end    *flow.End
	listed bool
}

func branchID(nonce []byte) uint32 { return binary.BigEndian.Uint32(nonce) }

// visit starts a session whose arrivals can be reported.
func (b *serverEnd) visit(header []byte) *flow.End {
	v := &visit{}
	v.end, v.ID = b.namedBranch(branchSession, header)
	b.reportOn(v)
	return v.end
}

func (b *serverEnd) reportOn(v *visit) {
	if b.reporter == nil {
		b.reporter = &reporter{}
		b.reporter.task.Run = b.report
	}
	r := b.reporter
	v.end.OnArrival = func(total int) {
		b.carried(total)
		r.unreported, v.Arrived = min(r.unreported+int(v.end.Arrived()-v.Arrived), flow.ReportAfter), v.end.Arrived()
		if !v.listed {
			if len(r.news) == cap(r.news) {
				r.dropClosed()
				r.news = slices.Grow(r.news, len(r.news))
			}
			v.listed, r.news = true, append(r.news, v)
		}
		b.planReport()
	}
}

func (r *reporter) dropClosed() {
	r.news = slices.DeleteFunc(r.news, func(v *visit) bool { return v.end.Closed() })
}

// askedForReports obeys opReport.
func (b *serverEnd) askedForReports() {
	if b.reporter != nil && b.channel.End.Room() > 0 {
		b.send(opReport, nil)
		b.reporter.until = b.loop.Now() + reportFor
		b.planReport()
	}
}

func (b *serverEnd) planReport() {
	if r := b.reporter; r.unreported >= flow.ReportAfter && b.loop.Now() < r.until {
		b.loop.By(&r.task, r.sentAt+reportGap)
	}
}

func (b *serverEnd) report() {
	r := b.reporter
	r.dropClosed()
	for visits := range slices.Chunk(r.news, mostReports) {
		var header []byte
		for _, v := range visits {
			report := v.Report
			if v.end.Buffered() >= flow.ReportAfter { // the rest waits for its reader, and not for the leg
				report.Arrived = flow.AllArrived
			}
			v.listed, header = false, fixed.Append(header, &report)
		}
		b.branch(branchReport, header).Close()
	}
	r.news, r.unreported, r.sentAt = nil, 0, b.loop.Now()
}

// bundleVisit puts a visit into the bundle of a guest's leg.
func (l *Leg) bundleVisit(end *flow.End, id uint32) {
	if l.leastTrip == nil {
		return
	}
	if l.bundle == nil {
		var asks sched.Budget
		l.bundle = flow.NewBundle(l.loop)
		l.bundle.Ask = func() {
			if l.askedAt == 0 && asks.Take(l.loop.Now(), askEvery, 1) {
				l.askedAt = l.loop.Now()
				l.send(opReport, nil)
			}
		}
	}
	l.bundle.SetLength(l.leastTrip())
	l.bundle.Add(end, id)
	l.visits++
	if l.closed() {
		l.bundle.Close()
	}
}

// promisedReports takes the door's answer to opReport.
func (l *Leg) promisedReports() {
	if l.askedAt != 0 {
		l.trip, l.askedAt = l.loop.Now()-l.askedAt, 0
	}
}

func (l *Leg) hearReports(header []byte) {
	var reports []flow.Report
	var r flow.Report
	for rest, ok := fixed.Cut(header, &r); ok; rest, ok = fixed.Cut(rest, &r) {
		reports = append(reports, r)
		l.carried(int(min(r.Arrived, math.MaxInt32)))
	}
	if l.bundle != nil {
		l.bundle.Hear(reports, l.trip)
	}
}

// TellFull says that a hello has found no room on the guest's leg.
func (c *Client) TellFull() {
	if b := c.leg; b != nil && b.reporter != nil && b.channel.End.Room() > 0 && b.reporter.fulls.Take(b.loop.Now(), askEvery, 1) {
		b.send(opFull, nil)
	}
}

// FullSince reports whether the guard may have turned a hello away since then. It must have said so, and have brought enough to fill a window.
func (g *Guest) FullSince(then time.Duration) bool { return g.fullUntil > then }
