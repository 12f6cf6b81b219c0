package session

import (
	"bytes"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/slotkey"
)

// A first hello has no visit key. So its reader draws a key, and sends that along in a capsule that only the present
// slot's key opens. Under this cover go the common pass and the request, and never the link.
// Any doubt on either side costs one round trip, since the holder then asks for the pass.

// capsule is a stream's key for the cover of one slot.
type capsule struct {
	key    visitKey // its ID is the slot, and the master's ID
	sealed slotkey.Capsule
	state  sealState
}

type sealState byte

const (
	sealing sealState = iota
	sealed
	unsealable
)

func slotID(s claim.Slot, m *claim.Master) (id keyID) {
	binary.BigEndian.PutUint32(id[:], uint32(s))
	*(*slotkey.ID)(id[4:]) = slotkey.IDOf(m)
	return id
}

// slotNow returns the slot that a hello may be covered for. Its key outlasts the hello by as much as the reader's time is ahead,
// so witnesses must have given that, and the router's own clock must not be far behind them.
func (m *Manager) slotNow() (_ claim.Slot, ok bool) {
	_, vouched := m.Clock.Started()
	return claim.SlotOf(m.Clock.Unix()), vouched && m.Clock.Own()+claim.SlotSeconds >= m.Clock.Unix()
}

// awaitsCapsule has one sealed if the next hello could use it, and reports whether that hello must wait.
func (d *dialer) awaitsCapsule() bool {
	m, o := d.m, &d.opening
	if !o.nameless || o.fixed || o.early == 0 || o.visit.key != nil || d.pipe.established || m.Masters == nil {
		return false
	}
	if o.capsule != nil && o.capsule.state == sealing {
		return true
	}
	slot, known := m.slotNow()
	master, published := m.Masters(d.link.Block).Of(slot)
	if !known || !published {
		o.capsule = nil
		return false
	}
	if id := slotID(slot, &master); o.capsule == nil || o.capsule.key.ID != id {
		c := &capsule{key: visitKey{ID: id}}
		_, _ = m.Source.Read(c.key.Key[:])
		o.capsule = c
		content, usable := c.key.Key, false
		m.sealer.add(&pairing{
			from: group{block: d.link.Block},
			run:  func() { c.sealed, usable = m.Scheme.Seal(&master, slot, &content) },
			done: func(ran bool) {
				if c.state = unsealable; ran && usable {
					c.state = sealed
				}
				if d.pipe.err == nil {
					d.pipe.wake()
				}
			},
		})
	}
	return o.capsule.state == sealing
}

// hasCapsule reports whether the next hello can have the cover of a slot.
func (o *opening) hasCapsule() bool { return o.capsule != nil && o.capsule.state == sealed }

// openCapsule goes on with an arrival once its capsule is open, or has stayed shut. It reports false if that is not worth a pairing.
func (m *Manager) openCapsule(a *arrival) bool {
	h, c := a.holder, new(slotkey.Capsule)
	if a.Cover != coverSlot || h.Keys == nil || len(a.covered) < len(c) || m.accepted[a.ID] != nil || m.mayBeRecording(a) ||
		!h.mayAsk(&a.hello) && !h.admits(h.linkOf(name{}, a.Gate), a.Service) {
		return false
	}
	key := h.Keys.Key(slotkey.ID(a.Key[4:]), claim.Slot(binary.BigEndian.Uint32(a.Key[:])))
	if key == nil {
		return false
	}
	copy(c[:], a.covered)
	a.head, a.covered = bytes.Clone(a.head), bytes.Clone(a.covered[len(c):])
	var cover visitKey
	var opens, dropped bool
	m.opener.add(&pairing{
		from: group{block: h.Block, herald: a.herald, entry: a.Note.entry()},
		run:  func() { cover.Key, opens = m.Scheme.Open(key, c) },
		done: func(ran bool) {
			if ran && opens {
				a.readContent(cover.open(a.head, a.covered))
			}
			clear(key)
			cover = visitKey{}
			if !a.channel.End.Closed() && !dropped {
				m.meetOrClose(a)
			}
		},
		drop: func() {
			dropped = true
			a.channel.End.Close()
		},
	})
	return true
}

// OpensNothing reports whether no capsule is being opened, or waits for that.
func (m *Manager) OpensNothing() bool { return m.opener.running == nil && len(m.opener.waiting) == 0 }
