package replica

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

const (
	// FirmAfter is when a change becomes firm, unless a follower has its bytes before.
	FirmAfter = 9 * time.Second
	// LateAfter is when a signpost is due for a follower that has not said so. That leaves time to post it within LongestLag.
	LateAfter = LongestLag - 2*time.Second
)

func (s First) start(b *home.Block) {
	s.Begin(s.World.NewRun())
	s.await(s.unknown(s.Followers()))
	s.asksFriends = s.Unconfirmed()
	s.SetUnconfirmed(s.Unconfirmed() && (s.Awaiting || len(s.Awaited) > 0))
	s.Lead(b)
	s.presumeOlder()
	s.inherited = s.Vector()
}

func (s First) step() {
	followers := s.Followers()
	s.hearFriends()
	s.keepConfirmed(followers)
	s.keepMarked()
	s.keepStoring()
	s.noteSaved()
	if s.dating || s.hasFolder || len(s.Missing(followers)) == 0 || !s.before(s.RegroupsUntil()) {
		s.keepDated()
	}
	if len(followers) > 0 && s.due(&s.countAt, countEvery) {
		s.keepReceipts(followers)
	}
	if !s.waited && s.vouches && (s.hasWaited(followers) || !s.before(s.Began.Add(StartWait))) {
		s.waited = true
		s.changed() // for the visitors who wait
	}
	if len(followers) > 0 && s.dating && s.record.stage == idle && s.due(&s.lookAt, SignpostEvery) && s.owesSignpost(followers) && s.mayPostOver(followers) {
		s.prepare(followers)
	}
	s.keepHanded()
	s.keepPosting()
	s.keepPublished(followers)
}

// Lead takes up the block's claim, if it is a new one. Holders that this has shut off may have made up entries. If it has shut off all,
// their disks or this one's may be in other hands, so the signpost gets a key that none of those has.
func (s First) Lead(b *home.Block) {
	remaining, under := Joined(b), idOf(&b.Claim)
	reclaimed := s.Claim != under && s.Claim != home.Key{}
	if reclaimed {
		s.Retire(namesOf(remaining))
		s.Unlisted = nil
		s.Rescans++
	}
	if s.Upgraded {
		s.Upgraded, s.Unmet = false, remaining
	}
	if s.SignpostKey == (home.Key{}) || s.Leader.Seal != s.Seal || reclaimed && len(remaining) == 0 {
		s.SignpostKey = claim.Derive(s.Secret, "wick signpost 1", b.Key[:])
	}
	s.Claim, s.Leader = under, Leader{Seal: s.Seal, Key: home.Key(claim.NewSigner(s.GreetsWith()).Public())}
	s.Leader.Signpost.Block = home.Notice(s.SignpostKey).Address(s.Network)
}

// IsUnder reports whether it has taken up a claim.
func (s First) IsUnder(c *claim.Claim) bool { return s.Claim == idOf(c) }

// GreetsWith returns the secret of Leader.Key.
func (s First) GreetsWith() home.Key { return claim.Derive(s.SignpostKey, "wick first holder 1") }

// FindFolder records that one of its folders is there, or that it has none. A first holder that returns while all are away counts as
// away itself for a little longer. It has nothing to give in place of what followers show, so to end that would only take files down.
func (s First) FindFolder() { s.hasFolder = true }

// dates are the ages of a first holder's changes.
type dates struct {
	firm, late edition.Vector // those that are FirmAfter and LateAfter old
	all        edition.Vector
	young      []dated // those that are not late, the oldest first
}

type dated struct {
	changes edition.Vector
	at      time.Time
}

// keepDated has changes become firm, and then late. Those from before an absence are late once followers have had time to come.
func (s First) keepDated() {
	d, at := &s.dates, s.Now
	if !s.dating {
		s.dating, at = true, at.Add(StartWait-LateAfter)
	}
	if !d.all.Covers(s.Vector()...) {
		d.all, d.young = s.Vector(), append(slices.Clip(d.young), dated{s.Vector(), at})
	}
	for _, y := range d.young {
		if s.before(y.at.Add(FirmAfter)) {
			break
		} else if !d.firm.Covers(y.changes...) {
			d.firm = d.firm.With(y.changes...)
			s.changed()
		}
	}
	for ; len(d.young) > 0 && !s.before(d.young[0].at.Add(LateAfter)); d.young = d.young[1:] {
		d.late, s.lookAt = d.late.With(d.young[0].changes...), s.Now
		s.changed()
	}
}

// Confirm records that the member stands by the folder on a port.
// It reports whether a follower or a mirror had been kept from that.
func (s First) Confirm(port home.Port) (wasHeld bool) {
	wasHeld = s.waiveArbiters() || s.LacksChanges()
	s.SetUnconfirmed(false)
	s.noteAwaiting()
	s.Recalling, s.Known = false, nil
	s.Mirrors.Numbers = upgrade.GiveUp(s.Mirrors.Numbers, port)
	s.Mirrors.GivenUp, s.Ahead = s.Mirrors.GivenUp.With(s.Ahead...), nil
	s.Confirms++
	return wasHeld
}

// LacksChanges reports whether it knows of changes that it lacks, or may lack. It cannot tell to which folders they were.
func (s First) LacksChanges() bool {
	return s.SurelyBehind() || s.Unconfirmed() && s.InTouch() || !s.Edition().Covers(s.Ahead...)
}
