package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/flow"
)

// A router that stops will not be there when a stream's other end asks what has become of it, and that end
// would wait for maxSilence. So the router stays until each has heard. A reader knows that by the answer to its
// farewell. A holder leaves a flow open behind its last record, and knows it when the reader closes that.

// leaving is the state of a router that is about to stop.
type leaving struct {
	flows   []*flow.End       // that have carried a last record
	awaited map[streamID]bool // streams whose readers have yet to ask
}

// Leave says that the router is about to stop. It sends waiting visitors elsewhere, and leaves other streams to their programs.
func (m *Manager) Leave() {
	if m.leaving != nil {
		return
	}
	m.leaving = &leaving{awaited: map[streamID]bool{}}
	for _, s := range slices.Clone(m.streams) {
		switch {
		case s.half.waiting():
			s.visitor.evict()
		case s.breaking != nil:
			s.Abort()
		case s.OwesReceipt():
			s.wake()
		}
	}
}

// Left reports, after Leave, whether every stream has ended and its other end has heard so.
func (m *Manager) Left() bool {
	m.leaving.flows = slices.DeleteFunc(m.leaving.flows, (*flow.End).Closed)
	return len(m.leaving.flows)+len(m.leaving.awaited) == 0 &&
		!slices.ContainsFunc(m.streams, func(s *Stream) bool { return s.dialer == nil || !runs[probe](s.dialer) })
}

// cutsShort reports whether a visitor's flows should close without a word. A reset would wait behind the
// bytes on their way, but a close drops them, and the reader then asks at once.
func (l *leaving) cutsShort(v *visitor) bool {
	if l == nil || v.pipe.err != nil || v.pipe.out.Len() < ackEvery {
		return false
	}
	l.awaited[v.id] = true
	return true
}

func (d *dialer) stops() bool  { return d.m.leaving != nil }
func (v *visitor) stops() bool { return v.m.leaving != nil }

// keepFlows takes over the flows of a visitor that has been sent its last record.
func (l *leaving) keepFlows(p *pipe) {
	if l != nil {
		for _, a := range p.giveUpFlows() {
			l.flows = append(l.flows, a.channel.End)
		}
	}
}

// keepReply takes over the flow of a last reply, if its reader was awaited. One that
// still has its old flow drops the new one unread if that speaks again, so it stays awaited.
func (l *leaving) keepReply(h *hello, end *flow.End) {
	if l != nil && l.awaited[h.ID] && !h.Stalled {
		delete(l.awaited, h.ID)
		l.flows = append(l.flows, end)
	}
}

func (l *leaving) keeps(end *flow.End) bool { return l != nil && slices.Contains(l.flows, end) }
