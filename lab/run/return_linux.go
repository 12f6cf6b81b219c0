package run

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/procfs"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// watchReturn has a router that has returned with a disk that is behind fetch a page, and records what catching up cost it.
func (r *router) watchReturn(ctx context.Context, e workload.Event) {
	m, p := r.m, r.running()
	f, ok := m.history.FirstPage(e, func(int) bool { return true })
	if !ok || p == nil || m.inquiry != nil { // a trial would take these pages, which share an ID, for replays
		return
	}
	// The lab may have taken a while to change the disk, which is not the router's doing.
	page := newReader(f, time.Now(), r.address().String(), m.keys.host(f.Block), func(int) {}).fetch(ctx, time.Until(m.timeOf(m.w.Duration)))
	if sleepUntil(ctx, m.timeOf(min(m.now()+record.ReturnTail, m.w.Duration))) != nil {
		return
	}
	c := cmp.Or(p.health.Load(), new(health)).counters
	entry := record.Return{
		At: e.At, Router: r.id, Disk: e.Disk, FirstPage: page.Wait,
		In: int64(c.ReceivedBytes), Out: int64(c.SentBytes), DirectoryIn: int64(c.DirectoryReceived), DirectoryOut: int64(c.DirectoryBytes),
	}
	if proc, err := procfs.NewProc(p.PID()); err == nil {
		io, _ := proc.IO() // zero where the kernel does not count
		entry.Dirtied = int64(io.WriteBytes)
	}
	m.journal.Add(entry)
}
