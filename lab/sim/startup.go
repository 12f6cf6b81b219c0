package sim

import (
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// watchStartup notes when the mesh first reached each stage.
func (p *player) watchStartup() {
	if p.startup.Ready != record.Never || p.Now() <= p.launched+bootSpread {
		return
	}
	held, doors := len(p.held()), len(p.OpenDoors())
	routed, ready := doors > 0, true
	for _, r := range p.routers {
		status := r.node.Status()
		routed = routed && status.Doors >= doors && status.Directory.Blocks >= held
		ready = ready && status.Reading
		for i := 0; ready && i < len(r.disk.holdings); i++ {
			block := r.node.Block(r.disk.holdings[i].block.address)
			ready = block.Saved && block.Reachable
		}
	}
	since := workload.ToMillis(p.Now() - p.launched)
	if routed && p.startup.Routed == record.Never {
		p.startup.Routed = since
	}
	if routed && ready {
		p.startup.Ready = since
	}
}

// timeRestart has a random reader fetch a byte of each held block, from the
// moment when all routers of a warm start have been launched.
func (p *player) timeRestart() {
	random, before := rand.New(rand.NewChaCha8(p.secret("first readers"))), p.count()
	held := p.held()
	restart := record.Restart{Launched: workload.ToMillis(bootSpread), Answered: slices.Repeat([]record.Millis{record.Never}, len(held))}
	began := p.Now() + bootSpread
	for i, b := range held {
		f := workload.Fetch{ID: probeID, At: p.millis(began), Client: random.IntN(len(p.routers)), Block: b.number, Bytes: pingBytes}
		p.Fetch(f, p.Warmup-began, func(result record.Fetch) {
			if result.Wait != record.Never {
				restart.Answered[i] = restart.Launched + result.Wait
			}
		})
	}
	p.At(p.Warmup, func() {
		after := p.count()
		restart.Updates, restart.DirectoryBytes = after.updates-before.updates, after.directoryBytes-before.directoryBytes
		p.journal.Add(restart)
	})
}
