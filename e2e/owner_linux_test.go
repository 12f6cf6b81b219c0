package e2e

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
)

// BenchmarkBigOwner pings random blocks of one router while the friend that carries its legs dies.
func BenchmarkBigOwner(b *testing.B) {
	const blocks, rate = 10_000, 40
	w, owner, reader := newRing(b, 14)
	args := []string{"claim", "--wait", patience.String()}
	for i := range blocks {
		args = append(args, strconv.Itoa(i))
	}
	began := time.Now()
	w.run(owner, args...)
	var status control.Status
	w.check(owner.Await(w.ctx, func(s control.Status) bool {
		status = s
		return !slices.ContainsFunc(s.Blocks, func(block control.Block) bool { return !block.Reachable })
	}))
	w.check(reader.Await(w.ctx, func(s control.Status) bool { return s.Routes == blocks }))
	b.ReportMetric(time.Since(began).Seconds(), "s-until-reachable")

	busiest := slices.MaxFunc(status.Friends, func(x, y control.Friend) int { return cmp.Compare(x.SentBytes, y.SentBytes) })
	victim := w.mesh[slices.IndexFunc(w.mesh, func(r *localmesh.Router) bool { return r.Name == busiest.Name })]
	defer time.AfterFunc(5*time.Second, victim.Kill).Stop()
	served, failed := w.offer(rate, 25*time.Second, func(context.Context) bool {
		_, err := reader.Ping(w.ctx, status.Blocks[rand.N(blocks)].Host)
		return err == nil
	})
	b.ReportMetric(float64(len(failed)), "failed")
	b.ReportMetric(slices.Max(served).Seconds(), "s-slowest")
	b.ReportMetric(w.privateMiB(owner), "owner-MiB")
	largest := 0.0
	for _, r := range w.mesh {
		if r != owner && r != victim {
			largest = max(largest, w.privateMiB(r))
		}
	}
	b.ReportMetric(largest, "largest-other-MiB")
	b.Log(spread(served))
}
