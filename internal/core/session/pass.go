package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/sched"
)

// Whoever seizes a holder can open the hellos that relays have recorded. So a hello without a visit key leaves out
// its link's pass, and unless the common pass will do, the holder asks for that.
// The pass and the early data then come under the keys of the handshake,
// which no seizure gives, and the holder replies as it would have to the hello.
//
// The question shows that a holder is up. It is the inner gate that keeps revoked links from hearing it.

// maxQuestions bounds those that await their answers. The oldest gives way.
const maxQuestions = 4096

// question is a holder's request for a pass.
type question struct {
	block   claim.Address
	channel *channel.Channel
	task    sched.Task
}

// mayAsk reports whether some pass could admit a hello.
func (h *Holder) mayAsk(hello *hello) bool {
	return hello.Withheld && (h.LinkSecret == claim.Secret{} || hello.Gate == h.LinkSecret.Gate())
}

// askForPass calls then with the reader's answer, or closes the flow if none comes in time.
func (m *Manager) askForPass(c *channel.Channel, block claim.Address, then func(answer []byte)) {
	if len(m.questions) >= maxQuestions {
		m.endQuestion(m.questions[0]).End.Close()
	}
	q, expires := &question{block: block, channel: c}, m.Loop.Now()+confirmWait
	q.task.Run = func() {
		answer, ok := c.Next()
		switch {
		case ok:
			m.endQuestion(q)
			then(answer)
		case c.End.Closed() || m.Loop.Now() >= expires:
			m.endQuestion(q).End.Close()
		default:
			m.Loop.At(&q.task, expires)
		}
	}
	m.questions = append(m.questions, q)
	c.Send(fixed.Append(m.buffer(), &reply{Outcome: outcomeWhichPass}))
	c.End.Watch(&q.task)
}

func (m *Manager) endQuestion(q *question) *channel.Channel {
	q.task.Run = func() {} // it may have been woken again
	m.Loop.At(&q.task, sched.Never)
	at := slices.Index(m.questions, q)
	m.questions = slices.Delete(m.questions, at, at+1)
	return q.channel
}

// DropQuestions takes no more passes, and opens no more capsules, for the hellos that a block has had so far. Their readers try again.
func (m *Manager) DropQuestions(block claim.Address) {
	m.opener.drop(func(of claim.Address) bool { return of == block })
	for _, q := range slices.Clone(m.questions) {
		if q.block == block {
			m.endQuestion(q).End.Close()
		}
	}
}

// tellPass answers a holder's question. For the stream's timers that counts as its hello.
func (d *dialer) tellPass(a *attachment) {
	p := d.pipe
	if a.toldPass || runs[heir](d) || p.established {
		p.drop(a)
		return
	}
	a.channel.Send(d.opening.packPass(d.m, d.link, p))
	p.sentInHello(d.opening.early)
	a.toldPass, a.began = true, d.m.Loop.Now()
	d.attempt.toldPass()
}
