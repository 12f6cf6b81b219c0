package tunnel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
)

// Counters tell a replay only of a hello that was seen. So a counter's upper bits are also a date, and a stale hello
// is answered only at an address of the friend's. Dates are compared with the lead that the friend's had at the last
// handshake, so neither clock need be right. See journal/bugs/replayed-hello-draws-an-answer.md.

const (
	// dateShift leaves a counter room for all hellos of a second.
	dateShift = 24
	// firstDate is the least date in a counter. One below it has none.
	firstDate = 1 << 32

	// These three are seconds. A hello is stale after staleAfter, and a lead is known to within leadError.
	staleAfter = 30
	leadError  = 2
	// A hello that seems older than oldest shows that a clock has been set.
	oldest = 365 * 24 * 60 * 60

	// diallingEndsAfter is a silence that no friend who dials keeps.
	diallingEndsAfter = time.Minute
	// longestWait is how long stale hellos must keep coming to be answered, if either friend is cut off from the mesh.
	// No clock may keep a router out, and nobody else can then pass its address on.
	longestWait = time.Minute
)

// Dates is what a router must keep across a restart to tell a friend's recorded hellos from new ones.
type Dates struct {
	Lead    int64      `json:"lead,string"`     // of the friend's dates over our clock; 0 if unknown
	Address netip.Addr `json:"address"`         // from which the friend last came
	Stored  int64      `json:"stored"`          // our own date when this was taken
	Ahead   int64      `json:"ahead,omitempty"` // of our clock, by that date: it has not followed the clock back
}

// Same reports whether storing d in place of old would change nothing that matters.
func (d Dates) Same(old Dates) bool {
	return d.Lead == old.Lead && d.Address == old.Address && d.Ahead == old.Ahead
}

// dating dates the hellos of one tunnel, and judges the friend's.
type dating struct {
	Dates
	epoch     int64         // is added to our dates, so that they do not show the clock's error
	zero      time.Duration // our clock when now was 0. It only rises
	recalled  time.Duration // when Dates were
	heardLead int64         // in the friend's latest hello
	toldLead  int64         // when the host last had reason to store it

	// While hellos keep coming from strange addresses, the least date that is fresh stays. No recording gets there, but a slow clock does.
	leastFresh              int64
	strangeSince, strangeAt time.Duration
}

func newDating(e *Endpoint, now time.Duration, friend PublicKey) dating {
	epoch := derive(e.config.Key.secret[:], "wick tunnel epoch"+string(friend[:]))
	return dating{epoch: 2*firstDate + int64(binary.BigEndian.Uint32(epoch[:])), zero: e.wall() - now, recalled: longAgo, strangeAt: longAgo}
}

func (e *Endpoint) wall() time.Duration {
	if e.config.Unix == nil {
		return 0
	}
	return time.Duration(min(max(e.config.Unix(), 0), firstDate-1)) * time.Second
}

func (e *Endpoint) cutOff() bool { return e.config.CutOff != nil && e.config.CutOff() }

// ownDate returns a Unix time that follows the wall clock forwards, but never back, not even by a restart.
func (p *peer) ownDate(now time.Duration) int64 {
	d := &p.dating
	d.zero = max(d.zero, p.endpoint.wall()+time.Duration(d.Ahead)*time.Second-now)
	return int64((d.zero + now) / time.Second)
}

// nextCounter has no date while the clock is behind that of an earlier run, since the friend would take it for stale.
func (p *peer) nextCounter(now time.Duration) uint64 {
	p.hellos++
	if date := p.ownDate(now); date >= p.dating.Stored {
		p.hellos = max(p.hellos, uint64(date+p.dating.epoch)<<dateShift)
	}
	return p.hellos
}

// mayAnswer reports whether a hello is fresh, an answer would go to the friend in any case, or longestWait is over.
// It notes the hello's lead.
func (p *peer) mayAnswer(now time.Duration, from netip.Addr, h hello) bool {
	d, date, clock := &p.dating, int64(h.counter>>dateShift), int64(p.endpoint.wall()/time.Second)
	if date < firstDate {
		d.heardLead = 0
		return true
	}
	if d.Lead != 0 && !p.isKnownAt(from) {
		if now-d.strangeAt > diallingEndsAfter {
			running := int64((now - d.recalled) / time.Second)
			d.leastFresh, d.strangeSince = clock-min(staleAfter, running-leadError-1), now
		}
		d.leastFresh, d.strangeAt = min(d.leastFresh, clock+leadError+1), now // our clock may have been set back
		waited := now-d.strangeSince > longestWait && (h.cutOff || p.endpoint.cutOff())
		if age := d.leastFresh - (date - d.Lead); age > 0 && age < oldest && !waited {
			return false
		}
	}
	d.heardLead = date - clock
	return true
}

// isKnownAt ignores ports, which gateways change.
func (p *peer) isKnownAt(host netip.Addr) bool {
	has := func(a netip.AddrPort) bool { return a.Addr() == host }
	return host == p.lastAddress() || slices.ContainsFunc(p.addresses, has) || slices.ContainsFunc(p.place.Told(), has)
}

func (p *peer) lastAddress() netip.Addr {
	if p.way.Address.IsValid() {
		return p.way.Address.Addr()
	}
	return p.dating.Address
}

// handshaken takes the lead of the latest hello, which a handshake has shown to be no recording. The friend has taken ours.
func (p *peer) handshaken() {
	d := &p.dating
	d.Lead, d.Stored = d.heardLead, 0
	if host := p.endpoint.host; host != nil && max(d.Lead-d.toldLead, d.toldLead-d.Lead) > leadError {
		d.toldLead = d.Lead
		host.Moved()
	}
}

// Dates returns those of a friend.
func (e *Endpoint) Dates(now time.Duration, id PeerID) Dates {
	p := e.byID[id]
	if p == nil {
		return Dates{}
	}
	date := p.ownDate(now)
	return Dates{p.dating.Lead, p.lastAddress(), max(date, p.dating.Stored), max(date-int64(e.wall()/time.Second), p.dating.Ahead)}
}

// RecallDates gives back what Dates returned in an earlier run.
func (e *Endpoint) RecallDates(now time.Duration, id PeerID, dates Dates) {
	d := &e.byID[id].dating
	d.Dates, d.recalled = dates, now
	d.Ahead = min(max(d.Ahead, 0), firstDate)
}
