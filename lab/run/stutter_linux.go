package run

import (
	"context"
	"syscall"
	"time"

	"lanternwick.org/wick/lab/workload"
)

// stutter stops a process and lets it run by turns, until it ends or stop is called. It then leaves it running.
// A signal fails only if the process has ended, which is reported elsewhere.
func (m *machine) stutter(p *process, e workload.Event) (stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	done := make(chan struct{})
	m.tasks.Go(func() {
		defer close(done)
		for ctx.Err() == nil {
			_ = p.Signal(syscall.SIGSTOP)
			_ = sleepUntil(ctx, time.Now().Add(e.Down.Duration()))
			_ = p.Signal(syscall.SIGCONT)
			_ = sleepUntil(ctx, time.Now().Add(e.Up.Duration()))
		}
	})
	return func() {
		cancel()
		<-done
	}
}
