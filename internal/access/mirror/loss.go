package mirror

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/disk"
)

// A large loss is what an accident may have done: two files deleted within a minute, over half of a place's within an hour,
// or one set back, each with that hour's deletions.
// Their time in a follower's bin begins only once the first holder's member has confirmed it.

const (
	ordersFile = historyFolder + "/orders.json"
	atOnceSpan = int64(time.Minute / time.Millisecond)
	lossSpan   = int64(time.Hour / time.Millisecond)
)

// orders say which versions a bin keeps for longer or shorter than usual.
type orders struct {
	Version int `json:"version"`
	// Began is when the copy began to keep versions, in Unix milliseconds.
	Began   int64    `json:"began"`
	Covered coverage `json:"covered,omitzero"`
	// Erased spans the times at which the versions stood that have been erased on order.
	Erased   span      `json:"erased,omitzero"`
	Losses   []loss    `json:"losses,omitempty"`
	Erasures []Erasure `json:"erasures,omitempty"`
}

// A loss covers the versions that were deleted or set back between two times on the first holder's clock.
type loss struct {
	From      int64     `json:"from"`
	Last      string    `json:"last"` // a Moment
	Confirmed time.Time `json:"confirmed,omitzero"`
	Files     int       `json:"files"`
}

func (l loss) covers(v Version) bool {
	return v.isLost() && l.From <= v.Until.Time && v.Until.Time <= parseMoment(l.Last).Time
}

func (l loss) isOver() bool { return !l.Confirmed.IsZero() && isDue(l.Confirmed) }

func (v Version) isLost() bool { return v.Place != "" && (v.End == Deleted || v.End == SetBack) }

// readOrders takes a file that cannot be read for one that holds everything, since it may have done so.
func readOrders(folder string) (o orders) {
	text, err := os.ReadFile(filepath.Join(folder, ordersFile))
	if !disk.Absent(err) && (err != nil || json.Unmarshal(text, &o) != nil) {
		return orders{Losses: []loss{{Last: Moment{}.orNow().String()}}}
	}
	return o
}

// saveOrders is called with the history's writing held.
func (c *Copy) saveOrders(root *os.Root) error {
	h := &c.history
	h.mu.Lock()
	h.orders.Version = 2
	text, err := json.Marshal(h.orders)
	h.mu.Unlock()
	if err == nil {
		err = replace(root, ordersFile, bytes.NewBuffer(text))
	}
	c.notify()
	return cmp.Or(err, disk.SyncDir(filepath.Join(c.Folder, historyFolder)))
}

// changeOrders stores the orders if change reports that it has changed them, or if the disk lacks an earlier change.
// A change holds even if that fails, since a confirmation may be what makes room.
func (c *Copy) changeOrders(change func(*orders) bool) error {
	h := &c.history
	h.writing.Lock()
	defer h.writing.Unlock()
	h.mu.Lock()
	h.orders.Losses, h.orders.Erasures = slices.Clone(h.orders.Losses), slices.Clone(h.orders.Erasures)
	h.unsaved = change(&h.orders) || h.unsaved
	h.mu.Unlock()
	if !h.unsaved {
		return nil
	}
	root, err := os.OpenRoot(c.Folder)
	if err == nil {
		defer root.Close()
		err = c.saveOrders(root)
	}
	h.unsaved = err != nil
	return err
}

// noteBeginning dates a new history. That of a copy from a release before 0.5 begins with its oldest file, if it has a bin.
// One without may be from before there were bins.
func (p *pass) noteBeginning(o *orders) bool {
	if o.Began != 0 {
		return false
	}
	o.Began = time.Now().UnixMilli()
	if _, err := p.root.Stat(BinFolder); err != nil {
		return true
	}
	for had := range p.record.from("") {
		o.Began = min(o.Began, cmp.Or(had.since.Time, o.Began))
	}
	return true
}

func (c *Copy) sitePlaces() []string {
	if c.Places == nil {
		return nil
	}
	return c.Places()
}

// placeAmong returns the one of the first holder's places that has a name.
func placeAmong(places []string, name string) (place string) {
	for _, other := range places {
		if strings.HasPrefix(name, other) && len(other) > len(place) {
			place = other
		}
	}
	return place
}

// census counts the copy's files in each of those.
func (p *pass) census(places []string) map[string]int {
	counts := map[string]int{}
	for had := range p.record.from("") {
		if !had.IsFolder() {
			counts[placeAmong(places, had.Name)]++
		}
	}
	return counts
}

// unheld takes the watched versions that no loss covers. After a crash they may never have been judged.
func (h *history) unheld() (versions []Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lately = slices.DeleteFunc(h.lately, func(v Version) bool {
		held := slices.ContainsFunc(h.orders.Losses, func(l loss) bool { return l.covers(v) })
		if !held {
			versions = append(versions, v)
		}
		return !held
	})
	return versions
}

// watch keeps a lost version for as long as a later one may make it part of a large loss. The caller holds mu.
func (h *history) watch(v Version) {
	if !v.isLost() {
		return
	}
	for len(h.lately) > 0 && h.lately[0].Until.Time < v.Until.Time-2*lossSpan {
		h.lately = h.lately[1:]
	}
	h.lately = append(h.lately, v)
}

// unwatched returns those of some versions that are lost, and have not been judged yet.
func (h *history) unwatched(versions []Version) []Version {
	versions = slices.DeleteFunc(slices.Clone(versions), func(v Version) bool { return !v.isLost() })
	if len(versions) == 0 {
		return nil
	}
	watched := map[Version]bool{}
	key := func(v Version) Version { return Version{Entry: v.Entry, Until: v.Until} }
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, v := range h.lately {
		watched[key(v)] = true
	}
	return slices.DeleteFunc(versions, func(v Version) bool { return watched[key(v)] })
}

// judge holds any large loss that some versions show.
func (p *pass) judge(versions []Version) error {
	if !p.lasting {
		return nil
	}
	found := p.judgeLosses(versions)
	return p.changeOrders(func(*orders) bool { return found })
}

// judgeLosses takes versions that have just ended or are about to, and reports whether they have made or enlarged a large loss.
func (c *Copy) judgeLosses(ended []Version) (changed bool) {
	ended = c.history.unwatched(ended)
	if len(ended) == 0 {
		return false
	}
	byTime := func(a, b Version) int { return cmp.Compare(a.Until.Time, b.Until.Time) }
	h := &c.history
	h.mu.Lock()
	lost := slices.Concat(h.lately, ended)
	slices.SortStableFunc(lost, byTime)
	h.lately = nil
	for _, v := range lost {
		h.watch(v)
	}
	h.mu.Unlock()
	earliest, places := slices.MinFunc(ended, byTime).Until.Time, c.sitePlaces()
	for start := 0; start < len(lost); start++ {
		from := lost[start].Until.Time
		if from < earliest-lossSpan || start > 0 && from == lost[start-1].Until.Time {
			continue
		}
		hour, _ := slices.BinarySearchFunc(lost, Version{Until: Moment{Time: from + lossSpan + 1}}, byTime)
		if isLarge(lost[start:hour], places) {
			last := lost[hour-1].Until
			first, _ := slices.BinarySearchFunc(lost, Version{Until: Moment{Time: last.Time - lossSpan}}, byTime)
			h.hold(lost[first:hour], len(slices.DeleteFunc(slices.Clone(ended), func(v Version) bool { return v.Until.Time < from || v.Until.Time > last.Time })))
			changed, start = true, hour-1
		}
	}
	return changed
}

// isLarge judges the losses of the hour that begins with the first. Files that came within it do not count.
func isLarge(hour []Version, places []string) bool {
	deleted, among := map[string]int{}, map[string]int{}
	for i, v := range hour {
		place := placeAmong(places, v.Name)
		if v.From.Time <= hour[0].Until.Time {
			among[place] = cmp.Or(among[place], v.among)
			deleted[place]++
		}
		if v.End == SetBack || i > 0 && wentTogether(hour[i-1], v) || 2*deleted[place] > among[place] {
			return true
		}
	}
	return false
}

func wentTogether(first, next Version) bool {
	return next.From.Time < first.Until.Time && next.Until.Time-first.Until.Time <= atOnceSpan
}

// endsBlank reports whether a file ends in zeros, as does one whose size was set by a copy that then broke off.
func endsBlank(root *os.Root, name string, size int64) bool {
	var tail, blank [512]byte
	file, err := disk.OpenIn(root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.ReadAt(tail[:], size-int64(len(tail)))
	return err == nil && tail == blank
}

// hold makes a loss of an hour's versions, or adds those of them that are new to the last one.
func (h *history) hold(hour []Version, added int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	found := loss{From: hour[0].Until.Time, Last: hour[len(hour)-1].Until.String(), Files: len(hour)}
	if n := len(h.orders.Losses); n > 0 {
		switch last := h.orders.Losses[n-1]; {
		case parseMoment(last.Last).Time < found.From:
		case last.Confirmed.IsZero():
			found.From = min(found.From, last.From)
			found.Files = max(found.Files, last.Files+added)
			h.orders.Losses = h.orders.Losses[: n-1 : n-1]
		default: // what has been confirmed stays so
			found.From = min(parseMoment(last.Last).Time+1, hour[len(hour)-added].Until.Time)
			found.Files = added
		}
	}
	h.orders.Losses = append(h.orders.Losses, found)
}

// settleLosses starts the time of each loss that the first holder's member has confirmed.
func (c *Copy) settleLosses() {
	c.lock()
	goal, follows := c.goal.(followed)
	c.mu.Unlock()
	if !follows {
		return
	}
	_ = c.changeOrders(func(o *orders) (changed bool) { // or else the next call does it
		for i, l := range o.Losses {
			last := parseMoment(l.Last)
			if latest := goal.edition.Latest(); last.Stamp.Count == 0 && len(latest) > 0 { // as for files that the edition has never had
				o.Losses[i].Last, changed = Moment{latest[0], last.Time}.String(), true
			} else if l.Confirmed.IsZero() && goal.edition.LossAccepted(goal.folder, last.Stamp) {
				o.Losses[i].Confirmed, changed = time.Now(), true
			}
		}
		before := len(o.Losses)
		o.Losses = slices.DeleteFunc(o.Losses, loss.isOver)
		return changed || len(o.Losses) < before
	})
}

// A Report is what a follower tells its first holder of its bin.
type Report struct {
	// Lost files of large losses wait for the member to confirm. The latest went at LostAt.
	Lost   int       `json:"lost,omitempty"`
	LostAt time.Time `json:"lost_at,omitzero"`
	// Erasures are yet to take effect. The first does so at ErasesAt.
	Erasures int       `json:"erasures,omitempty"`
	ErasesAt time.Time `json:"erases_at,omitzero"`
}

// Report never waits for the disk.
func (c *Copy) Report() (r Report) {
	h := &c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.orders.Losses {
		if l.Confirmed.IsZero() {
			r.Lost, r.LostAt = r.Lost+max(l.Files, 1), time.UnixMilli(parseMoment(l.Last).Time).UTC()
		}
	}
	r.Erasures = len(h.orders.Erasures)
	if r.Erasures > 0 {
		r.ErasesAt = h.orders.Erasures[0].Due
	}
	return r
}
