package node

import (
	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/core/witness"
)

// friendsTime is what a router and one friend have told each other of the time.
type friendsTime struct {
	sent, heard witness.Telling
	due         []byte // a Word that waits for the tunnel
}

// toldTime is what the door says when it is a witness. In a small mesh, which hides nobody, the agreed time may be the asker's own word.
func (n *Node) toldTime() int64 {
	if len(n.census.Known) <= census.MinPool {
		return n.clock.Own()
	}
	return n.clock.Unix()
}

// friendsWords yields the last Word of each friend who is up.
func (n *Node) friendsWords(yield func(witness.Telling) bool) {
	for _, f := range n.friends {
		if f.up && !yield(f.time.heard) {
			return
		}
	}
}

// tellTime has a Word sent to each friend to whom it is news.
func (n *Node) tellTime() {
	for p := range n.friends {
		f := &n.friends[p]
		if word, news := n.clock.News(f.time.sent); news && f.up {
			f.time.sent, f.time.due = witness.Told(&n.loop, word), fixed.Append(nil, &word)
			n.links.Wake(tunnel.PeerID(p))
		}
	}
}

// fill writes the section with the Word that is due, if any, and returns its length.
func (t *friendsTime) fill(buf []byte) int {
	section := appendSection(buf[:0], timeSection, t.due)
	t.due = nil
	return len(section)
}

func (n *Node) hearTime(p tunnel.PeerID, section []byte) {
	var word witness.Word
	if _, ok := fixed.Cut(section, &word); ok {
		n.friends[p].time.heard = witness.Told(&n.loop, word)
		n.checkLeap(&n.friends[p].lead, n.friends[p].time.heard)
	}
}
