package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
)

const (
	// ErasureDays is how long an erasure waits. Whoever has seized the first holder can so not empty the bins before the member has rekeyed.
	ErasureDays = 7

	day           = 24 * time.Hour
	standingLabel = "wick erasure stands 1"
	// unknownPath is that of a repeated order of whose path the copy has only sealed versions. No percent-encoded name has a space.
	unknownPath = "(a sealed path)"
)

// Uphold returns the signature with which an order outlasts the retirement of its follower. A thief of the first holder's disk lacks that key.
func Uphold(blockKey [32]byte, token string) []byte {
	signature := claim.NewSigner(blockKey).Sign(standingLabel, []byte(token))
	return signature[:]
}

// An Erasure is an order that waits in one copy.
type Erasure struct {
	Order
	Path string `json:"path"` // percent-encoded
	// Takes lists the versions that go. Open says that it is yet to be completed: after an upgrade, or once a disk is back.
	Takes   Set          `json:"takes,omitempty"`
	Open    bool         `json:"open,omitempty"`
	Earlier *earlierRule `json:"earlier,omitempty"`

	Given time.Time `json:"given"` // when the copy took it
	Due   time.Time `json:"due"`
	Claim uint64    `json:"claim"` // the version of the block's claim then
	// Beaten is the lowest rank with which another claim of that version wins. It is zero in an order of 0.5.0.
	Beaten int `json:"beaten,omitempty"`
	// Invitation is that of the Standing then.
	Invitation string `json:"invitation,omitempty"`
	// Upheld says that the block's key has signed it.
	Upheld bool `json:"upheld,omitempty"`
}

// OwnToken returns the one whose notice cancels the erasure at its own router, and at no other.
func (e Erasure) OwnToken() string { return ownToken(e.Token, e.Invitation) }

func ownToken(token, invitation string) string { return token + " at " + invitation }

// covers reports whether a version that is not sealed lies under the path.
func (e Erasure) covers(v mirror.Version) bool {
	return IsUnder(filelist.Escape(v.Name), e.Path) && (v.End != mirror.Unseen || v.Name != mirror.AnyFile)
}

// complete fills in what an order of an earlier release lacks. It takes nobody's word for a time that is yet to come.
func (e *Erasure) complete(site string, given time.Time) {
	if path, err := url.PathUnescape(e.Path); err == nil && e.Path != unknownPath {
		e.Blind = blind(site, path)
	}
	e.At = min(cmp.Or(e.At, given.UnixMilli()), given.UnixMilli()+margin)
}

// take adds a receipt's versions to the list. A list that is whole needs no rule any more.
func (e *Erasure) take(r Receipt) {
	e.Takes, e.Open = setOf(e.Takes, r.Takes), slices.ContainsFunc(r.Stays, func(s Stay) bool { return s.Why == Away })
	if !e.Open {
		e.Marks, e.Only, e.Spares, e.Earlier = nil, nil, nil, nil
	}
}

// A Standing is what the mesh tells a follower about its erasures. It is zero while the router is out of touch.
type Standing struct {
	// Version and Rank are those of the best claim on the block.
	Version uint64
	Rank    byte
	// Invitation names the one by which the follower has that claim's key. It is empty if it lacks the key.
	Invitation string
	// Cancelled reports whether the mesh has the notice of a Token.
	Cancelled func(token string) bool
}

// isShutOff reports whether a newer claim has come that has not kept the follower. Another's retirement keeps it, and no rekey does.
func (s Standing) isShutOff(e Erasure) bool {
	newer := s.Version > e.Claim || s.Version == e.Claim && e.Beaten != 0 && int(s.Rank) >= e.Beaten
	return newer && (e.Invitation == "" || e.Invitation != s.Invitation)
}

// voids reports whether an erasure will never happen.
func (s Standing) voids(e Erasure) bool {
	return s.isShutOff(e) && (s.Invitation != "" || e.Invitation == "" && !e.Upheld)
}

// inForce returns those that are yet to take effect.
func (s Standing) inForce(all []Erasure) []Erasure {
	return slices.DeleteFunc(slices.Clone(all), func(e Erasure) bool { return s.voids(e) || s.isShutOff(e) && !e.Upheld })
}

func (s Standing) cancels(token, invitation string) bool {
	return s.Cancelled(token) || s.Cancelled(ownToken(token, invitation))
}

// accept stores an erasure with the versions on a receipt, and counts its wait from the later of the machine's clock and the agreed time.
func (b *bin) accept(e Erasure, r Receipt, s Standing) error {
	agreed, _ := b.keeper.now()
	e.Given, e.Claim, e.Beaten, e.Invitation = agreed.UTC().Truncate(time.Second), s.Version, int(s.Rank)+1, s.Invitation
	e.Due = e.Given.Add(max(time.Since(agreed), 0).Truncate(time.Minute) + ErasureDays*day)
	e.take(r)
	var refusal error
	err := b.change(func(now *book) bool {
		if at := now.find(e.Token); at >= 0 { // the first holder's repetition has overtaken the command
			now.Erasures[at].Path, now.Erasures[at].Takes = e.Path, setOf(now.Erasures[at].Takes, e.Takes)
		} else if len(now.Erasures) >= MostOrders {
			refusal = fmt.Errorf("%d erasures are waiting already", MostOrders)
		} else {
			now.Erasures = append(now.Erasures, e)
		}
		return refusal == nil
	})
	return cmp.Or(err, refusal)
}

// checkCount fails unless the wait of an erasure could begin now.
func (k *Keeper) checkCount(s Standing) error {
	if agreed, _ := k.now(); !k.canCount(s) {
		return errors.New("it has not yet caught up with the mesh")
	} else if time.Since(agreed).Abs() >= day {
		return errors.New("its date is not the mesh's: set its clock")
	}
	return nil
}

// canCount reports whether the keeper knows the claim and the time from which an erasure would wait.
func (k *Keeper) canCount(s Standing) bool {
	_, vouched := k.now()
	return vouched && s.Invitation != ""
}

func (b *book) find(token string) int {
	return slices.IndexFunc(b.Erasures, func(e Erasure) bool { return e.Token == token })
}

// settle ends some orders for good.
func (b *book) settle(tokens ...string) bool {
	b.Erasures = slices.DeleteFunc(b.Erasures, func(e Erasure) bool { return slices.Contains(tokens, e.Token) })
	b.Settled = append(slices.Clip(b.Settled), tokens...)
	b.Settled = b.Settled[max(0, len(b.Settled)-2*MostOrders):]
	return len(tokens) > 0
}

// receive binds an order of the first holder, and stores it. A repeated one comes without its path, and is over at once if it finds nothing.
func (b *bin) receive(ctx context.Context, e Erasure, named []string, s Standing) (r Receipt, err error) {
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	if err := cmp.Or(b.keeper.checkCount(s), b.checkReady(e, false)); err != nil {
		return r, err
	}
	inv, err := b.inventory(ctx)
	if err != nil {
		return r, err
	}
	given, _ := b.keeper.now()
	repeated := e.Path == unknownPath
	if repeated {
		if inv.hasHad(e.Token) { // the command has brought it during the wait for the lock
			return r, nil
		} else if path, found := e.resolve(inv.names); found {
			e.Path = path
		} else if e.Blind == "" {
			e.Blind = unknownPath
		}
		if day, err := time.Parse(time.DateOnly, e.Day); e.At == 0 && err == nil && day.Before(given) {
			given = day
		}
	}
	e.complete(b.keeper.Site, given)
	e.Last = e.Last && !b.inContact() // it is published again
	if r, err = b.bind(ctx, inv, e, named, false); err != nil {
		return r, err
	} else if repeated && len(r.Takes) == 0 && len(e.awayOf(b.keeper.Site, inv.away)) == 0 {
		return r, b.change(func(now *book) bool { return now.settle(e.Token) })
	}
	return r, b.accept(e, r, s)
}

func (b *book) hasHad(token string) bool {
	return b.find(token) >= 0 || slices.Contains(b.Settled, token)
}

// consider takes those of the first holder's orders that the copy has never had, as on an old disk. Those that it cannot take yet stay on offer.
func (b *bin) consider(ctx context.Context, s Standing) {
	b.mu.Lock()
	orders, mayChange := b.offered, b.running != nil && b.contact == 0
	b.mu.Unlock()
	if len(orders) == 0 || s.Invitation == "" {
		return
	}
	known := b.read()
	left := slices.DeleteFunc(slices.Clone(orders), func(o Order) (done bool) {
		switch {
		case known.hasHad(o.Token):
			return true
		case !o.Concerns(known.Spans):
			return !mayChange // its next span may be of that folder
		case b.wasJustUnread():
			return false
		case s.cancels(o.Token, s.Invitation):
			return b.change(func(now *book) bool { return now.settle(o.Token) }) == nil
		}
		_, err := b.receive(ctx, Erasure{Order: o, Path: unknownPath}, nil, s)
		return err == nil
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.offered) > 0 && &orders[0] == &b.offered[0] {
		b.offered = left
	}
}

// review completes the list of an Open erasure once it can. If a folder is published again, it spares the last versions that have come back.
func (b *bin) review(ctx context.Context, e Erasure) error {
	completes := e.Open && (e.At == 0 || len(e.awayOf(b.keeper.Site, b.copy().Away())) == 0)
	spares := e.Last && b.inContact()
	if !completes && !spares || b.wasJustUnread() {
		return nil
	}
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	if err := b.checkReady(e, false); err != nil {
		return err
	}
	inv, err := b.inventory(ctx)
	if err != nil {
		return err
	}
	if completes {
		e.complete(b.keeper.Site, e.Given)
		r, err := b.bind(ctx, inv, e, nil, false)
		if err != nil {
			return err
		}
		e.take(r)
	}
	if spares {
		var back []uint64
		for v := range inv.plain {
			if _, _, stranded := inv.copy.Stranded(v.Entry); v.End == mirror.Current && !stranded {
				back = append(back, idOf(v))
			}
		}
		e.Takes, e.Last = slices.DeleteFunc(slices.Clone(e.Takes), setOf(back).Has), false
	}
	return b.change(func(now *book) bool {
		at := now.find(e.Token)
		if at >= 0 {
			e.Upheld, e.Invitation = now.Erasures[at].Upheld, now.Erasures[at].Invitation
			now.Erasures[at] = e
		}
		return at >= 0
	})
}

// settleErasures carries out those that are due by both clocks, and forgets those that are cancelled or void.
func (b *bin) settleErasures(ctx context.Context, s Standing) {
	for _, e := range b.read().Erasures {
		_ = b.review(ctx, e) // it is not over while it is Open
	}
	if s.Version == 0 {
		return
	}
	agreed, vouched := b.keeper.now()
	repeated := b.keeper.repeated()
	tries, failed := time.Since(b.failedAt) >= b.rest, false
	for _, e := range b.read().Erasures {
		due := tries && vouched && !agreed.Before(e.Due) && !time.Now().Before(e.Due) && len(s.inForce([]Erasure{e})) > 0
		ends := s.cancels(e.Token, e.Invitation) || due && b.carryOut(ctx, e) == nil
		failed = failed || due && !ends
		_ = b.change(func(now *book) bool { // or else the next call does it
			switch at := now.find(e.Token); {
			case at < 0:
				return false
			case ends || s.voids(e) && !e.Upheld: // a first holder that still repeats it must not revive it
				return now.settle(e.Token)
			case s.voids(e): // the router was retired and is invited again, so it takes the order anew if its first holder still has that
				now.Erasures, b.offered = slices.Delete(now.Erasures, at, at+1), repeated
			case e.Invitation == "" && s.Invitation != "": // as in an order of 0.5.0
				now.Erasures[at].Invitation = s.Invitation
			default:
				return false
			}
			return true
		})
	}
	if failed {
		b.failedAt, b.rest = time.Now(), min(2*b.rest+lookEvery, time.Hour)
	} else if tries {
		b.rest = 0
	}
}

// eraseNow is for the copy's own member, who may also erase what other copies have left in the bin.
func (b *bin) eraseNow(ctx context.Context, e Erasure, named []string) (r Receipt, _ error) {
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	unready := b.checkReady(e, true)
	inv, err := b.inventory(ctx)
	if err != nil {
		return r, err
	}
	e.Last, e.Given = false, time.Now()
	e.complete(b.keeper.Site, e.Given)
	if r, err = b.bind(ctx, inv, e, named, true); err != nil {
		return r, err
	}
	e.Takes = r.Takes
	failed := b.remove(inv, e)
	if inv, err = b.inventory(ctx); err != nil {
		return r, err
	}
	var done []string
	for _, other := range inv.Erasures {
		if IsUnder(other.Path, e.Path) && !other.Last && inv.checkGone(b.keeper.Site, other) == nil {
			done = append(done, other.Token)
		}
	}
	if len(e.awayOf(b.keeper.Site, inv.away)) > 0 { // which the receipt tells
		failed = nil
	}
	return r, cmp.Or(failed, b.change(func(now *book) bool { return now.settle(done...) }), unready)
}

// carryOut removes what it can, and fails unless it then finds all of an erasure's versions gone.
func (b *bin) carryOut(ctx context.Context, e Erasure) error {
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	inv, err := b.inventory(ctx)
	if err != nil {
		return err
	}
	if err := b.remove(inv, e); err != nil {
		return err
	} else if inv, err = b.inventory(ctx); err != nil {
		return err
	}
	return inv.checkGone(b.keeper.Site, e)
}

// checkGone fails if any of an erasure's versions is left, or may be. A file that the site has again is no longer its affair.
func (inv inventory) checkGone(site string, e Erasure) error {
	_, compared := inv.copy.Arriving(nil)
	if e.Open || len(e.awayOf(site, inv.away)) > 0 || slices.ContainsFunc(inv.sealed, func(l label) bool { return e.Takes.Has(l.id) }) {
		return errLeft
	}
	for v := range inv.plain {
		if !e.covers(v) || !e.Takes.Has(idOf(v)) {
			continue
		} else if _, _, stranded := inv.copy.Stranded(v.Entry); v.End != mirror.Current || !compared || stranded {
			return errLeft
		}
	}
	return nil
}

var errLeft = errors.New("some of its versions are left")

// remove notes which times it touches before it erases anything. But a full disk must not stop it.
func (b *bin) remove(inv inventory, e Erasure) error {
	goes := func(v mirror.Version) bool {
		onlyAName := v.End == mirror.Unseen && v.From.Time <= e.Given.UnixMilli() && (e.hasAll(inv.Spans) || inv.Spans.Gives(e.Folders, v))
		return e.covers(v) && (onlyAName || e.Takes.Has(idOf(v)))
	}
	touched, last := inv.Erased, false
	touch := func(from, until int64) {
		touched = Stretch{max(min(cmp.Or(touched.From, from), from), 1), max(touched.Until, cmp.Or(until, time.Now().UnixMilli()))}
	}
	for v := range inv.plain {
		if goes(v) && (v.End != mirror.Current || !inv.runs) {
			touch(v.From.Time, v.Until.Time)
			last = last || v.End == mirror.Current
		}
	}
	sealed := slices.DeleteFunc(slices.Clone(inv.sealed), func(l label) bool { return !e.Takes.Has(l.id) })
	for _, l := range sealed {
		touch(l.From.Time, cmp.Or(l.Until.Time, time.Now().Add(-SealDays*day).UnixMilli()))
	}
	_ = b.change(func(now *book) bool {
		now.Erased, b.lines = touched, slices.DeleteFunc(slices.Clone(b.lines), goes)
		return true
	})
	err := cmp.Or(inv.copy.Erase(goes), b.eraseSealed(sealed))
	if (last || e.Last) && !inv.runs && !b.runs() {
		err = cmp.Or(err, inv.copy.EraseCurrent(goes))
	}
	return err
}
