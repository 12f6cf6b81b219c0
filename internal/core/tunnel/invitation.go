package tunnel

import (
	"net/netip"
	"time"
)

// An Invitation is a secret that lets a stranger tell a router its key. It takes a friend's place in an Endpoint,
// so as to use every carrier, but it never has a session: the newcomer repeats one hello, which is not answered.
type Invitation [32]byte

// StreamSecret returns the secret that disguises its TCP connections.
func (i Invitation) StreamSecret() [32]byte { return derive(i[:], "wick invitation stream") }

// invited is what sets an invitation's peer apart.
type invited struct {
	introduced func(PublicKey) // nil at the newcomer
}

// Invite gives introduced each key that comes with an invitation, until RemovePeer. That must not call the Endpoint.
func (e *Endpoint) Invite(now time.Duration, id PeerID, i Invitation, introduced func(PublicKey)) {
	e.setInvitation(now, id, i, invited{introduced})
}

// Introduce sends this router's key to the one that has invited it, until RemovePeer. Call it again to change the addresses.
func (e *Endpoint) Introduce(now time.Duration, id PeerID, i Invitation, addresses []netip.AddrPort) {
	e.setInvitation(now, id, i, invited{}).setAddresses(addresses)
}

func (e *Endpoint) setInvitation(now time.Duration, id PeerID, i Invitation, role invited) *peer {
	e.advance(now)
	if e.byID[id] == nil {
		e.SetPeer(now, id, PublicKey{}, nil) // no router has that key, so friends are told nothing of this peer
	}
	p := e.byID[id]
	p.invited, p.leader, p.pairKey = &role, role.introduced != nil, newAEAD(derive(i[:], "wick invitation hello"))
	return p
}

func (p *peer) introduceOnTick(now time.Duration) {
	if !p.leader {
		p.dialOnTick(now)
	}
}

func (p *peer) introduce(now time.Duration, to Way) {
	p.sendHello(now, to, kindIntroduce, 0, p.endpoint.config.Key.public[:])
}

func (p *peer) receiveIntroduction(h hello) bool {
	if !p.leader || h.kind != kindIntroduce || len(h.body) != len(PublicKey{}) {
		return false
	}
	p.invited.introduced(PublicKey(h.body))
	return true
}
