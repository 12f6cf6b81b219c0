package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Each refusal sends a stream on to the next pick. One holder can have picksEach of them, one for each of its guards.
const picksEach, mostHolders = 3, 4

// Followers neither serve nor refuse a port that their first holder lacks. So a refusal also stands once it has been followed by this many replies that send the reader on.
const mostPassed = 9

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

// mayFindTaker reports whether the next pick could lead to a holder that has not refused.
func (d *dialer) mayFindTaker() bool {
	holders := map[[8]byte]bool{}
	for _, r := range d.refusals {
		holders[r.holder] = true
	}
	return len(holders) < mostHolders && len(d.refusals) <= picksEach*len(holders) && d.passedOn < mostPassed
}

// foundClosed takes a reply that has not led to a taker, from the first refusal on. The next holder may serve a port that this one does not.
func (s *Stream) foundClosed(a *attachment) {
	d := s.dialer
	d.misled++ // the hello has met no dropper, so the next needs no other plan
	if s.drop(a); !d.mayFindTaker() {
		s.finish(ErrRefused)
		return
	}
	if a.pick == d.pick {
		d.pick++
	}
	if len(s.attachments) == 0 {
		d.hurried, d.scouts = true, true
	}
}

// scout follows a hello with those for the next picks, so that a closed port is soon known for one. It returns how many it has sent.
func (s *Stream) scout(current *claim.Claim) (sent int) {
	d := s.dialer
	for n := 1; d.scouts && n < picksEach; n++ {
		if d.pick++; s.attach(current) {
			sent++
		}
	}
	d.scouts = false
	return sent
}
