package daemon

import (
	"maps"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/node"
)

const (
	// Below smallCap, a few friends' heartbeats would take a good part of the month's bytes.
	smallCap = 20e9
	// headerBytes is what IPv6 and UDP add to each datagram on a provider's meter.
	headerBytes = 48
	// The stored count runs ahead of the true one by a step, so that a crash
	// can only overstate it. A step is this share of the cap, within limits.
	stepsPerCap = 500
	minStep     = 64 << 10
	maxStep     = 1 << 30
	// monthCheck is how often a router with a cap looks at the calendar.
	monthCheck = 10 * time.Minute
	// monthsKept lets a clock that was wrong for a while return to its count.
	monthsKept = 4
)

// volume counts the traffic, both ways, of each calendar month.
type volume struct {
	months  map[string]uint64 // up to the last fold
	month   string
	folded  uint64 // the wire's total at the last fold
	stored  uint64 // this month's count on the disk
	limit   uint64 // 0 = none
	capped  bool
	notable uint64 // the wire's total at which there is something to do
	wake    signal
}

func thisMonth() string { return time.Now().UTC().Format("2006-01") }

func (v *volume) load(path string) (err error) {
	if v.months, err = loadJSON[map[string]uint64](path); v.months == nil {
		v.months = map[string]uint64{}
	}
	v.month = thisMonth()
	v.stored = v.months[v.month]
	return err
}

func (v *volume) step() uint64 { return min(max(v.limit/stepsPerCap, minStep), maxStep) }

// metered is what a provider has counted since the start. It runs under the lock.
func (d *Daemon) metered() uint64 {
	c := d.engine.Counts()
	return c.Sent.Bytes + c.Received.Bytes + headerBytes*(c.Sent.Datagrams+c.Received.Datagrams)
}

// meter runs with every flush.
func (d *Daemon) meter(now time.Duration) {
	if d.metered() >= d.volume.notable {
		d.judgeVolume(now)
		d.volume.wake.raise()
	}
}

// judgeVolume brings the count up to date and applies the cap, under the lock.
func (d *Daemon) judgeVolume(now time.Duration) {
	v, total := &d.volume, d.metered()
	v.months[v.month] += total - v.folded
	v.folded = total
	if month := thisMonth(); month != v.month {
		v.month, v.stored = month, 0
	}
	used := v.months[v.month]

	if capped := v.limit > 0 && used >= v.limit; capped != v.capped {
		v.capped = capped
		d.node.SetTransit(now, !capped)
	}
	d.node.Tunnels().SetThrifty(v.capped || v.limit > 0 && v.limit < smallCap)
	v.notable = total + maxStep
	d.node.SetHeadroom(0)
	if v.limit > used {
		d.node.SetHeadroom(int64(min(v.limit-used, math.MaxInt64)))
		v.notable = total + min(v.step()/2, v.limit-used)
	}
}

func (d *Daemon) volumeStatus() control.Volume {
	v := &d.volume
	return control.Volume{Month: v.month, UsedBytes: v.months[v.month] + d.metered() - v.folded, CapBytes: v.limit, Capped: v.capped}
}

// keepVolume stores the count as it grows, and starts each new month.
func (d *Daemon) keepVolume() {
	for wait := monthCheck; d.volume.wake.pause(d.running, wait); {
		wait = min(monthCheck, retryAfter(d.saveVolume(false)))
		// At gigabit speeds steps pass faster than a disk should be asked to sync.
		if !sleep(d.running, 100*time.Millisecond) {
			return
		}
	}
}

// saveVolume reports whether the disk is up to date.
func (d *Daemon) saveVolume(final bool) bool {
	d.engine.Lock()
	d.judgeVolume(d.engine.Now())
	months, month := d.volume.toStore(final), d.volume.month
	d.engine.Unlock()
	d.With(func(time.Duration, *node.Node) {}) // the flush tells friends of a cap that has come or gone
	if months == nil {
		return true
	}
	if d.problems.note(volumeFile, storeJSON(d.dir.Path(volumeFile), months)) != nil {
		return false
	}
	d.engine.Lock()
	defer d.engine.Unlock()
	if month == d.volume.month {
		d.volume.stored = months[month]
	}
	return true
}

// toStore returns the counts to write, or nil if those on the disk will do.
func (v *volume) toStore(final bool) map[string]uint64 {
	for len(v.months) > monthsKept {
		others := slices.DeleteFunc(slices.Collect(maps.Keys(v.months)), func(m string) bool { return m == v.month })
		delete(v.months, slices.Min(others))
	}
	months, used := maps.Clone(v.months), v.months[v.month]
	switch {
	case final:
	case v.limit == 0 || v.stored >= v.limit: // a crash can do no harm
		if used < v.stored+maxStep {
			return nil
		}
	case used+v.step()/2 < v.stored:
		return nil
	case !v.capped:
		months[v.month] = min(used+v.step(), v.limit)
	}
	return months
}
