package history

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
)

const (
	// ErasureDays is how long an erasure waits. Whoever has seized the first holder can so not empty the bins before the member has rekeyed.
	ErasureDays = 7
	// MostOrders bounds those that a first holder repeats, and that wait in one copy.
	MostOrders = 1000

	mostSpared    = 200
	day           = 24 * time.Hour
	standingLabel = "wick erasure stands 1"
)

// An Order has followers erase the versions of a path, and of all under it, that have ended. It does not name the path,
// since the first holder keeps it and repeats it at each meeting.
type Order struct {
	// Token is random. Whoever cancels the order gives the mesh its notice, so that no old disk revives it.
	Token string `json:"token"`
	// Hash is that of the path, with the Token as its key.
	Hash []byte `json:"hash,omitempty"`
	// Folders are those that it is for. An order of release 0.6.0 has none, and is for all of its copy.
	Folders []FolderID `json:"folders,omitempty"`
	// Seen are the changes that had been made when it was given.
	Seen edition.Vector `json:"seen,omitempty"`
	// Spares has a mark for each file that the path had then, unless those were too many. A follower that was away
	// can so tell that its version had ended, although it hears only of a later change.
	Spares *[]uint64 `json:"spares,omitempty"`
	// Last says that the last versions go too, unless the folder has been published again.
	Last bool `json:"last,omitempty"`
	// Day is when it was given.
	Day string `json:"day,omitempty"`
}

// NewOrder returns one for a path, which has no final slash and is empty for all.
func NewOrder(path string, folders []FolderID, seen edition.Vector, last bool, now time.Time) Order {
	o := Order{Token: rand.Text(), Folders: folders, Seen: seen, Last: last, Day: now.UTC().Format(time.DateOnly)}
	o.Hash = o.hash(path)
	return o
}

func (o Order) hash(path string) []byte {
	mac := hmac.New(sha256.New, []byte(o.Token))
	mac.Write([]byte(path))
	return mac.Sum(nil)
}

func (o Order) mark(e filelist.Entry) uint64 { return binary.BigEndian.Uint64(o.hash(e.String())) }

// spare is told the files that the site has now.
func (o *Order) spare(path string, present iter.Seq[filelist.Entry]) {
	marks := []uint64{}
	for e := range present {
		if !IsUnder(filelist.Escape(e.Name), path) {
			continue
		} else if marks = append(marks, o.mark(e)); e.Pending() || len(marks) > mostSpared {
			return
		}
	}
	o.Spares = &marks
}

// IsFor reports whether the order was given for just this path.
func (o Order) IsFor(path string) bool { return hmac.Equal(o.Hash, o.hash(path)) }

// Lacks reports whether an order is for the copy, which has yet to take it. It needs a result of Summaries.
func (s Summary) Lacks(o Order) bool {
	return s.Spans.Has(o.Folders) && !slices.Contains(s.Settled, o.Token) && !slices.ContainsFunc(s.Erasures, func(e Erasure) bool { return e.Token == o.Token })
}

// Uphold returns the signature with which an order outlasts the retirement of its follower. A thief of the first holder's disk lacks that key.
func Uphold(blockKey [32]byte, token string) []byte {
	signature := claim.NewSigner(blockKey).Sign(standingLabel, []byte(token))
	return signature[:]
}

// An Erasure is an order that waits in one copy.
type Erasure struct {
	Order
	Path string `json:"path"` // percent-encoded
	// Ended is a time by which versions go even if they ended by a change that Seen lacks.
	Ended int64 `json:"ended,omitempty"`
	// Heard are the changes that the copy had when it took the order.
	Heard edition.Vector `json:"heard,omitempty"`
	Given time.Time      `json:"given"` // when the copy took it
	Due   time.Time      `json:"due"`
	// Sealed names the sealed versions that go too. The follower cannot tell their paths.
	Sealed []string `json:"sealed,omitempty"`
	Claim  uint64   `json:"claim"` // the version of the block's claim then
	// Beaten is the lowest rank with which another claim of that version wins. It is zero in an order of 0.5.0.
	Beaten int `json:"beaten,omitempty"`
	// Invitation is that of the Standing then.
	Invitation string `json:"invitation,omitempty"`
	// Upheld says that the block's key has signed it.
	Upheld bool `json:"upheld,omitempty"`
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

// IsUnder reports whether a name is a path's, or lies in that folder.
func IsUnder(name, top string) bool {
	rest, found := strings.CutPrefix(name, top)
	return found && (top == "" || rest == "" || rest[0] == '/')
}

func (e Erasure) precedes(m mirror.Moment) bool {
	return m.Time <= e.Ended || m.Stamp.Count > 0 && e.Seen.Covers(m.Stamp)
}

// takes reports whether a version goes.
func (e Erasure) takes(spans Spans, v mirror.Version) bool {
	switch {
	case !IsUnder(filelist.Escape(v.Name), e.Path) || len(e.Folders) > 0 && !spans.Gives(e.Folders, v):
		return false
	case e.Last && v.End != mirror.Unseen:
		return e.precedes(v.From)
	case v.End == mirror.Unseen:
		return v.From.Time <= e.Given.UnixMilli() || e.precedes(v.From)
	}
	missed := e.Spares != nil && v.Until.Stamp.Count > 0 && e.Heard.Covers(v.Until.Stamp) && e.precedes(v.From) && !slices.Contains(*e.Spares, e.mark(v.Entry))
	return v.End != mirror.Current && (e.precedes(v.Until) || missed)
}

// sealedFor names the versions that are sealed now, if an order is for every path and folder that they can be of.
// An erasure takes only those that it names, since one that is sealed later may also have ended later.
func (b *bin) sealedFor(o Order) []string {
	if !o.IsFor("") || len(o.Folders) > 0 && !b.read().Spans.HasOnly(o.Folders) {
		return nil
	}
	return slices.Collect(maps.Keys(b.sealed(b.copy())))
}

// accept stores an erasure, and counts its wait from the later of the machine's clock and the agreed time.
// It names no change that the copy lacks, or a thief's would erase files as soon as they had gone.
func (b *bin) accept(e Erasure, s Standing) error {
	agreed, _ := b.keeper.now()
	switch {
	case !b.keeper.canCount(s):
		return errors.New("it has not yet caught up with the mesh")
	case !b.hasSeen(e.Order):
		return errors.New("it has yet to hear of the site's latest changes")
	case time.Since(agreed).Abs() >= day:
		return errors.New("its date is not the mesh's: set its clock")
	}
	e.Given, e.Claim, e.Beaten, e.Invitation = agreed.UTC().Truncate(time.Second), s.Version, int(s.Rank)+1, s.Invitation
	e.Due = e.Given.Add(max(time.Since(agreed), 0).Truncate(time.Minute) + ErasureDays*day)
	var refusal error
	err := b.change(func(now *book) bool {
		if b.running == nil {
			e.Seen = e.Seen.Within(now.Seen)
		} else if b.contact != 0 && now.Spans[len(now.Spans)-1:].Has(e.Folders) { // it is published again
			e.Last = false
		}
		if len(now.Erasures) >= MostOrders {
			refusal = fmt.Errorf("%d erasures are waiting already", MostOrders)
		} else if at := now.find(e.Token); at >= 0 { // the first holder's repetition has overtaken the command
			now.Erasures[at].Sealed, now.Erasures[at].Ended = append(now.Erasures[at].Sealed, e.Sealed...), max(now.Erasures[at].Ended, e.Ended)
		} else {
			now.Erasures = append(now.Erasures, e)
		}
		return refusal == nil
	})
	return cmp.Or(err, refusal)
}

// canCount reports whether the keeper knows the claim and the time from which an erasure would wait.
func (k *Keeper) canCount(s Standing) bool {
	_, vouched := k.now()
	return vouched && s.Invitation != ""
}

func (b *bin) hasSeen(o Order) bool { return !b.runs() || b.copy().Seen().Covers(o.Seen...) }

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

// consider takes those of the first holder's orders that the copy has never had, as on an old disk.
// A running copy does so only while it is in step, since it may otherwise have yet to end the versions that are meant.
func (b *bin) consider(ctx context.Context, s Standing) error {
	b.mu.Lock()
	orders := b.offered
	if b.running != nil && b.contact == 0 || s.Invitation == "" {
		orders = nil
	}
	b.mu.Unlock()
	known := b.read()
	var idle []string
	for _, o := range orders {
		switch {
		case known.find(o.Token) >= 0 || slices.Contains(known.Settled, o.Token) || !known.Spans.Has(o.Folders):
			continue
		case s.Cancelled(o.Token):
			idle = append(idle, o.Token)
			continue
		case b.runs() && !known.Seen.Covers(o.Seen...):
			return nil
		}
		now, all, err := b.versions(ctx, b.copy())
		if err != nil {
			return err
		}
		sealed := slices.DeleteFunc(b.sealedFor(o), func(name string) bool { return path.Dir(name) >= o.Day })
		if e, found := resolve(Erasure{Order: o, Heard: known.Seen, Sealed: sealed}, now.Spans, all); !found && len(sealed) == 0 {
			idle = append(idle, o.Token)
		} else if err := b.accept(e, s); err != nil {
			return err
		}
	}
	err := b.change(func(now *book) bool { return now.settle(idle...) })
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(orders) > 0 && len(b.offered) > 0 && &orders[0] == &b.offered[0] {
		b.offered = nil
	}
	return err
}

// resolve finds an order's path among the names of the versions that it would take, and those that may be out of step.
func resolve(e Erasure, spans Spans, all iter.Seq[mirror.Version]) (_ Erasure, found bool) {
	tried := map[string]bool{}
	for v := range all {
		if v.End != mirror.Unseen && !e.takes(spans, v) {
			continue
		}
		for name := path.Clean("/" + v.Name); !tried[name]; name = path.Dir(name) {
			if tried[name] = true; e.IsFor(name[1:]) {
				e.Path = filelist.Escape(name[1:])
				return e, true
			}
		}
	}
	return e, false
}

// settleErasures carries out those that are due by both clocks, and forgets those that are cancelled or void.
func (b *bin) settleErasures(ctx context.Context, s Standing) {
	if s.Version == 0 {
		return
	}
	agreed, vouched := b.keeper.now()
	tries, failed := time.Since(b.failedAt) >= b.rest, false
	for _, e := range b.read().Erasures {
		due := tries && vouched && !agreed.Before(e.Due) && !time.Now().Before(e.Due) && len(s.inForce([]Erasure{e})) > 0
		ends := s.Cancelled(e.Token) || due && cmp.Or(b.checkBinned(e, true), b.carryOut(ctx, e)) == nil
		failed = failed || due && !ends
		_ = b.change(func(now *book) bool { // or else the next call does it
			switch at := now.find(e.Token); {
			case at < 0:
				return false
			case ends:
				return now.settle(e.Token)
			case s.voids(e): // a first holder that still has it may give it again
				now.Erasures = slices.Delete(now.Erasures, at, at+1)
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

// checkBinned fails if a version that has ended still lies at its name, where no erasure would find it. Unless it is strict, one may be on its way.
func (b *bin) checkBinned(e Erasure, strict bool) error {
	stranded, known := b.copy().Stranded()
	for name, failed := range stranded {
		if IsUnder(filelist.Escape(name), e.Path) && (failed || strict) {
			return fmt.Errorf("an earlier version of %s has yet to reach its bin, as when its disk is full", name)
		}
	}
	if strict && !known && b.runs() {
		return errors.New("it has yet to compare its copy with the site")
	}
	return nil
}

// eraseNow is for the copy's own member, who may also erase what other copies have left in the bin.
func (b *bin) eraseNow(ctx context.Context, e Erasure) error {
	e.Ended, e.Last = math.MaxInt64, false
	if err := cmp.Or(b.checkBinned(e, true), b.carryOut(ctx, e)); err != nil {
		return err
	}
	there := b.sealed(b.copy())
	return b.change(func(now *book) bool {
		var done []string
		for _, other := range now.Erasures {
			leaves := slices.ContainsFunc(other.Sealed, func(name string) bool { return there[name] != "" })
			if IsUnder(other.Path, e.Path) && !other.Last && !leaves && len(now.Spans.Folders()) <= 1 {
				done = append(done, other.Token)
			}
		}
		return now.settle(done...)
	})
}

// carryOut notes which times it touches before it erases anything. But a full disk must not stop it.
func (b *bin) carryOut(ctx context.Context, e Erasure) error {
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	c, last := b.copy(), e.Last && !b.runs()
	now, all, err := b.versions(ctx, c)
	if err != nil {
		return err
	}
	if e.Due.IsZero() {
		e.Sealed = append(e.Sealed, b.sealedFor(e.Order)...)
	} else if at := now.find(e.Token); at >= 0 { // more may have been sealed during the wait for the lock
		e.Sealed = now.Erasures[at].Sealed
	}
	touched := now.Erased
	for v := range all {
		if (last || v.End != mirror.Current) && e.takes(now.Spans, v) {
			touched = Stretch{min(cmp.Or(touched.From, v.From.Time), v.From.Time), max(touched.Until, cmp.Or(v.Until.Time, time.Now().UnixMilli()))}
		}
	}
	if len(e.Sealed) > 0 {
		touched = Stretch{1, max(touched.Until, time.Now().Add(-SealDays*day).UnixMilli())}
	}
	takes := func(v mirror.Version) bool { return e.takes(now.Spans, v) && (e.Given.IsZero() || !now.isOthers(v)) }
	_ = b.change(func(now *book) bool {
		now.Erased, b.lines = touched, slices.DeleteFunc(slices.Clone(b.lines), takes)
		return true
	})
	err = cmp.Or(c.Erase(takes), b.eraseSealed(c, e.Sealed))
	if last {
		err = cmp.Or(err, c.EraseCurrent(takes))
	}
	return err
}
