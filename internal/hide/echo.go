package hide

import (
	"bytes"
	"time"

	"lanternwick.org/wick/internal/sched"
)

const (
	// echoAfter is how long a session may go unanswered before its leg is tested.
	echoAfter = 1500 * time.Millisecond
	echoWait  = 3 * time.Second
	// echoGap spares a sound leg, whose sessions may be lost further on.
	echoGap = 20 * time.Second
	// echoSize is about that of a hello with a short request.
	echoSize = 256
)

// echoSubject, in place of a tether, asks a guest to send the branch's record back.
var echoSubject id

// testLeg finds out whether a router on the guest's leg swallows sessions while
// it passes keepalives. To that router the echo looks like one more session.
func (g *guest) testLeg() {
	h, tested := g.d.h, g.leg
	if tested == nil || h.now() < tested.testAfter {
		return
	}
	tested.testAfter = h.now() + echoGap
	sent := make([]byte, echoSize)
	h.fill(sent)
	end, giveUp := h.branch(tested, echoSubject, sent), h.now()+echoWait
	task, echoed := &sched.Task{}, false
	task.Run = func() {
		if record, ok := end.ReadRecord(); ok && bytes.Equal(record, sent) {
			echoed = true
		}
		if !echoed && h.now() < giveUp {
			h.Loop.At(task, giveUp)
			return
		}
		end.Close()
		// Readers who crowd the leg can delay the echo, but must not be able to move the leg.
		if !echoed && g.leg == tested && h.now()-g.answeredAt > echoWait {
			sendPadded(tested.channel, &legAnswer{Spoiled: true})
			tested.channel.End.Close()
			g.leave()
		}
	}
	end.Watch(task)
}
