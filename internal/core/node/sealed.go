package node

import (
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

const (
	// sealedShare leaves a busy link's other payloads to flows.
	sealedShare = 8
	// mostSealed bounds the messages that wait for a friend who takes none.
	mostSealed = 512
	// longestSealed bounds one message.
	longestSealed = 2048
)

// A Sequence is one of a friend's tunnel. Its messages arrive in order and once, up to its end.
type Sequence struct {
	Friend tunnel.PeerID
	Key    tunnel.PublicKey
	number int
}

// sealedLink carries messages about sealed copies, which the node does not read. A section has a piece of one, after a flag that says whether more follow.
type sealedLink struct {
	sequence Sequence
	outbox   [][]byte
	inbox    []byte // the start of a message
	passed   int    // payloads of flows, since the last message
}

// SendSealed queues messages for a friend, unless their sequence has ended.
func (n *Node) SendSealed(in Sequence, messages ...[]byte) {
	if link := &n.sealedLinks[in.Friend]; link.sequence == in && len(link.outbox) < mostSealed {
		link.outbox = append(link.outbox, messages...)
		n.links.Wake(in.Friend)
	}
}

// SealedLeft reports whether no message waits for a friend who is up.
func (n *Node) SealedLeft() bool {
	for p, f := range n.friends {
		if f.up && len(n.sealedLinks[p].outbox) > 0 {
			return false
		}
	}
	return true
}

func (n *Node) sealedLink(p tunnel.PeerID) *sealedLink {
	for int(p) >= len(n.sealedLinks) {
		n.sealedLinks = append(n.sealedLinks, sealedLink{})
	}
	return &n.sealedLinks[p]
}

// restart voids the present sequence.
func (l *sealedLink) restart(friend tunnel.PeerID, key tunnel.PublicKey) {
	*l = sealedLink{sequence: Sequence{friend, key, l.sequence.number + 1}}
}

// fillLast writes the payload of a link that has no routes or records to send.
func (h *linkHandler) fillLast(p tunnel.PeerID, buf []byte) int {
	link := &h.sealedLinks[p]
	if len(link.outbox) == 0 || link.passed < sealedShare {
		if size := h.fillFlows(route.Friend(p), buf); size > 0 || len(link.outbox) == 0 {
			link.passed++
			return size
		}
	}
	piece := buf[sectionHeader:]
	size := copy(piece[1:], link.outbox[0])
	link.outbox[0], link.passed, piece[0] = link.outbox[0][size:], 0, 1
	if len(link.outbox[0]) == 0 {
		link.outbox[0], link.outbox, piece[0] = nil, link.outbox[1:], 0
	}
	return closeSection(buf, sealedSection, 1+size)
}

func (h *linkHandler) deliverSealed(p tunnel.PeerID, piece []byte) {
	link := &h.sealedLinks[p]
	link.inbox = append(link.inbox, piece[1:][:min(len(piece)-1, longestSealed-len(link.inbox))]...)
	if piece[0] == 0 && len(link.inbox) > 0 {
		h.sealed(link.sequence, link.inbox)
		link.inbox = nil
	}
}
