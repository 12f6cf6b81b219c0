package hide

import (
	"bytes"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// echoAfter is how long a session may go unanswered before its leg is tested.
	echoAfter = 1500 * time.Millisecond
	// echoWait is the echo's head start on the doubt that the leg itself carries.
	echoWait = 3 * time.Second
	// doubtDelay adds to that start at the guest, in case a stall has brought both together.
	doubtDelay = 300 * time.Millisecond
	// A close that follows a doubt within verdictWait is the door's verdict.
	verdictWait = 2 * time.Second
	// echoGap spares a sound leg, whose sessions may be lost further on.
	echoGap = 20 * time.Second
	// echoSize is about that of a hello with a short request.
	echoSize = 256
)

// echoSubject, in place of a tether, asks a guest to send the branch's record back.
var echoSubject id

// echo finds out whether a router on a leg swallows sessions while it passes
// keepalives. To that router it looks like one more session. Time alone condemns
// no leg: the echo must be overtaken by a later round trip on the leg itself.
type echo struct {
	guest     *guest
	leg       *leg
	end       *flow.End
	sent      []byte
	began     time.Duration
	doubted   bool // the guest has been told that the echo is late
	overtaken bool // and has replied
	task      sched.Task
}

func (g *guest) testLeg() {
	h, tested := g.d.h, g.leg
	if tested == nil || tested.echo != nil || h.now() < tested.testAfter {
		return
	}
	e := &echo{guest: g, leg: tested, sent: make([]byte, echoSize), began: h.now()}
	tested.echo, tested.testAfter, e.task.Run = e, h.now()+echoGap, e.run
	h.fill(e.sent)
	e.end = h.branch(tested, echoSubject, e.sent)
	e.end.Watch(&e.task)
}

func (e *echo) run() {
	g, h := e.guest, e.guest.d.h
	if e.leg.echo != e {
		return
	}
	record, ok := e.end.ReadRecord()
	doubtAt := e.began + h.patience(max(echoWait, g.slowness.wait(h.now())))
	switch {
	case ok && bytes.Equal(record, e.sent):
		g.slowness.note(h.now(), h.now()-e.began)
	case g.leg != e.leg, g.answeredAt > e.began && h.now() >= doubtAt:
		// Readers who crowd the leg can delay the echo, but must not be able to move the leg.
	case e.overtaken || h.now() >= doubtAt+maxPatience:
		sendPadded(e.leg.channel, &legAnswer{Spoiled: true})
		e.leg.channel.End.Close()
		g.leave()
	case h.now() < doubtAt:
		h.Loop.At(&e.task, doubtAt)
		return
	default:
		if !e.doubted {
			e.doubted = true
			sendPadded(e.leg.channel, &legAnswer{Spoiled: true})
		}
		h.Loop.At(&e.task, doubtAt+maxPatience)
		return
	}
	e.leg.echo = nil
	e.end.Close()
	h.Loop.At(&e.task, sched.Never)
}

// doubted reports whether the guest's leg owes an echo.
func (g *guest) doubted() bool { return g.leg != nil && g.leg.echo != nil && g.leg.echo.doubted }

// doubtReturned takes the guest's reply to a doubt.
func (g *guest) doubtReturned() {
	if g.doubted() {
		g.leg.echo.overtaken = true
		g.d.h.Loop.Wake(&g.leg.echo.task)
	}
}
