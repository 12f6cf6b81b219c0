package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Each refusal sends a stream on to the next pick. One holder can have picksEach of them, one for each of its guards.
// The first refusal is followed by one pick more than that, which also covers three holders where 255 and 0 lead to the same.
const picksEach, mostHolders = 3, 4

// Followers neither serve nor refuse a port that their first holder lacks, and only send the reader on. A busy holder
// does that only once. So at the second such reply the reader asks widePicks at once, and one refusal among them stands.
// A crowd asks in turn, since it keeps within its window.
const sentOnTwice, widePicks = 2, 10

// refusal is a pick that has led to a holder whose service did not take the stream.
type refusal struct {
	pick   byte
	holder [8]byte // zeros if it does not publish the service, since it then gives no ticket
}

func (d *dialer) noteRefusal(r refusal) {
	if !slices.Contains(d.refusals, r) {
		d.refusals = append(d.refusals, r)
	}
}

func (d *dialer) refusedBy(holder [8]byte) bool {
	return slices.ContainsFunc(d.refusals, func(r refusal) bool { return r.holder == holder })
}

// wantsOneHolder reports whether some holder has shown that it will not do. Heralds must then pass over none. That
// also has them agree on where each pick leads, since they differ in which holders have just failed them.
func (s *Stream) wantsOneHolder() bool {
	if s.established {
		return s.dialer.misled > 0
	}
	return len(s.dialer.refusals) > 0
}

// hearPick notes a reply. Before any refusal it also ends the wait for earlier picks, which may have met
// an outage that is now over. The picks that follow a refusal lead to their holders again.
func (s *Stream) hearPick(a *attachment) {
	d := s.dialer
	d.unheard = slices.DeleteFunc(d.unheard, func(pick byte) bool {
		return pick == a.pick || len(d.refusals) == 0 &&
			!slices.ContainsFunc(s.attachments, func(other *attachment) bool { return other.pick == pick && other.began >= a.began })
	})
}

// awaitsPick reports whether a hello is on its way whose reply is needed.
func (s *Stream) awaitsPick() bool {
	return slices.ContainsFunc(s.attachments, func(a *attachment) bool { return slices.Contains(s.dialer.unheard, a.pick) })
}

// mayFindTaker reports whether some pick could lead to a holder that has not refused. No number of refusals speaks for a silent one.
func (d *dialer) mayFindTaker() bool { return d.hasFurtherPicks() || len(d.unheard) > 0 }

// hasFurtherPicks reports whether the refusals so far leave room for a holder that no pick has led to.
func (d *dialer) hasFurtherPicks() bool {
	holders := map[[8]byte]bool{}
	for _, r := range d.refusals {
		holders[r.holder] = true
	}
	return len(holders) < mostHolders && len(d.refusals) <= picksEach*len(holders) && (len(d.refusals) == 0 || d.sentOn < sentOnTwice+widePicks)
}

// foundNoTaker takes a reply to a new stream that was a refusal, or sent it on. The next holder may serve a port that this one does not.
func (s *Stream) foundNoTaker(a *attachment) {
	d := s.dialer
	d.sentOn++
	s.passOver(a)
	switch {
	case !d.mayFindTaker():
		s.finish(ErrRefused)
	case !d.hasFurtherPicks(), s.awaitsPick() && len(d.refusals) > 0:
	case d.sentOn-len(d.refusals) >= sentOnTwice && !d.askedWide && d.window.streams*widePicks <= d.window.size:
		d.hurried, d.scouts, d.askedWide = true, widePicks-1, true
	case len(d.refusals) > 0:
		d.hurried, d.scouts = true, picksEach
	}
}

// scout follows a hello with those for the next picks, so that a closed port is soon known for one. It returns how many it has sent.
func (s *Stream) scout(current *claim.Claim) (sent int) {
	d := s.dialer
	for ; d.scouts > 0; d.scouts-- {
		d.pick++
		if s.attach(current) {
			sent++
		}
	}
	return sent
}
