package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
)

// A copy binds an order once to a list of its versions, whether a command has brought it, or a repetition, or its own member.
// The erasure removes just those. The Receipt has that list, and whatever else the copy's disks keep of what the path has lost.

// A Receipt is what one copy answers to an order.
type Receipt struct {
	Takes Set    `json:"takes,omitempty"`
	Stays []Stay `json:"stays,omitempty"`
}

// A Stay counts the files that stay for one reason, and names the first if it may.
type Stay struct {
	Why    Reason   `json:"why"`
	Count  int      `json:"count"`
	Name   string   `json:"name,omitempty"`   // percent-encoded
	Folder FolderID `json:"folder,omitempty"` // of a Former version
}

// A Reason says why an erasure leaves something.
type Reason string

// The reasons.
const (
	Former     Reason = "former"     // it is of a folder that the order is not for
	Undated    Reason = "undated"    // the site may still have had it when the order was given
	Stranded   Reason = "stranded"   // it goes once it has left its name, which has failed so far
	Unlabelled Reason = "unlabelled" // release 0.7.0 has sealed it, so its path is unknown
	Away       Reason = "away"       // the disk at the name is not there
	Foreign    Reason = "foreign"    // a mirror or another site's copy has put it in the bin
	Stray      Reason = "stray"      // it lies at a name, and the copy has no record of it
	Nameless   Reason = "nameless"   // it was on its way when the copy ceased to follow, so its path is unknown
	SetAside   Reason = "set-aside"  // it lies in mirror.ChangedFolder
)

func (r *Receipt) stay(why Reason, name string, folder FolderID) {
	at := slices.IndexFunc(r.Stays, func(s Stay) bool { return s.Why == why && s.Folder == folder })
	if at < 0 {
		at, r.Stays = len(r.Stays), append(r.Stays, Stay{Why: why, Name: filelist.Escape(name), Folder: folder})
	}
	r.Stays[at].Count++
}

// idOf names a version in its copy: at its name, in the bin and when sealed. It leaves out the hash, of which a label must show nothing.
func idOf(v mirror.Version) uint64 {
	if v.From.Stamp.Count > 0 { // a time may yet be corrected
		v.From.Time = 0
	}
	return shortHash(fmt.Sprint(v.From, v.Size, " ", v.Name))
}

// sealedID names a sealed version that has no label.
func sealedID(name string) uint64 { return shortHash("sealed " + name) }

func shortHash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

// Takes reports whether a list of versions has one.
func (s Set) Takes(v Recalled) bool {
	return s.Has(idOf(v.Version)) || v.Sealed != "" && s.Has(sealedID(v.Sealed))
}

// An inventory is all that a copy keeps. There is none while any of that cannot be read.
type inventory struct {
	book
	copy   *mirror.Copy
	runs   bool
	plain  iter.Seq[mirror.Version]
	sealed []label
	away   []string
}

func (b *bin) inventory(ctx context.Context) (inv inventory, err error) {
	if err := b.open(); err != nil {
		return inv, err
	}
	inv = inventory{book: b.read(), copy: b.copy(), runs: b.runs()}
	inv.Seen, inv.away = inv.Seen.With(inv.copy.Seen()...), inv.copy.Away()
	if inv.plain, err = inv.copy.Versions(ctx); err == nil {
		inv.sealed, err = b.labels(inv.copy)
	}
	if err != nil {
		b.unreadAt.Store(time.Now().UnixMilli())
	}
	inv.away = slices.Compact(slices.Sorted(slices.Values(append(inv.away, inv.copy.Away()...)))) // a disk may have come or gone meanwhile
	return inv, err
}

func (b *bin) wasJustUnread() bool {
	return time.Since(time.UnixMilli(b.unreadAt.Load())).Abs() < time.Minute
}

// A binding applies one erasure's order to an inventory.
type binding struct {
	inventory
	Receipt
	e    Erasure
	own  bool     // the copy's own member has given it, and means all that has ended
	path string   // as names are
	ids  []uint64 // of the versions that go
}

// isEarlier reports whether a change came before the order. A first holder may have lost its stamp, so its time counts too.
// However slow a clock is, it dates no later change before the end of a span that had begun by then.
func (b *binding) isEarlier(m mirror.Moment) bool {
	if m.Stamp.Count == 0 {
		return m.Time <= b.e.At
	}
	at := b.Spans.index(b.e.At)
	givenUp := len(b.Seen) > 0 && !b.Seen.Covers(m.Stamp)
	return b.e.Seen.Covers(m.Stamp) || m.Time < b.e.At-blurredMargin && (givenUp || at >= 0 && m.Time <= b.Spans[at].Until)
}

// wasLost reports whether the path had lost a version when the order was given. It may be unable to tell.
// A version is judged by its beginning, since a copy that was slow or off ends it only by some later change.
func (b *binding) wasLost(v mirror.Version, sealed bool) (lost, sure bool) {
	switch {
	case b.e.Earlier != nil:
		return b.e.tookEarlier(v, sealed), true
	case b.own || v.End == mirror.Unseen:
		return v.End != mirror.Current, true
	case !b.isEarlier(v.From):
		return false, v.From.Stamp.Count > 0 || v.End == mirror.Current || b.e.had(v.Entry)
	case b.e.Last:
		return true, true
	case v.End == mirror.Current: // only a copy that has ceased to follow its folder can have a lost version as its last
		outlived := !b.runs && len(b.Spans) > 0 && b.e.Marks.Has(b.e.folderMark(b.Spans[len(b.Spans)-1].Folder))
		return outlived && !b.e.had(v.Entry), true
	case b.isEarlier(v.Until):
		return true, true
	}
	return !sealed && !b.e.had(v.Entry), !sealed && b.e.speaksOf(v.Name)
}

// judge takes a version under the path. It returns whether that goes.
func (b *binding) judge(v mirror.Version, id uint64, sealed bool) (goes bool) {
	name, failed := v.Name, false
	if sealed {
		name = ""
	} else if v.End == mirror.Current && b.runs && !b.e.Last {
		if by, failing, stranded := b.copy.Stranded(v.Entry); stranded && (!b.e.speaksOf(v.Name) || !b.e.had(v.Entry)) {
			v.End, v.Until, failed = mirror.Replaced, mirror.Moment{Stamp: by, Time: math.MaxInt64}, failing || b.own
		}
	}
	lost, sure := b.wasLost(v, sealed)
	hasText := v.End != mirror.Unseen && v.Size > 0
	switch {
	case !b.e.hasAll(b.Spans) && !b.Spans.Gives(b.e.Folders, v):
		if lost && hasText {
			b.stay(Former, name, b.Spans.folderOf(v))
		}
		return false
	case lost && failed:
		b.stay(Stranded, name, "")
	case !sure && hasText:
		b.stay(Undated, name, "")
	}
	if lost {
		b.ids = append(b.ids, id)
	}
	return lost
}

// bind is called with the keeper's erasing held. Named are the sealed versions that a command has found under the path with the site's key.
func (b *bin) bind(ctx context.Context, inv inventory, e Erasure, named []string, own bool) (Receipt, error) {
	name, err := url.PathUnescape(e.Path)
	if err != nil {
		return Receipt{}, err
	}
	bound := &binding{inventory: inv, e: e, own: own, path: name}
	texts := map[filelist.Sum]mirror.Version{}
	for v := range inv.plain {
		switch {
		case !e.covers(v):
		case inv.isOthers(v) && !own:
			if v.Size > 0 && inv.copy.HasFile(v) {
				bound.stay(Foreign, "", "")
			}
		case bound.judge(v, idOf(v), false) && v.Size > 0 && inv.copy.HasFile(v):
			texts[v.Sum] = v
		}
	}
	bound.judgeSealed(named)
	bound.lookAround(b.keeper.Site, b.inContact())
	for _, folder := range b.keeper.Folders() { // of which only the top has that record
		bound.noteLeft(b.keeper.Site, folder)
	}
	bound.Takes = setOf(bound.ids)
	return bound.Receipt, cmp.Or(bound.handOver(ctx, texts), b.fillHollows(inv, bound.Takes))
}

func (b *binding) judgeSealed(named []string) {
	slices.Sort(named)
	all := b.e.Path == "" && b.e.hasAll(b.Spans) && b.e.Earlier == nil
	for _, l := range b.sealed {
		_, isNamed := slices.BinarySearch(named, l.name)
		switch {
		case l.known && IsUnder(l.Name, b.e.Blind):
			b.judge(l.Version, l.id, true)
		case l.known:
		case isNamed || all && (b.own || path.Dir(l.name) < b.e.Day):
			b.ids = append(b.ids, l.id)
		default:
			b.stay(Unlabelled, "", "")
		}
	}
}

// lookAround finds what lies outside the ledger. Another router is told no name that may be the copy's own member's.
func (b *binding) lookAround(site string, inContact bool) {
	for _, place := range b.e.awayOf(site, b.away) {
		b.stay(Away, place, "")
	}
	follows := inContact || b.runs && !b.own // a retired copy still runs, but gets no order from a first holder
	if !follows && !b.e.Last {               // or else they are tidied, or go with the last versions
		for _, at := range b.copy.Nameless() {
			b.stay(Nameless, at, "")
		}
	}
	if b.e.Path == unknownPath {
		return
	}
	shown := func(name string) string {
		if b.own {
			return name
		}
		return ""
	}
	for _, name := range b.copy.Strays(b.path) {
		b.stay(Stray, shown(name), "")
	}
	for at, name := range b.copy.SetAside() {
		if IsUnder(name, b.path) {
			b.stay(SetAside, shown(at), "")
		}
	}
}

// handOver keeps the texts of the versions that stay. One that was renamed has no file of its own, and would lose its text with the other name's.
// Each such version gets one, since any of them may be on another erasure's list, and that may yet be cancelled.
func (b *binding) handOver(ctx context.Context, texts map[filelist.Sum]mirror.Version) (err error) {
	heirs := map[uint64]mirror.Version{}
	for v := range b.plain {
		if _, goes := texts[v.Sum]; !goes || v.End == mirror.Unseen || b.Takes.Has(idOf(v)) || b.isOthers(v) {
			continue
		} else if !b.copy.HasFile(v) && v.End != mirror.Current {
			heirs[idOf(v)] = v
		} else if !slices.ContainsFunc(b.Erasures, func(other Erasure) bool { return other.Takes.Has(idOf(v)) }) {
			delete(texts, v.Sum)
		}
	}
	for _, heir := range heirs {
		if from, lacking := texts[heir.Sum]; lacking {
			if failed := b.copy.Share(ctx, from, heir); failed != nil {
				err = fmt.Errorf("it cannot keep the text of %s apart from that of %s: %w", heir.Name, from.Name, cmp.Or(errors.Unwrap(failed), failed))
			}
		}
	}
	return err
}

// awayOf picks the places that may have versions under the path.
func (e Erasure) awayOf(site string, away []string) []string {
	return slices.DeleteFunc(slices.Clone(away), func(place string) bool {
		place = blind(site, strings.TrimSuffix(place, "/"))
		return !IsUnder(place, e.Blind) && !IsUnder(e.Blind, place)
	})
}

// resolve returns the percent-encoded path of an order, if any of some names is that or lies under it.
func (o Order) resolve(names iter.Seq[string]) (_ string, found bool) {
	tried := map[string]bool{}
	for name := range names {
		for name = path.Clean("/" + name); !tried[name]; name = path.Dir(name) {
			if tried[name] = true; o.IsFor(name[1:]) {
				return filelist.Escape(name[1:]), true
			}
		}
	}
	return "", o.IsFor("")
}

// names goes through those of all versions that are not sealed.
func (inv inventory) names(yield func(string) bool) {
	for v := range inv.plain {
		if !yield(v.Name) {
			return
		}
	}
}

// checkReady fails while an order could miss a version that the copy has yet to end, or to get.
func (b *bin) checkReady(e Erasure, own bool) error {
	if !b.runs() {
		return nil
	}
	c, spans := b.copy(), b.read().Spans
	arriving, known := c.Arriving(e.Seen)
	// A copy that has not met its first holder since the folder has moved would take all its versions for the former folder's.
	// And nothing else shows that it has heard of the changes before an order without stamps.
	knowsFolder := len(spans) > 0 && slices.Contains(e.Folders, spans[len(spans)-1].Folder)
	if len(spans) == 0 { // every order concerns a new copy, which takes only a command's word that it is meant
		knowsFolder = e.Path != unknownPath && !e.Last
	}
	hasHeard := own || e.Earlier != nil || knowsFolder && len(e.Seen) > 0 || b.inContact() || c.Cramped()
	if !known || !hasHeard {
		return errors.New("it has yet to hear of the site's latest changes")
	}
	if _, found := e.resolve(slices.Values(arriving)); found && len(arriving) > 0 {
		return errors.New("it is still copying files of that path")
	}
	return nil
}
