package mirror

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// The ledger has a line for each version that has left its name, in a file for each day. With the record it tells
// what the copy had at any moment. Whether the site had the same is for package history to say.

// recentVersions is how many of a name's versions in the bin are found by their hashes.
const recentVersions = 8

// An End says what became of a version.
type End string

// The ends of a version.
const (
	Current  End = "current" // it has not ended
	Replaced End = "replaced"
	Deleted  End = "deleted"
	SetBack  End = "set-back" // it was replaced by a content that the path had had before
	// Unseen is no version, but says that the copy may not have had the site's at that name for that time.
	Unseen End = "unseen"
)

// AnyFile is the name of an Unseen line that stands for all names.
const AnyFile = "(any file)"

// A Version is what a path had from one moment until another.
type Version struct {
	filelist.Entry
	From, Until Moment
	End         End
	// Place is where the copy has put it, from its top, or "" if it has not kept it.
	Place string
}

// String returns the version's line.
func (v Version) String() string {
	batch := "-"
	if v.Place != "" {
		batch = filelist.Escape(v.Place[:len(v.Place)-len(v.Name)])
	}
	return fmt.Sprintf("%s %s %s 0 %s %s", v.From, v.Until, v.End, batch, v.Entry)
}

// ParseVersion reads a line.
func ParseVersion(line string) (v Version, err error) {
	fields := strings.SplitN(line, " ", 6)
	if len(fields) < 6 {
		return v, errors.New("a version lacks some fields")
	}
	v.From, v.Until, v.End = parseMoment(fields[0]), parseMoment(fields[1]), End(strings.Clone(fields[2]))
	v.Entry, err = filelist.ParseEntry(fields[5])
	if err != nil || fields[4] == "-" {
		return v, err
	}
	batch, err := url.PathUnescape(fields[4])
	v.Place = batch + v.Name
	if err != nil || !isBatch(batch) {
		return v, fmt.Errorf("%.100q is no folder of a bin", fields[4])
	}
	return v, nil
}

// ledger is what a Copy remembers of the versions that have ended.
type ledger struct {
	writing sync.Mutex // is held while its files change

	mu        sync.Mutex // guards the rest, and is never held while the disk is used
	byName    map[string][]Version
	bySum     map[filelist.Sum]Version
	unwritten []Version
	latest    int64 // no time in the ledger or the record is later
}

// remember is called with mu held.
func (h *ledger) remember(v Version) {
	if v.Place == "" {
		return
	} else if h.byName == nil {
		h.byName, h.bySum = map[string][]Version{}, map[filelist.Sum]Version{}
	}
	recent := h.byName[v.Name]
	recent = append(recent, v)
	if len(recent) > recentVersions {
		if h.bySum[recent[0].Sum].Place == recent[0].Place {
			delete(h.bySum, recent[0].Sum)
		}
		recent = slices.Delete(recent, 0, 1)
	}
	h.byName[v.Name], h.bySum[v.Sum] = recent, v
}

// find returns a version with a hash that was put in the bin. It may have left it since.
func (h *ledger) find(sum filelist.Sum) Version {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.bySum[sum]
}

// last returns the version of a name that was last put in the bin.
func (h *ledger) last(name string) (v Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if recent := h.byName[name]; len(recent) > 0 {
		v = recent[len(recent)-1]
	}
	return v
}

func (h *ledger) add(v Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.remember(v)
	h.unwritten = append(h.unwritten, v)
}

// ended notes that a version which the copy had is no longer at its name.
func (p *pass) ended(was copied, v Version) {
	v.Entry, v.From, v.Until = was.Entry, was.since, p.dated(v.Until)
	if was.Name != "" {
		p.history.add(v)
		if p.lasting {
			p.record.hold()
		}
		_ = p.writeHistory() // at once, in case of a crash. If it fails, syncHistory tries again
	}
}

// redate carries out Redate.
func (p *pass) redate() (err error) {
	p.lock()
	limit := p.redating
	p.redating = 0
	p.mu.Unlock()
	if limit == 0 {
		return nil
	}
	for had := range p.record.from("") {
		if had.since.Time > limit {
			had.since.Time = limit
			p.record.set(had.Name, had)
			err = cmp.Or(err, p.record.add(had.line()))
		}
	}
	err = cmp.Or(err, p.writeHistory(), p.record.sync(), p.rewriteLedger(p.root, func(v *Version) bool {
		v.From.Time, v.Until.Time = min(v.From.Time, limit), min(v.Until.Time, limit)
		return true
	}))
	if err == nil {
		p.history.mu.Lock()
		defer p.history.mu.Unlock()
		p.history.latest = limit
	}
	return err
}

// rewriteLedger leaves the written lines that keep picks, as it has changed them.
func (c *Copy) rewriteLedger(root *os.Root, keep func(*Version) bool) (err error) {
	c.history.writing.Lock()
	defer c.history.writing.Unlock()
	for _, day := range c.historyDays() {
		var kept bytes.Buffer
		var changed bool
		_, unread := c.readDay(day, func(v Version) bool {
			if now := v; keep(&now) {
				kept.WriteString(now.String() + "\n")
				changed = changed || now != v
			} else {
				c.history.forget(v)
				changed = true
			}
			return true
		})
		switch {
		case unread != nil:
			err = cmp.Or(err, unread)
		case changed && kept.Len() == 0: // the empty file shows that the day is not lost, and takes no room
			err = cmp.Or(err, shrinkDay(root, dayFile(day), func() error { return (&pass{root: root}).truncate(dayFile(day), 0) }))
		case changed:
			err = cmp.Or(err, shrinkDay(root, dayFile(day), func() error { return replace(root, dayFile(day), &kept) }))
		}
	}
	return err
}

func (h *ledger) forget(v Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bySum[v.Sum].Place == v.Place {
		delete(h.bySum, v.Sum)
	}
	if recent := slices.DeleteFunc(h.byName[v.Name], func(other Version) bool { return other.Place == v.Place }); len(recent) > 0 {
		h.byName[v.Name] = recent
	} else {
		delete(h.byName, v.Name)
	}
}

// endOnce is ended for a version that has left its name unwatched. Its line may have outlasted a crash that the record's did not.
func (p *pass) endOnce(was copied, v Version) {
	if last := p.history.last(was.Name); last.Entry != was.Entry || last.From != was.since {
		p.ended(was, v)
	}
}

func dayFile(day time.Time) string { return historyFolder + "/" + day.UTC().Format(time.DateOnly) }

// writeHistory adds the lines that wait to the day's file.
func (p *pass) writeHistory() error {
	h := &p.history
	h.writing.Lock()
	defer h.writing.Unlock()
	h.mu.Lock()
	ended := h.unwritten
	h.mu.Unlock()
	if len(ended) == 0 {
		return nil
	}
	var lines strings.Builder
	for _, v := range ended {
		lines.WriteString(v.String() + "\n")
	}
	name := dayFile(time.Now())
	if err := addToDay(p.root, name, lines.String()); err != nil {
		return err
	}
	p.unsynced[name] = true
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unwritten = slices.Clone(h.unwritten[len(ended):])
	return nil
}

// syncHistory makes the new lines durable.
func (p *pass) syncHistory() error {
	err := p.writeHistory()
	for name := range p.unsynced {
		failed := p.syncOwn(name)
		if failed == nil {
			delete(p.unsynced, name)
		}
		err, p.touched[path.Dir(name)] = cmp.Or(err, failed), true
	}
	return err
}

func (p *pass) syncOwn(name string) error {
	if path.Dir(name) != historyFolder {
		return syncFile(p.root, name)
	}
	p.history.writing.Lock()
	defer p.history.writing.Unlock()
	return syncDay(p.root, name)
}

// historyDays returns the days that have a file, in order.
func (c *Copy) historyDays() []time.Time { return c.daysIn(historyFolder) }

func (c *Copy) daysIn(folder string) (days []time.Time) {
	files, _ := os.ReadDir(filepath.Join(c.Folder, folder)) // a copy may have none
	for _, file := range files {
		if day, err := time.Parse(time.DateOnly, file.Name()); err == nil {
			days = append(days, day)
		}
	}
	return days
}

// endedOn goes through the lines of some days. It passes over what cannot be read.
func (c *Copy) endedOn(days ...time.Time) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		for _, day := range days {
			if more, _ := c.readDay(day, yield); !more {
				return
			}
		}
	}
}

// allEnded also has the lines that wait for the disk. It may give one of those twice.
func (c *Copy) allEnded() iter.Seq[Version] {
	return func(yield func(Version) bool) {
		c.history.mu.Lock()
		unwritten := c.history.unwritten
		c.history.mu.Unlock()
		for _, v := range unwritten {
			if !yield(v) {
				return
			}
		}
		c.endedOn(c.historyDays()...)(yield)
	}
}

// readDay passes over damaged lines, which a crash may leave. It reports whether yield wants more.
func (c *Copy) readDay(day time.Time, yield func(Version) bool) (more bool, _ error) {
	file, err := os.Open(filepath.Join(c.Folder, dayFile(day)))
	if err != nil {
		return true, err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if v, damaged := ParseVersion(strings.TrimSuffix(line, "\n")); damaged == nil && !yield(v) {
			return false, nil
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return true, err
}

// ErrUnread says that versions may be left out, since a file of the ledger cannot be read.
var ErrUnread = errors.New("a part of its history cannot be read")

// checkLedger fails with ErrUnread unless all of the ledger can be read.
func (c *Copy) checkLedger() error {
	_, err := c.LedgerDays()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, day := range c.historyDays() {
		_, unread := c.readDay(day, func(Version) bool { return true })
		err = cmp.Or(err, unread)
	}
	if failure, ok := errors.AsType[*fs.PathError](err); ok { // another router is not to learn where the copy lies
		return fmt.Errorf("%w: %s: %w", ErrUnread, filepath.Base(failure.Path), failure.Err)
	}
	return err
}

// readHistory goes with reading a record.
func (c *Copy) readHistory(found *record) {
	read := &ledger{}
	for had := range found.from("") {
		read.latest = max(read.latest, had.since.Time)
	}
	for v := range c.endedOn(c.historyDays()...) {
		read.remember(v)
		read.latest = max(read.latest, v.Until.Time)
	}
	h := &c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	h.byName, h.bySum, h.latest = read.byName, read.bySum, read.latest
}

// dated gives a moment without a time that of the copy's Clock. No such time is before an earlier one.
func (c *Copy) dated(m Moment) Moment {
	if m.Time != 0 {
		return m
	} else if c.Clock == nil {
		return Moment{m.Stamp, time.Now().UnixMilli()}
	}
	now := c.Clock().UnixMilli()
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	c.history.latest = max(c.history.latest, now)
	return Moment{m.Stamp, c.history.latest}
}

// adoptBin gives a line to each file in the bin that has none, as after a crash, or from a release before 0.5. It has to read them.
func (c *Copy) adoptBin(ctx context.Context, root *os.Root) error {
	h := &c.history
	h.writing.Lock()
	defer h.writing.Unlock()
	c.lock()
	follows := c.goal != nil // a pass may then be about to write a line for what it has put there
	opened := c.opened
	c.mu.Unlock()
	known, unplaced := map[string]bool{}, map[filelist.Entry]Version{}
	for v := range c.allEnded() {
		known[v.Place] = true
		if v.Place == "" && v.End != Unseen {
			unplaced[v.Entry] = v
		}
	}
	byDay := map[string][]Version{}
	for _, place := range c.allPlaces() {
		for b := range c.binned(place) {
			if ctx.Err() != nil {
				return ctx.Err()
			} else if known[b.path] || follows && time.Since(b.at) < time.Hour && !b.at.Before(opened.Truncate(time.Millisecond)) {
				continue
			}
			v, err := describe(root, b)
			if ended, dated := unplaced[v.Entry]; dated { // a crash came between its move and its line
				v.From, v.Until, v.End = ended.From, ended.Until, ended.End
			} else if had := c.record.get(v.Name); had.Entry == v.Entry && had.since.Time != 0 && time.Since(b.at) < time.Hour {
				continue // and a pass is yet to end it
			}
			if err == nil {
				byDay[dayFile(b.at)] = append(byDay[dayFile(b.at)], v)
			}
		}
	}
	for name, versions := range byDay {
		var lines strings.Builder
		h.mu.Lock()
		for _, v := range versions {
			h.remember(v)
			lines.WriteString(v.String() + "\n")
		}
		h.mu.Unlock()
		if err := cmp.Or(root.MkdirAll(historyFolder, 0o777), addToDay(root, name, lines.String()), syncDay(root, name)); err != nil {
			return err
		}
	}
	return nil
}

// describe dates a file from when it was written until when it went to the bin.
func describe(root *os.Root, b binnedFile) (v Version, err error) {
	if !disk.IsFile(b.info) || !edition.ValidName(b.name) {
		return v, fs.ErrInvalid
	}
	v = Version{From: Moment{Time: min(b.info.ModTime().UnixMilli(), b.at.UnixMilli()-1)}, Until: Moment{Time: b.at.UnixMilli()}, End: Replaced, Place: b.path}
	v.Entry, err = hashOf(root, b.path, b.info.Size())
	v.Name = b.name
	return v, err
}

// Inheritance returns what a follower's edition can be made of: the versions in its bin, oldest first, and if a release before 0.5 has left them, its kept list with its edition.
func (c *Copy) Inheritance(ctx context.Context) (token string, list, binned []filelist.Entry, _ error) {
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return "", nil, nil, err
	}
	defer root.Close()
	if kept := c.kept(); kept != nil {
		token, list = kept.edition, kept.entries
	}
	err = c.adoptBin(ctx, root)
	for v := range c.endedOn(c.historyDays()...) {
		if v.Place != "" {
			binned = append(binned, v.Entry)
		}
	}
	return token, list, binned, err
}
