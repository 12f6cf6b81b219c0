package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
)

const (
	// mostDoubts is how many names may be out of step while the rest still count as in step.
	mostDoubts = 1000
	// briefDoubt is how long a name may be out of step without a line of its own. The margin covers that.
	briefDoubt = 500 * time.Millisecond
	// clockSlack is by how much the agreed time may step back.
	clockSlack = 2 * time.Second
	// storeEvery bounds the evidence that a crash loses while nothing changes. An idle disk may sleep in between.
	storeEvery = time.Hour
	// expiredFile has the day before which releases up to 0.6.0 have erased a history.
	expiredFile = filelist.MirrorFolder + "/expired"
)

var errNewer = errors.New("a newer wick has written this history: upgrade wick")

// A Sighting says that a copy's goal is the edition which its first holder has now.
type Sighting struct {
	Folder FolderID
	Port   uint16
	// Contact is the same for as long as the follower has heard of each change at once. It is never zero.
	Contact uint64
	// Holds is for how much longer the first holder's last word does so. It is negative if that time has passed.
	Holds time.Duration
	// State is the same for two sightings only if no change can have been published between them.
	State   string
	Edition edition.Edition
	Part    edition.Folder
}

// A bin is the history of one copy.
type bin struct {
	keeper *Keeper
	folder string

	// Only the keeper's Run uses these. No erasure is tried for the rest after one has failed.
	failedAt time.Time
	rest     time.Duration
	// unreadAt is when its versions last could not be read, in Unix milliseconds. No list is made for a minute after that.
	unreadAt atomic.Int64

	using sync.Mutex  // is held while the book is read or stored, and comes before mu
	file  fs.FileInfo // the book's, as it was last read or stored

	mu       sync.Mutex   // guards the rest, and is never held while the disk is used
	running  *mirror.Copy // is nil unless the folder is published
	began    time.Time    // when it last began to run
	book     book
	loaded   bool
	unstored bool
	storedAt time.Time
	lines    []mirror.Version // that the ledger lacks
	contact  uint64           // of the last span, while that lasts
	notedAt  time.Time        // when that was last extended
	holds    time.Duration    // from then on
	offered  []Order          // that it has yet to consider
}

// copy returns the running one, or else one that is read afresh.
func (b *bin) copy() *mirror.Copy {
	b.mu.Lock()
	defer b.mu.Unlock()
	return cmp.Or(b.running, &mirror.Copy{Folder: b.folder, Site: b.keeper.Site})
}

func (b *bin) runs() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.running != nil
}

// inContact reports whether the copy is in step with its first holder just now.
func (b *bin) inContact() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.running != nil && b.contact != 0
}

// read returns the book as it is in memory.
func (b *bin) read() book {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.book
	now.Spans, now.Erasures, now.Doubts = slices.Clone(now.Spans), slices.Clone(now.Erasures), maps.Clone(now.Doubts)
	now.Sealed = maps.Clone(now.Sealed)
	return now
}

// load reads the book unless the disk has the one that is known. A damaged book costs evidence, and no version. The caller holds using.
func (b *bin) load(c *mirror.Copy) error {
	path := filepath.Join(b.folder, mirror.OrdersFile)
	info, _ := os.Stat(path) // reading tells what is wrong
	b.mu.Lock()
	known := b.loaded && (info == nil && b.file == nil || info != nil && b.file != nil && os.SameFile(info, b.file) && info.ModTime().Equal(b.file.ModTime()))
	b.loaded = known
	b.mu.Unlock()
	if known {
		return nil
	} else if !c.HasRecord() {
		return fs.ErrNotExist
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	day, _ := os.ReadFile(filepath.Join(b.folder, expiredFile)) // most copies have none
	expired, _ := time.Parse(time.DateOnly, string(day))
	found, err := parseBook(text, expired)
	if errors.Is(err, errNewer) {
		return err
	}
	b.mu.Lock()
	began := cmp.Or(b.began, time.Now())
	b.mu.Unlock()
	changed := b.keeper.Standing != nil && found.noteOthers(c, began) // in a member's own folder, another record is a mending's
	b.file = info
	b.mu.Lock()
	b.book, b.loaded, b.unstored, b.lines, b.contact = found, true, changed || found.Version != bookVersion, nil, 0
	runs := b.running != nil
	b.mu.Unlock()
	if runs { // no sighting has counted without the book, and the first holder's next word may be seconds away
		b.keeper.notify()
	}
	return nil
}

// change stores the book if do reports that it has changed it, or if the disk lacks an earlier change. do may be nil.
func (b *bin) change(do func(*book) bool) error {
	b.using.Lock()
	defer b.using.Unlock()
	c := b.copy()
	if err := b.load(c); err != nil {
		return err
	}
	b.mu.Lock()
	changed := do != nil && do(&b.book)
	due := changed || b.unstored || b.contact != 0 && time.Since(b.storedAt) > storeEvery
	if !due {
		b.mu.Unlock()
		return nil
	}
	b.mu.Unlock()
	days, unlisted := c.LedgerDays()
	clock, _ := b.keeper.now()
	b.mu.Lock()
	if unlisted == nil {
		b.lines, b.book.Days = append(b.lines, b.book.lostDays(days, clock)...), days
	}
	b.book.Version, b.unstored = bookVersion, false
	text, err := json.Marshal(b.book)
	lines := b.lines
	b.mu.Unlock()
	if changed {
		b.keeper.notify()
	}
	if err == nil {
		err = c.Store(lines, text)
	}
	b.file, _ = os.Stat(filepath.Join(b.folder, mirror.OrdersFile)) // without it, the book is read again
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unstored = b.unstored || err != nil; err == nil {
		b.lines, b.storedAt = slices.Clone(b.lines[len(lines):]), time.Now()
	}
	return err
}

// open has the book in memory. A disk that takes nothing can still be read.
func (b *bin) open() error {
	b.using.Lock()
	defer b.using.Unlock()
	return b.load(b.copy())
}

// clock dates the copy's changes. None falls into a span that has ended, however slow the machine's clock is.
func (b *bin) clock() time.Time {
	b.mu.Lock()
	loaded := b.loaded
	b.mu.Unlock()
	now, vouched := b.keeper.now()
	if !loaded && !vouched {
		_ = b.open() // a new copy has no spans
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := len(b.book.Spans); !vouched && n > 0 && now.UnixMilli() <= b.book.Spans[n-1].Until {
		return time.UnixMilli(b.book.Spans[n-1].Until + 1)
	}
	return now
}

// note extends the last span, or begins another. A nil Sighting ends it.
func (b *bin) note(c *mirror.Copy, s *Sighting) {
	clock, vouched := b.keeper.now()
	names, known := c.OutOfStep(mostDoubts)
	ahead := vouched && known && c.Latest().After(clock.Add(clockSlack))
	if ahead {
		c.Redate(clock)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if s == nil || !vouched || !known || ahead || !b.loaded || b.running != c {
		b.endContact()
		return
	}
	now := clock.Add(min(s.Holds, 0)).UnixMilli()
	if n := len(b.book.Spans); n > 0 && b.book.Spans[n-1].Until > clock.Add(clockSlack).UnixMilli() { // one of two agreed times was wrong
		b.book.Spans = b.book.Spans.until(now)
		b.book.State, b.contact = "", 0
	}
	if n := len(b.book.Spans); b.contact != s.Contact || b.book.Spans[n-1].Folder != s.Folder {
		b.resume(s, now)
	}
	last := &b.book.Spans[len(b.book.Spans)-1]
	last.Until, b.unstored = max(last.Until, now), b.unstored || b.book.State != s.State
	b.book.State, b.book.Seen = s.State, s.Edition.Vector()
	b.notedAt, b.holds = time.Now(), max(s.Holds, 0)
	b.noteDoubts(names, clock.UnixMilli())
}

// endContact ends the last span now, or when the first holder's last word ceased to hold. The caller holds mu.
func (b *bin) endContact() {
	if b.contact != 0 {
		b.book.Spans[len(b.book.Spans)-1].Until += min(time.Since(b.notedAt), b.holds).Milliseconds()
		b.contact, b.unstored = 0, true
	}
}

// resume goes on with the last span if nothing can have changed since its end. Otherwise it names what has, and begins another.
func (b *bin) resume(s *Sighting, now int64) {
	b.contact, b.unstored = s.Contact, true
	if n := len(b.book.Spans); n > 0 {
		last := &b.book.Spans[n-1]
		if b.book.Unnamed {
			last.Folder, last.Port = s.Folder, s.Port
		} else if last.Folder == s.Folder && b.book.State == s.State {
			return
		}
		now = max(now, last.Until)
		for p := range s.Edition.ChangedSince(b.book.Seen) {
			if p.Folder == s.Part && len(b.book.Seen) > 0 {
				b.addUnseen(p.Name, Stretch{last.Until, now})
			}
		}
	}
	b.book.Spans, b.book.Unnamed = append(b.book.Spans, Span{Stretch: Stretch{now, now}, Folder: s.Folder, Port: s.Port}), false
}

// noteDoubts is told all the names that are out of step now.
func (b *bin) noteDoubts(names []string, now int64) {
	doubts := make(map[string]int64, len(names))
	for _, name := range names {
		doubts[filelist.Escape(name)] = cmp.Or(b.book.Doubts[filelist.Escape(name)], now)
	}
	for escaped, since := range b.book.Doubts {
		if name, _ := url.PathUnescape(escaped); doubts[escaped] == 0 && now-since > briefDoubt.Milliseconds() {
			b.addUnseen(name, Stretch{since, now})
		}
	}
	b.book.Doubts, b.unstored = doubts, b.unstored || !maps.Equal(doubts, b.book.Doubts)
}

func (b *bin) addUnseen(name string, s Stretch) {
	if v := unseen(name, s); edition.ValidName(name) && !v.IsFolder() {
		b.lines = append(b.lines, v)
	}
}

func unseen(name string, s Stretch) mirror.Version {
	return mirror.Version{Entry: filelist.Entry{Name: name}, From: mirror.Moment{Time: s.From}, Until: mirror.Moment{Time: s.Until}, End: mirror.Unseen}
}

// versions goes through all that the copy has had of this site, with the book that answers for those.
func (b *bin) versions(ctx context.Context, c *mirror.Copy) (book, iter.Seq[mirror.Version], error) {
	if err := b.open(); err != nil {
		return book{}, nil, err
	}
	now := b.read()
	b.mu.Lock()
	lines := slices.Clone(b.lines) // after the book, and before the ledger, so that none is missed on its way
	b.mu.Unlock()
	clock, _ := b.keeper.now()
	for escaped, since := range now.Doubts {
		name, _ := url.PathUnescape(escaped)
		if v := unseen(name, Stretch{since, max(since, clock.UnixMilli())}); edition.ValidName(name) && !v.IsFolder() {
			lines = append(lines, v)
		}
	}
	days, _ := c.LedgerDays() // those that cannot be listed count as lost
	lines = append(lines, now.lostDays(days, clock)...)
	all, err := c.Versions(ctx)
	if errors.Is(err, mirror.ErrUnread) { // so any file may have had other versions
		lines, err = append(lines, unseen(mirror.AnyFile, Stretch{1, clock.UnixMilli()})), nil
	}
	return now, func(yield func(mirror.Version) bool) {
		for _, v := range lines {
			if !yield(v) {
				return
			}
		}
		for v := range all {
			if !now.isOthers(v) && !yield(v) {
				return
			}
		}
	}, err
}

// awaitEvidence gives the first holder's next word time to come, if the last span ends before a time.
func (b *bin) awaitEvidence(ctx context.Context, at int64, deadline time.Time) {
	for at != 0 && b.runs() && time.Now().Before(deadline) && ctx.Err() == nil {
		if spans := b.read().Spans; len(spans) > 0 && spans[len(spans)-1].Until >= at {
			return
		}
		time.Sleep(briefDoubt / 5)
	}
}
