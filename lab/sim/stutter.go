package sim

import (
	"time"

	"lanternwick.org/wick/lab/workload"
)

// stutter stops the router now, and lets it run by turns until its stutter is another than e.
func (r *Router) stutter(e *workload.Event) {
	var stop, run func(now time.Duration)
	stop = func(now time.Duration) {
		if r.stuttering == e {
			r.paused = true
			r.after(now+e.Down.Duration(), run)
		}
	}
	run = func(now time.Duration) {
		if r.stuttering == e {
			r.paused = false
			r.resume(now)
			r.after(now+e.Up.Duration(), stop)
		}
	}
	r.stuttering = e
	r.sim.post(r, r.sim.Now(), stop)
}
