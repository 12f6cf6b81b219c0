package door

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

// A hello waits for its turn about as long as its reader waits before it sends another.
const turnWithin = time.Second

// firstHellos is a page of pictures.
const firstHellos = 64

// admission keeps a guard from giving a leg more hellos than it carries. Those would queue on its links, and the
// owner's probes behind them, so that a crowd or one reader could drive the owner to another guard.
type admission struct {
	loop    *sched.Loop
	leg     *leg.Leg
	window  sched.Window  // of hellos that are unanswered
	trip    time.Duration // of one that met no queue
	waiting []*splice     // oldest first
}

// admissionTo returns the admission to the guest's present leg.
func (w *guestState) admissionTo(over *leg.Leg, loop *sched.Loop) *admission {
	if w.admission == nil || w.admission.leg != over {
		w.admission = &admission{loop: loop, leg: over, window: sched.Window{First: firstHellos, Least: leg.LeastHellos}}
	}
	// A long leg gets a large window, so a burst of hellos that hold each other up must not pass for one.
	if window, first := &w.admission.window, w.guest.FirstTrip(); first != 0 {
		window.Length = min(cmp.Or(window.Length, first), first)
	}
	return w.admission
}

// admit returns the subflow of a hello that may go now, for the caller to give its flow. Otherwise the hello waits for its turn.
func (a *admission) admit(j *splice) *subflow {
	sent, alone := a.loop.Now(), a.window.Flying == 0
	if a.window.Full(sent) {
		if j.queue != a {
			for len(a.waiting) > 0 && a.waiting[0].over {
				a.waiting[0], a.waiting = nil, a.waiting[1:]
			}
			j.queue, j.queuedAt, a.waiting = a, sent, append(a.waiting, j)
		}
		return nil
	}
	a.window.Flying++
	j.queue = nil
	j.landed = func(answered bool) {
		if answered {
			if trip := a.loop.Now() - sent; alone || a.trip == 0 || trip < a.trip {
				a.trip = trip
			}
			a.window.Length = min(cmp.Or(a.window.Length, a.trip), a.trip)
			a.window.Arrived(a.loop.Now(), 1, a.trip)
		} else {
			a.window.Flying--
		}
		a.serve()
	}
	return &subflow{judged: func(bool) { j.land(true) }}
}

// serve gives the room to the newest hellos, whose readers are the likeliest to be waiting still.
func (a *admission) serve() {
	for len(a.waiting) > 0 && !a.window.Full(a.loop.Now()) {
		last := len(a.waiting) - 1
		j := a.waiting[last]
		a.waiting = slices.Delete(a.waiting, last, last+1)
		j.queue = nil
		j.run()
	}
}

// land gives up the hello's place in a window, if it has one.
func (j *splice) land(answered bool) {
	if landed := j.landed; landed != nil {
		j.landed = nil
		landed(answered)
	}
}

// keepPlace takes an unanswered hello's flow from a splice that ends, and frees its place only once the holder has had it.
// A closed flow's few bytes still cross the leg, so a reader who left each hello at once could queue any number there.
func (j *splice) keepPlace() {
	i := slices.IndexFunc(j.ahead.subflows, func(s *subflow) bool { return s.hope == asked })
	if j.landed == nil || i < 0 {
		j.land(false)
		return
	}
	end, loop, task := j.ahead.subflows[i].end, j.part.loop, &sched.Task{}
	j.ahead.subflows = slices.Delete(j.ahead.subflows, i, i+1)
	expires := loop.Now() + leg.MaxSilence
	task.Run = func() {
		answered := end.Buffered() > 0 || end.Closed()
		if !answered && loop.Now() < expires {
			loop.At(task, expires)
			return
		}
		loop.At(task, sched.Never)
		end.Close()
		j.land(answered)
	}
	end.Watch(task)
}

// turnAway tells the heralds of a hello that has found no room that its holder is out of reach.
// They try other holders, the entry knocks at no further herald, and the reader comes back less often.
func (j *splice) turnAway() {
	for _, back := range j.back.subflows {
		back.end.WriteRecord(make([]byte, leg.AwaySize))
		back.end.Close()
	}
}
