package hostile

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
)

// replay spreads claims and beacons that have been replaced, and sends the
// first packet of each flow that passes, and old datagrams, a second time.
func replay(r *Router, config *node.Config) tactic {
	type start struct {
		address claim.Address
		data    []byte
	}
	var starts []start
	opened := map[port]claim.Address{}
	tap, old := r.tapWire(config), &archive{r: r, latest: map[claim.Address]*claim.Record{}}
	return tactic{
		hearNews: func(_ *link, m *directory.Message) bool {
			if m.Record != nil {
				old.note(m.Record)
			}
			return true
		},
		hearFrame: func(l *link, f *flow.Frame) bool {
			at := heardOn(l, f)
			if address, ok := opened[at]; ok && f.Kind == flow.KindData {
				starts = append(starts, start{address, slices.Clone(f.Data)})
			}
			if delete(opened, at); f.Kind == flow.KindOpen {
				opened[at] = f.Address
			}
			return true
		},
		tick: func() {
			tap.resend(func(datagram []byte) []byte { return datagram })
			old.readDirectory()
			if !r.every(2 * time.Second) {
				return
			}
			for _, s := range starts {
				r.open(s.address, s.data)
			}
			starts = nil
			for _, record := range old.replaced {
				r.push(record)
			}
		},
	}
}

// archive keeps the records that a directory forgets.
type archive struct {
	r        *Router
	latest   map[claim.Address]*claim.Record
	replaced []*claim.Record
	unread   []claim.Address
}

func (a *archive) note(record *claim.Record) {
	block := record.Claim.Address(a.r.network)
	switch latest := a.latest[block]; {
	case latest == nil:
		a.latest[block] = record
	case record.Beats(latest):
		a.latest[block], a.replaced = record, append(a.replaced, latest)
	}
}

// readDirectory copies, a few at a time, what the node held when the misdeeds began.
func (a *archive) readDirectory() {
	const atOnce = 100
	if len(a.latest) == 0 && len(a.unread) == 0 {
		a.unread = a.r.node.Directory().Blocks()
	}
	n := min(len(a.unread), atOnce)
	waiting := slices.DeleteFunc(slices.Clone(a.unread[:n]), func(block claim.Address) bool {
		record, _ := a.r.heralds(block)
		if record != nil {
			a.note(record)
		}
		return record != nil
	})
	a.unread = slices.Replace(a.unread, 0, n, waiting...)
}
