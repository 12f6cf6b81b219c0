package session

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/slotkey"
)

// An errand is what a stream was dialled for. Each kind but the ordinary one embeds that, and has only what it does differently.
type errand interface {
	// continues reports whether the stream goes on with work that has begun.
	continues() bool
	// review comes before the stream sends anything, and may end it.
	review(*dialer)
	// greet sends what is due, and returns when to look again.
	greet(*dialer) time.Duration
	// way is Config.Send for the stream's next hello.
	way(d *dialer, current *claim.Claim, seal func(Note) []byte) Way
	// replied sees the outcome of each hello before the dialer acts on it, and what follows that in the reply.
	replied(d *dialer, outcome byte, rest []byte)
	// avoids is asked once for each reply that would attach a new stream, with that holder's mark.
	avoids(holder [8]byte) bool
}

// runs reports whether a stream's errand is of a kind.
func runs[kind errand](d *dialer) bool {
	_, ok := d.errand.(kind)
	return ok
}

// ordinary keeps trying, and takes any holder.
type ordinary struct{}

func (ordinary) continues() bool               { return false }
func (ordinary) review(*dialer)                {}
func (ordinary) greet(d *dialer) time.Duration { return d.redial() }
func (ordinary) replied(*dialer, byte, []byte) {}
func (ordinary) avoids([8]byte) bool           { return false }

func (ordinary) way(d *dialer, _ *claim.Claim, seal func(Note) []byte) Way {
	try := d.attempt.try()
	try.Service, try.Visit = d.service, d.opening.visit.id
	return d.m.Send(d.link, try, seal)
}

// probe sends one hello, by a way of its caller's.
type probe struct {
	ordinary
	send func(*claim.Claim, []byte) Way
}

// Probe pings a block with one hello, which send delivers. The stream is
// Established once that is answered, and fails if there is no way or it breaks.
func (m *Manager) Probe(link claim.Link, send func(current *claim.Claim, hello []byte) Way) *Stream {
	d := m.dialFirst(link, Service{Kind: Ping}, nil, probe{send: send})
	d.opening.showPass()
	d.pipe.stopReading()
	return d.stream
}

func (e probe) way(_ *dialer, current *claim.Claim, seal func(Note) []byte) Way {
	return e.send(current, seal(Note{}))
}

func (probe) greet(d *dialer) time.Duration {
	if current, known := d.m.Lookup(d.link.Block); known && d.attempt.count == 0 {
		d.greet(current, false)
	}
	if len(d.pipe.attachments) == 0 {
		d.pipe.finish(ErrUnreachable)
	}
	return sched.Never
}

// heir awaits the reply to a stream that has ended before it came, and then resets that. It sends
// no hello of its own, and waits no longer than a timeout, since the site may be overloaded.
type heir struct{ ordinary }

func (heir) greet(d *dialer) time.Duration {
	until := d.attempt.dialled + d.m.timeout()
	if d.pipe.established || len(d.pipe.attachments) == 0 || d.m.Loop.Now() >= until {
		d.pipe.Abort()
		return sched.Never
	}
	return until
}

// searchTimeouts is how long a search lasts. There may be no holder for it to find.
const searchTimeouts = 3

// search looks for a holder only for a few round trips, and takes none of those that it is to avoid.
type search struct {
	ordinary
	avoid   [][]byte // how holders' marks begin
	avoided int      // replies from those holders
	putOff  bool     // a holder has said Elsewhere
}

func (*search) continues() bool { return true }

func (e *search) avoids(holder [8]byte) bool {
	if !slices.ContainsFunc(e.avoid, func(start []byte) bool { return bytes.HasPrefix(holder[:], start) }) {
		return false
	}
	e.avoided++
	return true
}

func (e *search) replied(d *dialer, outcome byte, _ []byte) {
	e.putOff = e.putOff || !d.pipe.established && sendsOn(outcome) && outcome != outcomeStopping
}

func (e *search) review(d *dialer) {
	t, p := &d.attempt, d.pipe
	if p.established || t.place.queued {
		return
	}
	until := max(t.dialled, t.place.dequeuedAt, p.heard) + searchTimeouts*d.m.timeout()
	if d.m.Loop.Now() < until && e.avoided <= picksEach {
		p.wakeBy(until)
		return
	}
	causes := []error{ErrUnreachable}
	if e.avoided > 0 {
		causes = append(causes, ErrNoOther)
	}
	if e.putOff || t.sentAway {
		causes = append(causes, ErrNotYet)
	}
	d.leave(recordReset, errors.Join(causes...))
}

// keySearch is one holder's search for another that has its slot keys.
type keySearch struct {
	search
	keys *slotkey.Keys
}

// AskKeys looks, for a few round trips, for a holder that has the keys of the block's beacon, and takes them.
func (m *Manager) AskKeys(holder *Holder) *Stream {
	return m.dialFirst(claim.Link{Block: holder.Block, Secret: holder.LinkSecret, Pass: holder.Probe}, askKeys, nil, &keySearch{keys: holder.Keys}).stream
}

// way sends each hello as a first try. Most searches find nobody, which is no reason to doubt a relay or to name the block to a standby guard.
func (e *keySearch) way(d *dialer, _ *claim.Claim, seal func(Note) []byte) Way {
	try := d.attempt.try()
	try.Service, try.Retry = d.service, 0
	return d.m.Send(d.link, try, seal)
}

func (e *keySearch) replied(d *dialer, outcome byte, rest []byte) {
	e.search.replied(d, outcome, rest)
	if outcome == outcomePong {
		e.keys.Take(rest)
	}
}
