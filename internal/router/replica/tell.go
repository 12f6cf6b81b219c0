package replica

import (
	"cmp"
	"reflect"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A Teller is what one side of a meeting has told the other. Its zero value has told nothing.
type Teller struct {
	Last     *Position
	sent     edition.Vector // the other holder has that, or will
	orders   string         // the OrdersMemo that it has sent
	compared bool           // a first holder has sent its edition's digest, or a follower its whole edition
}

// Next returns the news for a meeting. The caller has filled in what ours says of links, scans and reports, and Next does the rest.
func (t *Teller) Next(s *State, m *Meeting, ours *Position) (next News) {
	next.Pong = m.pong
	ours.Seen, ours.Scanned, ours.Mirrors = s.Vector(), s.Scanned, s.Mirrors
	if s.role().position(m, ours); s.Leads() && s.AsFirst().holdsNews() {
		return next
	}
	if theirs := m.Told; theirs != nil {
		t.sent = t.sent.With(theirs.Seen...)
		if !t.sent.Covers(ours.Seen...) && (!s.Foreign || m.WithFirst) && (!s.Leads() || s.AsFirst().hasMergedAll(m) && s.AsFirst().mayHand(m.Key)) {
			next.Differs, next.Difference, t.sent = true, s.Edition().Since(t.sent), t.sent.With(ours.Seen...)
		}
	}
	inSync := s.Leads() && m.Merged && t.sent.Covers(ours.Seen...) // a follower judges orders and the digest by the edition
	if orders := s.Memo(OrdersMemo); inSync && orders != t.orders && s.Claim == idOf(&m.Under) {
		next.Orders, t.orders = cmp.Or(orders, "[]"), orders
	}
	if inSync && !t.compared {
		next.Digest, t.compared = s.Edition().Digest(), true
	} else if m.diverged && !t.compared {
		next.Differs, next.Repair, next.Difference, t.compared = true, true, s.Edition().Since(nil), true
	}
	if s.Leads() && t.Last != nil && m.Theirs().Firm.Covers(ours.Firm...) { // which is then worth no message of its own
		t.Last = new(*t.Last)
		t.Last.Firm = ours.Firm
	}
	if next.Differs || next.Orders != "" || next.Digest != (home.Key{}) || !reflect.DeepEqual(ours, t.Last) {
		next.Position, t.Last = ours, ours
	}
	return next
}

// holdsNews reports whether its edition is about to be stored, or to be judged by a scan.
func (s First) holdsNews() bool {
	return !s.hasStored() && !s.unstoring || s.Meets(func(m *Meeting) bool { return m.unjudged })
}

// hasMergedAll reports whether a follower has nothing that a scan may yet put in doubt. Until then it must not follow or serve on this holder's word.
func (s First) hasMergedAll(m *Meeting) bool { return s.Edition().Covers(m.Theirs().Seen...) }

func (s First) position(m *Meeting, ours *Position) {
	ours.Serving, ours.Firm, ours.Published, ours.Panels = s.Serving() && s.hasMergedAll(m), s.dates.firm, s.publishedBut(m.Key), s.Saved.Panels
	ours.Stored, ours.Trust = s.Saved.acks[m.Key]
	ours.Trust = ours.Trust && !s.Unconfirmed() // or a follower that was shut out would serve the old disk's files
	ours.Unmarked, ours.OthersLackPanel = s.unmarked(m.Key, ours.Stored), s.othersLackPanel(m.Key)
	ours.Accounted = m.Told != nil && !m.Told.Accounted && s.hasStoredHanded()
	if ours.Waived, ours.Unstored = m.waived, !s.hasStored(); ours.Unstored {
		ours.Lasting = s.Saved.Vector()
	}
	if !m.Theirs().Stored.Covers(s.shown...) {
		ours.Shown = s.shown
	}
}

func (s Follower) position(m *Meeting, ours *Position) {
	ours.Serving, ours.Foreign, ours.Lacking = s.Standing() == Serving && !s.Foreign, s.Foreign, s.Lacking()
	ours.Imported, ours.Abreast, ours.Unstored, ours.Lasting = s.Imported, s.Abreast, s.Unstored, s.Lasting
	if m.WithFirst {
		ours.Stored, ours.Firm, ours.Trust, ours.Published = s.Saved.Vector(), s.ShowsFrom().With(s.firm...), s.Saved.AllAcknowledged(), s.Saved.showing()
		if s.Saved.hasPast() {
			ours.Firm = ours.Firm.Within(s.Saved.Past.Seen)
		}
		ours.Named, ours.Panels = s.Saved.Named, s.Saved.Panels
		ours.Vouched, ours.Accounted = s.vouchedFor, s.accounted
		if trusted, trusts := s.Trusted(); trusts && !ours.Serving && s.Searched && !s.Foreign {
			ours.Trusted = trusted
		}
		return
	}
	ours.Firm, ours.Trust, ours.Panels, ours.HearsFirst = s.firm, s.Acknowledged(), s.Panels, s.hearsFirst()
	ours.Serving, ours.Ready = ours.Serving && (ours.HearsFirst || s.mayVouch(m.Key)), s.ready()
	ours.Published = s.showing().Within(ours.Ready) // the first holder's word leaves out this follower itself
	ours.Shown = ours.Published
}
