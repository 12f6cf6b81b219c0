package sealing

import (
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/sealed"
)

// mostWaiting is more messages than an honest friend has wait.
const mostWaiting = 2*sealed.Pages + 2*lastPages

// A mailbox has what friends have sent since its owner last looked. The lock guards it.
type mailbox struct {
	from [tunnel.MaxPeers]mail
	news bool
}

// mail is what has come in one sequence of a friend's tunnel.
type mail struct {
	sequence node.Sequence
	messages [][]byte
}

// put takes a message, or nil to say only which sequence is the present one.
func (m *mailbox) put(in node.Sequence, message []byte) {
	box := &m.from[in.Friend]
	if box.sequence != in {
		*box, m.news = mail{sequence: in}, true
	}
	if message != nil && len(box.messages) < mostWaiting {
		box.messages, m.news = append(box.messages, message), true
	}
}

func (m *mailbox) take() [tunnel.MaxPeers]mail {
	all := m.from
	for i := range m.from {
		m.from[i].messages = nil
	}
	m.news = false
	return all
}
