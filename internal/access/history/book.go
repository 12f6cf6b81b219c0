// Package history tells what a site had at an earlier time, from the copies that its followers keep.
//
// A copy's record and ledger (package mirror) say what the copy had at any moment. This package adds the evidence that the site had
// the same, seals old versions to the site's key, and erases versions on order. A [Keeper] does that for all of a site's copies on
// one router, and commands ask it by [Recall] and [Amend]. See journal/history-by-evidence.md.
package history

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
)

// A FolderID names a published folder, whatever ports it has. It looks random to all but the router that publishes it.
type FolderID string

// IDOf returns that of the folder at a path, for a first holder with a secret.
func IDOf(secret [32]byte, path string) FolderID {
	id := claim.Derive(secret, "wick folder id 1", []byte(path))
	return FolderID(hex.EncodeToString(id[:4]))
}

// A Stretch of time has Unix milliseconds at both its ends.
type Stretch struct {
	From  int64 `json:"from"`
	Until int64 `json:"until"`
}

// A Span is a time in which a copy was in step with a folder, but for the names that the ledger calls Unseen.
type Span struct {
	Stretch
	Folder FolderID `json:"folder"`
	Port   uint16   `json:"port,omitempty"`
	// Blurred says that the times are a first holder's of release 0.6.0 or earlier, and may be off by blurredMargin.
	Blurred bool `json:"blurred,omitempty"`
}

// Spans are those of one copy, in order.
type Spans []Span

// index returns that of the last span which had begun by a time, or -1.
func (s Spans) index(at int64) int {
	i, _ := slices.BinarySearchFunc(s, at+1, func(span Span, at int64) int { return cmp.Compare(span.From, at) })
	return i - 1
}

// until ends all spans by a time to which the clock has gone back. Two times that are each within the margin may differ by twice that.
// A span that ends even later may have misdated any of its changes, and goes.
func (s Spans) until(now int64) Spans {
	s = slices.DeleteFunc(s, func(span Span) bool { return span.From > now || span.Until > now+2*margin })
	for i := range s {
		s[i].Until = min(s[i].Until, now)
	}
	return s
}

// Folders returns those that the copy has had.
func (s Spans) Folders() (ids []FolderID) {
	for _, span := range s {
		if !slices.Contains(ids, span.Folder) {
			ids = append(ids, span.Folder)
		}
	}
	return ids
}

// Has reports whether the copy has had any of some folders. One that has never been in step may have had any.
func (s Spans) Has(ids []FolderID) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(span Span) bool { return slices.Contains(ids, span.Folder) })
}

// HasOnly reports whether the copy has had no folder but some.
func (s Spans) HasOnly(ids []FolderID) bool {
	return !slices.ContainsFunc(s, func(span Span) bool { return !slices.Contains(ids, span.Folder) })
}

// Gives reports whether a version is of any of some folders: if it stood in one of their spans, or else next to one.
func (s Spans) Gives(ids []FolderID, v mirror.Version) bool { return s.around(v).Has(ids) }

func (s Spans) folderOf(v mirror.Version) (id FolderID) {
	if around := s.around(v); len(around) > 0 {
		id = around[0].Folder
	}
	return id
}

func (s Spans) around(v mirror.Version) Spans {
	first, last := max(s.index(v.From.Time), 0), len(s)-1
	if v.End != mirror.Current {
		last = max(s.index(v.Until.Time-1), first)
	}
	switch {
	case len(s) == 0:
		return nil
	case s[first].Until >= v.From.Time:
	case first < last: // it came after that span
		first++
	default:
		last = min(first+1, len(s)-1)
	}
	return s[first : last+1]
}

const bookVersion = 4

// A book is what a copy stores as its mirror.OrdersFile.
type book struct {
	Version int   `json:"version"`
	Spans   Spans `json:"spans,omitempty"`
	// State and Seen are those of the Sighting with which the last span ends.
	State string         `json:"state,omitempty"`
	Seen  edition.Vector `json:"seen,omitempty"`
	// Doubts has the percent-encoded names that were out of step then, and since when each was.
	Doubts map[string]int64 `json:"doubts,omitempty"`
	// Unnamed says that the last span is from an earlier release, and is of the folder that the copy follows next.
	Unnamed bool `json:"unnamed,omitempty"`
	// Sealed counts the sealed versions of each day, so that a restore notices any that the copy's member has deleted.
	Sealed map[string]int `json:"sealed,omitempty"`
	// Days are those that have had a file in the ledger, so that a restore notices any that is gone or cut short.
	Days []string `json:"days,omitempty"`
	// Erased covers the times at which the versions stood that have been erased on order.
	Erased   Stretch   `json:"erased,omitzero"`
	Erasures []Erasure `json:"erasures,omitempty"`
	// Settled are the tokens of the latest orders that are not to be taken again.
	Settled []string `json:"settled,omitempty"`

	// Others is the time up to which the bin was a mirror's or another site's, on the machine's own clock.
	Others int64 `json:"others,omitempty"`
	// OthersWrote and OthersSum are what mirror.Copy.OtherRecords last gave.
	OthersWrote int64  `json:"others_wrote,omitempty"`
	OthersSum   string `json:"others_sum,omitempty"`
}

// lostDays returns a line for the time of which the ledger has lost versions, if it now has only some of its Days.
func (b *book) lostDays(there []string, now time.Time) []mirror.Version {
	for _, name := range slices.Backward(b.Days) {
		if _, found := slices.BinarySearch(there, name); !found {
			date, _, _ := strings.Cut(name, " ")
			lost, _ := time.Parse(time.DateOnly, date) // the machine's clock has named it, which may be off by hours
			return []mirror.Version{unseen(mirror.AnyFile, Stretch{1, min(lost.Add(2*day).UnixMilli(), now.UnixMilli())})}
		}
	}
	return nil
}

// isOthers reports whether a line of the ledger is another copy's.
func (b *book) isOthers(v mirror.Version) bool {
	if v.End == mirror.Current || b.Others == 0 {
		return false
	} else if v.Place != "" {
		return v.BinnedAt().UnixMilli() <= b.Others
	}
	return v.Until.Time <= b.Others
}

// noteOthers begins the history anew if another copy has used the folder since the last call, and before this one began.
// It reports whether the book has changed.
func (b *book) noteOthers(c *mirror.Copy, began time.Time) bool {
	wrote, sum := c.OtherRecords()
	if wrote.IsZero() || wrote.UnixMilli() == b.OthersWrote {
		return false
	} else if now := sum(); b.Unnamed && b.OthersWrote == 0 { // release 0.5.0 has followed here, and did not look
		b.Others, b.OthersSum = wrote.UnixMilli(), now
	} else if now != b.OthersSum { // or else the folder has only been copied
		*b = book{Others: began.UnixMilli() - 1, OthersSum: now}
	}
	b.OthersWrote = wrote.UnixMilli()
	return true
}

// An earlierBook has what versions 1 and 2 stored besides.
type earlierBook struct {
	Began   int64 `json:"began"`
	Covered struct {
		Seen   []mirror.Moment `json:"seen"`
		Latest int64           `json:"latest"`
		Lacked int64           `json:"lacked"`
	} `json:"covered"`
	Lapses  []Stretch `json:"lapses"`
	Watched int64     `json:"watched"`
}

// parseBook reads one of any version. An earlier release has erased all that had ended before expired.
func parseBook(text []byte, expired time.Time) (b book, _ error) {
	if err := json.Unmarshal(text, &b); err != nil {
		return book{}, err
	}
	switch {
	case b.Version > bookVersion:
		return book{}, errNewer
	case !slices.IsSortedFunc(b.Spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) }):
		return book{}, fmt.Errorf("its %d spans are out of order", len(b.Spans))
	case b.Version == bookVersion:
		return b, nil
	}
	if err := b.readEarlierRules(text); err != nil {
		return book{}, err
	} else if b.Version == 3 {
		return b, nil
	}
	var old earlierBook
	if err := json.Unmarshal(text, &old); err != nil {
		return book{}, err
	}
	b.Spans, b.Unnamed = old.spans(expired.UnixMilli()), true
	for _, last := range old.Covered.Seen {
		b.Seen = b.Seen.With(last.Stamp)
	}
	return b, nil
}

// spans returns the times for which an earlier release has answered. Version 1 noted no lapses, so it gives only its beginning.
func (old *earlierBook) spans(expired int64) (spans Spans) {
	if old.Began == 0 {
		return nil
	}
	id := IDOf([32]byte{}, fmt.Sprint(old.Began))
	from, until := max(old.Began, expired), max(old.Watched, old.Covered.Latest)
	until = min(until, cmp.Or(old.Covered.Lacked, until))
	add := func(until int64) {
		spans = append(spans, Span{Stretch: Stretch{from, max(from, until)}, Folder: id, Blurred: true})
	}
	slices.SortFunc(old.Lapses, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
	for _, lapse := range old.Lapses {
		if from < min(lapse.From, until) {
			add(min(lapse.From, until))
		}
		from = max(from, lapse.Until)
	}
	add(until)
	return spans
}
