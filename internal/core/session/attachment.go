package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/depot"
)

// maxAttachments bounds a race.
const maxAttachments = 5

// attachment is a stream's use of one flow. A reader may race several. Only
// the oldest carries data, so a race never sends a page twice. When the holder
// hears the reader on a later one, it drops those before it.
type attachment struct {
	channel   *channel.Channel
	attempt   uint32 // its hello's number
	began     time.Duration
	ready     bool   // the handshake is done on this side
	resumedAt uint64 // the offset that its hello gave
	sent      uint64 // offset of the next byte to send
	arrived   uint64 // offset of the next byte to arrive
	announced uint64 // offset up to which the flow has been told to expect bytes
	answer    uint64 // what the records of the answer under way have taken; see fill
	filled    uint64 // what that answer is to take, if it ends at filledFor; see filledTo
	filledFor uint64
	piece     *depot.Opener // the last from a depot that the reader had notice of
	locked    bool          // a whole lock has passed

	greeting // only at the reader
}

// attached reports whether there is an attachment whose handshake is done.
func (p *pipe) attached() bool { return len(p.attachments) > 0 && p.attachments[0].ready }

// await adds the flow of a hello that has just left.
func (p *pipe) await(c *channel.Channel, attempt uint32, g greeting) *attachment {
	a := &attachment{channel: c, attempt: attempt, began: p.loop.Now(), arrived: p.received, resumedAt: p.received, greeting: g}
	p.attachments = append(p.attachments, a)
	c.End.Watch(&p.task)
	return a
}

// sentInHello notes that the handshake has carried the stream's first n bytes.
func (p *pipe) sentInHello(n int) { p.sent = max(p.sent, uint64(n)) }

// choose ends a race in favour of a hello whose reply says how much has been received.
func (p *pipe) choose(a *attachment, received uint64) {
	p.detach(func(other *attachment) bool { return other != a })
	a.ready, a.sent = true, received
	p.active, p.ackOwed = p.loop.Now(), true // the ack also proves to the holder that the hello was no replay
}

// accept adds the flow of a hello that is being answered.
func (p *pipe) accept(c *channel.Channel, h *hello) {
	now := p.loop.Now()
	p.detach(func(a *attachment) bool { return a.channel.End.Closed() && a.channel.End.Buffered() == 0 })
	p.makeWay()
	p.attachments = append(p.attachments, &attachment{
		channel: c, attempt: h.Attempt, began: now, ready: true, sent: h.Received, resumedAt: h.Received, arrived: p.received,
	})
	p.heard, p.spoke = now, now
	p.ackOwed = h.Resume != ticket{} // the last ack may have been lost, and the reply has no window
}

// inherit takes over the unanswered hellos of another pipe.
func (p *pipe) inherit(from *pipe) {
	p.sent, p.attachments = from.sent, from.giveUpFlows()
	for _, a := range p.attachments {
		a.channel.End.Watch(&p.task)
	}
}

// giveUpFlows returns the attachments, which the pipe then neither uses nor closes.
func (p *pipe) giveUpFlows() (all []*attachment) {
	all, p.attachments = p.attachments, nil
	return all
}

// finishBehind is finish, but leaves the flows open with a reset behind the bytes on their way.
func (p *pipe) finishBehind(err error) {
	flows := p.giveUpFlows()
	p.finish(err)
	p.attachments = flows
	p.tell(recordReset)
}

// tell sends a record that has no body, by every attachment that is ready.
func (p *pipe) tell(kind byte) {
	for _, a := range p.attachments {
		if a.ready {
			a.channel.Send(append(p.scratch.buffer(), kind))
		}
	}
}

func (p *pipe) detach(unwanted func(*attachment) bool) {
	p.attachments = slices.DeleteFunc(p.attachments, func(a *attachment) bool {
		if unwanted(a) {
			a.channel.End.Close()
			return true
		}
		return false
	})
}

func (p *pipe) detachAll() { p.detach(func(*attachment) bool { return true }) }

func (p *pipe) drop(a *attachment) { p.detach(func(other *attachment) bool { return other == a }) }

// makeWay makes room in a full race. The oldest attachment stays: it is the one
// in use, or on a very slow path the first that will be answered.
func (p *pipe) makeWay() {
	if len(p.attachments) >= maxAttachments {
		p.drop(p.attachments[1])
	}
}
