package mirror

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/disk"
)

// A loss is what an accident may have done: a file is deleted, or set back.
// Its time in a follower's bin begins only once the first holder's member has confirmed it.

const ordersFile = historyFolder + "/orders.json"

// orders say which versions a bin keeps for longer or shorter than usual.
type orders struct {
	Version int `json:"version"`
	// Began is when the copy began to keep versions, in Unix milliseconds.
	Began int64 `json:"began"`
	// Others is the time up to which the versions are another copy's, likewise.
	Others      int64    `json:"others,omitempty"`
	OthersWrote int64    `json:"others_wrote,omitempty"` // see otherRecords
	OthersSum   string   `json:"others_sum,omitempty"`
	Covered     coverage `json:"covered,omitzero"`
	// Erased spans the times at which the versions stood that have been erased on order.
	Erased   span      `json:"erased,omitzero"`
	Lapses   []span    `json:"lapses,omitempty"`  // see NoteLapse
	Watched  int64     `json:"watched,omitempty"` // see NoteWatched
	Losses   []loss    `json:"losses,omitempty"`
	Erasures []Erasure `json:"erasures,omitempty"`
}

// A loss covers the versions that were deleted or set back between two times on the first holder's clock.
type loss struct {
	From      int64     `json:"from"`
	Last      string    `json:"last"` // a Moment
	Confirmed time.Time `json:"confirmed,omitzero"`
	Files     int       `json:"files"`
	Others    bool      `json:"others,omitempty"` // it is another site's, so this one's member cannot confirm it
}

func (l loss) covers(v Version) bool {
	return v.isLost() && l.From <= v.Until.Time && v.Until.Time <= parseMoment(l.Last).Time
}

func (l loss) waits() bool { return l.Confirmed.IsZero() && !l.Others }

func (l loss) isOver(now time.Time) bool { return !l.Confirmed.IsZero() && isDue(l.Confirmed, now) }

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
	if p.noteOthers(o) {
		return true
	} else if o.Began != 0 {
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

// takeUnheld returns the lost versions that no loss covered when the history was read, as after a crash.
func (h *history) takeUnheld() (versions []Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	versions, h.unheld = h.unheld, nil
	return versions
}

func covered(losses []loss, v Version) bool {
	return slices.ContainsFunc(losses, func(l loss) bool { return l.covers(v) })
}

// holdLosses stores that the lost ones of some versions wait for the member.
func (p *pass) holdLosses(ended []Version) error {
	if !p.lasting {
		return nil
	}
	return p.changeOrders(func(o *orders) (changed bool) {
		for _, v := range ended {
			if v.isLost() && !o.isOthers(v) {
				o.hold(v)
				changed = true
			}
		}
		return changed
	})
}

// hold adds a version to the last loss, or begins another if that has been confirmed.
func (o *orders) hold(v Version) {
	if n := len(o.Losses); n == 0 || !o.Losses[n-1].waits() {
		o.Losses = append(o.Losses, loss{From: v.Until.Time, Last: v.Until.String()})
	}
	l := &o.Losses[len(o.Losses)-1]
	last := parseMoment(l.Last)
	if v.Until.Stamp.Run != last.Stamp.Run || v.Until.Stamp.Count > last.Stamp.Count {
		last.Stamp = v.Until.Stamp
	}
	last.Time = max(last.Time, v.Until.Time)
	l.From, l.Last, l.Files = min(l.From, v.Until.Time), last.String(), l.Files+1
}

// recountLosses follows an erasure. A loss of which nothing is left no longer waits.
func (c *Copy) recountLosses(erased []Version) error {
	gone := map[string]Version{} // a version may have two lines
	for _, v := range erased {
		gone[v.Place] = v
	}
	left := slices.DeleteFunc(slices.Collect(c.allEnded()), func(v Version) bool { return !v.isLost() })
	return c.changeOrders(func(o *orders) (changed bool) {
		for i, l := range o.Losses {
			for _, v := range gone {
				if l.covers(v) {
					o.Losses[i].Files, changed = o.Losses[i].Files-1, true
				}
			}
		}
		o.Losses = slices.DeleteFunc(o.Losses, func(l loss) bool { return changed && l.Files <= 0 && !slices.ContainsFunc(left, l.covers) })
		return changed
	})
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

// settleLosses starts the time of each loss that the first holder's member has confirmed.
func (c *Copy) settleLosses() {
	c.lock()
	goal, follows := c.goal.(followed)
	c.mu.Unlock()
	if !follows {
		return
	}
	justConfirmed := func(l loss) bool {
		return l.waits() && goal.edition.LossAccepted(goal.folder, parseMoment(l.Last).Stamp)
	}
	c.history.mu.Lock()
	due := slices.ContainsFunc(c.history.orders.Losses, func(l loss) bool { return l.isOver(time.Now()) || justConfirmed(l) })
	c.history.mu.Unlock()
	var now time.Time
	if due { // an idle disk may sleep otherwise
		now = c.believedTime()
	}
	_ = c.changeOrders(func(o *orders) (changed bool) { // or else the next call does it
		for i, l := range o.Losses {
			last := parseMoment(l.Last)
			if latest := goal.edition.Latest(); last.Stamp.Count == 0 && len(latest) > 0 { // as for files that the edition has never had
				o.Losses[i].Last, changed = Moment{latest[0], last.Time}.String(), true
			} else if justConfirmed(l) {
				o.Losses[i].Confirmed, changed = time.Now(), true
			}
		}
		before := len(o.Losses)
		o.Losses = slices.DeleteFunc(o.Losses, func(l loss) bool { return l.isOver(now) })
		return changed || len(o.Losses) < before
	})
}

// A Report is what a follower tells its first holder of its bin.
type Report struct {
	// Lost files wait for the member to confirm. The latest went at LostAt.
	Lost   int       `json:"lost,omitempty"`
	LostAt time.Time `json:"lost_at,omitzero"`
	// Cramped says that the copy lacks files which would fit if the member confirmed.
	Cramped bool `json:"cramped,omitempty"`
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
		if l.waits() {
			r.Lost, r.LostAt = r.Lost+max(l.Files, 1), time.UnixMilli(parseMoment(l.Last).Time).UTC()
		}
	}
	if h.pinch.unbinned > 0 {
		r.Lost, r.LostAt = r.Lost+h.pinch.unbinned, cmp.Or(r.LostAt, time.UnixMilli(h.latest).UTC())
	}
	waiting := h.claim.inForce(h.orders.Erasures)
	r.Cramped, r.Erasures = h.pinch.cramped, len(waiting)
	if r.Erasures > 0 {
		r.ErasesAt = waiting[0].Due
	}
	return r
}

// A pinch is what a pass could not do for lack of room.
type pinch struct {
	cramped  bool // see Report
	unbinned int  // deleted files that had to stay at their names
}

func (c *Copy) notePinch(now pinch) {
	c.history.mu.Lock()
	changed := c.history.pinch != now
	c.history.pinch = now
	c.history.mu.Unlock()
	if changed {
		c.notify()
	}
}

// forgone returns where those versions lie that the member has done without, by confirming the folder since they ended.
func (c *Copy) forgone() map[string]bool {
	c.lock()
	goal, follows := c.goal.(followed)
	c.mu.Unlock()
	if !follows {
		return nil
	}
	paths := map[string]bool{}
	for v := range c.allEnded() {
		if v.Place != "" && v.Until.Stamp.Count > 0 && goal.edition.LossAccepted(goal.folder, v.Until.Stamp) {
			paths[v.Place] = true
		}
	}
	return paths
}
