package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Each refusal sends a stream on to the next pick. One holder can have picksEach of them, one for each of its guards.
const picksEach, mostHolders = 3, 4

// refusal is a pick that has led to a holder whose service did not take the stream.
type refusal struct {
	pick   byte
	holder [8]byte // zeros if it does not publish the service, since it then gives no ticket
}

// noteRefusal has the picks after the first refusal asked all at once, so that a closed port is soon known for one.
func (d *dialer) noteRefusal(r refusal) {
	if len(d.refusals) == 0 {
		d.scouts = picksEach - 1
	}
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
	return len(holders) < mostHolders && len(d.refusals) <= picksEach*len(holders)
}

// foundClosed goes on to the next holder, which may serve a port that this one does not.
func (s *Stream) foundClosed(a *attachment, holder [8]byte) {
	d := s.dialer
	s.drop(a)
	if d.noteRefusal(refusal{a.pick, holder}); !d.mayFindTaker() {
		s.finish(ErrRefused)
		return
	}
	if a.pick == d.pick {
		d.pick++
	}
	d.hurried = d.hurried || d.scouts > 0 || len(s.attachments) == 0
}

// scout follows a hello with those that are due together with it.
func (s *Stream) scout(current *claim.Claim) {
	for d := s.dialer; d.scouts > 0 && !s.established; d.scouts-- {
		if d.pick++; s.attach(current) {
			s.m.Counts.Hellos++
			s.m.Counts.Retries++
		}
	}
}
