package run

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/warm"
)

// recallHours gives each disk the history that goes with a workload's Hours. Only routers can say which doors they
// open, so they first run until the mesh is ready.
func (m *machine) recallHours(ctx context.Context) error {
	if m.w.Hours == nil {
		return nil
	}
	m.say("a first start, in which the routers learn the doors")
	m.journal.Add(record.Note{At: record.Never, Text: warm.UptimeNote})
	launch := time.Now()
	limit := launch.Add(m.Warmup)
	if err := m.eachRouter(func(r *router) error { return r.start(ctx) }); err != nil {
		return err
	}
	if _, err := m.awaitReadiness(ctx, launch, limit); err != nil {
		return err
	}
	if err := sleepUntil(ctx, m.peers.agree(ctx, meetLearned, limit, max(m.Settle, launchLead))); err != nil {
		return err
	}
	uptime := warm.NewUptime(m.w, m.doorRouters())
	return m.eachRouter(func(r *router) error {
		r.process.Load().end()
		path := filepath.Join(r.dir, hidingFile)
		state, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if state, err = uptime.Recall(r.id, state, nil); err != nil {
			return err
		}
		return store.WriteFile(path, state)
	})
}
