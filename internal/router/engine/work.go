package engine

import (
	"runtime"
	"time"

	"lanternwick.org/wick/internal/core/node"
)

// jobsWait bounds how long a stopping router waits for a job, whose disk may hang.
const jobsWait = 2 * time.Second

// Work is node.Config.Work. It runs under the lock.
func (e *Engine) Work(job, done func()) {
	e.jobs.Go(func() {
		runtime.Gosched() // so that what the node has just been given goes first
		job()
		e.With(func(time.Duration, *node.Node) { done() })
	})
}

func (e *Engine) awaitJobs() {
	ended := make(chan struct{})
	go func() {
		e.jobs.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(jobsWait):
	}
}
