package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// ErasureDays is how long an erasure waits. Whoever has seized the first holder can so not empty the bins before the member has rekeyed.
const ErasureDays = 7

const (
	clockFile = ownFolder + "/clock" // see disk.BelievedTime
	// expiredFile has the day before which the history has expired, whatever the clock says later.
	expiredFile = ownFolder + "/expired"
)

func expiredUntil(root *os.Root) time.Time {
	text, _ := root.ReadFile(expiredFile) // nothing has expired then
	day, _ := time.Parse(time.DateOnly, string(text))
	return day
}

// An Erasure is an order to erase the versions of a path that had ended when it was given.
type Erasure struct {
	Path  string    `json:"path"`  // percent-encoded, and without a final slash. It is empty for all
	Ended int64     `json:"ended"` // when it was given, on the first holder's clock
	Given time.Time `json:"given"` // on the follower's
	Due   time.Time `json:"due"`
	Claim uint64    `json:"claim"` // the version of the block's claim then
	// Beaten is the lowest rank with which another claim of that version wins. It is zero in an order of 0.5.0.
	Beaten int `json:"beaten,omitempty"`
	// Invitation is that of the Standing then.
	Invitation string `json:"invitation,omitempty"`
	// Last says that the last versions go too, unless the folder has been published again.
	Last bool `json:"last,omitempty"`
	// Token is random. Whoever cancels the order gives the mesh its notice, so that an old disk cannot revive it. An order of 0.5.0 has none.
	Token string `json:"token,omitempty"`
}

// A Standing is what the mesh tells a follower about its orders.
type Standing struct {
	// Version and Rank are those of the best claim on the block.
	Version uint64
	Rank    byte
	// Invitation names the one by which the follower has that claim's key. It is empty if it lacks the key.
	Invitation string
	// Behind is how much the follower's clock is behind other routers'.
	Behind time.Duration
	// Unvouched says that too few of them have told.
	Unvouched bool
	// Cancelled reports whether the mesh has the notice of a Token. It may be nil.
	Cancelled func(token string) bool
}

// stays reports whether a newer claim has come that has not kept the follower. A retirement keeps it, and no rekey does.
func (s Standing) stays(e Erasure) bool {
	newer := s.Version > e.Claim || s.Version == e.Claim && e.Beaten != 0 && int(s.Rank) >= e.Beaten
	return newer && (e.Invitation == "" || e.Invitation != s.Invitation)
}

// voids reports whether an order is stayed for good.
func (s Standing) voids(e Erasure) bool {
	return s.stays(e) && (e.Invitation == "" || s.Invitation != "")
}

func (s Standing) inForce(ordered []Erasure) []Erasure {
	return slices.DeleteFunc(slices.Clone(ordered), s.stays)
}

// TokensUnder returns those of the erasures that cancelling a path takes back.
func TokensUnder(waiting []Erasure, top string) (tokens []string) {
	for _, e := range waiting {
		if e.Token != "" && IsUnder(e.Path, filelist.Escape(top)) && len(tokens) < mostErasures {
			tokens = append(tokens, e.Token)
		}
	}
	return tokens
}

// IsUnder reports whether a name is a path's, or lies in that folder.
func IsUnder(name, top string) bool {
	rest, found := strings.CutPrefix(name, top)
	return found && (top == "" || rest == "" || rest[0] == '/')
}

// covers goes by the follower's own clock too, or an order with a time far ahead would erase files as soon as they had gone.
func (e Erasure) covers(v Version) bool {
	if e.Last && v.From.Time <= e.Ended { // it may have ended only when the folder was published again
		return v.End != Current && IsUnder(filelist.Escape(v.Name), e.Path)
	} else if !e.Given.IsZero() && v.binnedAt().After(e.Given.AddDate(0, 0, 1)) {
		return false
	}
	return v.End != Current && v.Until.Time <= e.Ended && IsUnder(filelist.Escape(v.Name), e.Path)
}

// A span is a stretch of Unix milliseconds on the first holder's clock.
type span struct {
	From  int64 `json:"from"`
	Until int64 `json:"until"`
}

func (s span) with(v Version) span {
	if s == (span{}) {
		return span{v.From.Time, v.Until.Time}
	}
	return span{min(s.From, v.From.Time), max(s.Until, v.Until.Time)}
}

func (s span) isNear(at int64) bool {
	return s != span{} && s.From-clockSlack <= at && at < s.Until+clockSlack
}

// Spared returns the other paths under which an erasure of a path would leave one of its texts. The recollection must be of the whole folder.
func (r Recollection) Spared(path string, last bool) []string {
	return slices.DeleteFunc(r.Keeping(r.ErasedWith(path, last)), func(name string) bool { return IsUnder(name, path) })
}

// ErasedWith returns the texts that an erasure of a path takes. With last, those are the last versions too.
func (r Recollection) ErasedWith(path string, last bool) map[filelist.Sum]bool {
	erased := map[filelist.Sum]bool{}
	for _, v := range r.Versions {
		if (last || v.End != Current) && IsUnder(v.Name, path) && v.Size > 0 && !v.Pending() {
			erased[v.Sum] = true
		}
	}
	return erased
}

// Keeping returns the paths under which any of some texts is kept, in the site or in the bin.
func (r Recollection) Keeping(texts map[filelist.Sum]bool) []string {
	names := map[string]bool{}
	for _, v := range r.Versions {
		if v.Kept && texts[v.Sum] {
			names[v.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// isDue reports whether what went to a bin on some day has had its time.
func isDue(day, now time.Time) bool {
	return day.Year() >= firstYear && now.Sub(day.UTC().Truncate(24*time.Hour)) > (BinDays+1)*24*time.Hour
}

// Expire erases from a copy's bins whatever has had its time, and leaves what fails for the next call.
func Expire(folder string) {
	if root, err := os.OpenRoot(folder); err == nil {
		defer root.Close()
		(&Copy{Folder: folder}).expire(root)
	}
}

func (c *Copy) believedTime() time.Time {
	return disk.BelievedTime(c.Folder, clockFile, func() (dates []time.Time) {
		for _, place := range c.allPlaces() {
			dates = append(dates, c.daysIn(place+BinFolder)...)
		}
		return slices.DeleteFunc(dates, func(day time.Time) bool { return day.Year() < firstYear })
	})
}

// heldPaths returns where the files of some losses lie.
func (c *Copy) heldPaths(losses []loss) map[string]bool {
	if len(losses) == 0 {
		return nil
	}
	held := map[string]bool{}
	for v := range c.allEnded() {
		if covered(losses, v) {
			held[v.Place] = true
		}
	}
	return held
}

// unconfirmed returns the losses that give way to nothing.
func (c *Copy) unconfirmed() []loss {
	c.history.mu.Lock()
	losses := slices.Clone(c.history.orders.Losses)
	c.history.mu.Unlock()
	if !c.record.loaded.Load() {
		losses = readOrders(c.Folder).Losses
	}
	return slices.DeleteFunc(losses, func(l loss) bool { return !l.Confirmed.IsZero() })
}

func (c *Copy) expire(root *os.Root) {
	c.history.writing.Lock()
	defer c.history.writing.Unlock()
	if !slices.ContainsFunc(c.allPlaces(), func(place string) bool { _, err := root.Stat(place + BinFolder); return err == nil }) && c.historyDays() == nil {
		return
	}
	now := c.believedTime()
	held := c.heldPaths(slices.DeleteFunc(readOrders(c.Folder).Losses, func(l loss) bool { return l.isOver(now) }))
	for _, place := range c.allPlaces() {
		for _, day := range c.daysIn(place + BinFolder) {
			if !isDue(day, now) {
				continue
			} else if len(held) == 0 {
				_ = root.RemoveAll(place + BinFolder + "/" + day.Format(time.DateOnly))
			}
			for b := range c.binnedIn(place, day.Format(time.DateOnly)) {
				if !held[b.path] {
					_ = eraseBinned(root, b.path)
				}
			}
		}
	}
	for _, day := range c.historyDays() {
		if isDue(day, now) {
			if end := day.AddDate(0, 0, 1); end.After(expiredUntil(root)) {
				_ = replace(root, expiredFile, bytes.NewBufferString(end.Format(time.DateOnly))) // the bin has just made room
			}
			_ = c.rewriteDay(root, day, func(v Version) bool { return held[v.Place] })
		}
	}
}

// eraseBinned removes a file from a bin, and the folders that this leaves empty.
func eraseBinned(root *os.Root, name string) error {
	err := root.Remove(name)
	for folder := path.Dir(name); err == nil && !strings.HasSuffix(folder, BinFolder) && root.Remove(folder) == nil; {
		folder = path.Dir(folder)
	}
	return err
}

// rewriteDay leaves the lines of a day that are picked. The caller holds the history's writing.
func (c *Copy) rewriteDay(root *os.Root, day time.Time, keep func(Version) bool) error {
	var kept bytes.Buffer
	var left bool
	for v := range c.endedOn(day) {
		if keep(v) {
			kept.WriteString(v.String() + "\n")
		} else {
			c.history.forget(v)
			left = true
		}
	}
	if kept.Len() == 0 {
		return root.Remove(dayFile(day))
	} else if left {
		return replace(root, dayFile(day), &kept)
	}
	return nil
}

func (h *history) forget(v Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bySum[v.Sum].Place == v.Place {
		delete(h.bySum, v.Sum)
	}
	if h.listed[v.Sum].Place == v.Place {
		delete(h.listed, v.Sum)
	}
	if recent := slices.DeleteFunc(h.byName[v.Name], func(other Version) bool { return other.Place == v.Place }); len(recent) > 0 {
		h.byName[v.Name] = recent
	} else {
		delete(h.byName, v.Name)
	}
}

// NoteClaim gives the standing of the mesh's claim on the block, or zero while the router is out of touch.
// No erasure is carried out while it is zero.
func (c *Copy) NoteClaim(now Standing) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	c.history.claim = now
}

// settleErasures carries out the erasures that are due, and forgets those that are void.
func (c *Copy) settleErasures(carryOut func(Erasure) error) {
	h := &c.history
	h.mu.Lock()
	claim, ordered := h.claim, h.orders.Erasures
	h.mu.Unlock()
	isDue := func(e Erasure) bool {
		return !time.Now().Add(min(claim.Behind, 0)).Before(e.Due) && (!claim.Unvouched || !c.believedTime().Before(e.Due))
	}
	for _, e := range ordered {
		cancelled := e.Token != "" && claim.Cancelled != nil && claim.Cancelled(e.Token)
		if cancelled || claim.Version != 0 && (claim.voids(e) || !claim.stays(e) && isDue(e) && carryOut(e) == nil) {
			_ = c.changeOrders(func(o *orders) bool { // or else the next call does it
				o.Erasures = slices.DeleteFunc(o.Erasures, func(other Erasure) bool { return other == e })
				return true
			})
		} else if e.Invitation == "" && claim.Invitation != "" { // as in an order of 0.5.0
			c.amend(e, func(e *Erasure) { e.Invitation = claim.Invitation })
		}
	}
}

func (c *Copy) amend(e Erasure, change func(*Erasure)) {
	_ = c.changeOrders(func(o *orders) bool { // or else the next change stores it
		at := slices.Index(o.Erasures, e)
		if at >= 0 {
			change(&o.Erasures[at])
		}
		return at >= 0
	})
}

// notePublished makes plain erasures of those that were ordered while the folder was not published. They take what it has come back without.
func (c *Copy) notePublished() {
	for _, e := range c.erasures() {
		if now := time.Now().UTC().Truncate(time.Second); e.Last && c.Status().Read {
			c.amend(e, func(e *Erasure) {
				e.Last, e.Given, e.Ended = false, slices.MaxFunc([]time.Time{now, e.Given}, time.Time.Compare), max(e.Ended, c.history.latest, now.UnixMilli()+clockSlack)
			})
		}
	}
}

func (c *Copy) carryOut(ctx context.Context, e Erasure) error {
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := c.adoptBin(ctx, root); err != nil {
		return err
	}
	var erased []Version
	for v := range c.allEnded() {
		if c.erases(e, v) {
			erased = append(erased, v)
		}
	}
	_ = c.changeOrders(func(o *orders) bool { // a full disk must not stop an erasure, and the next change stores it
		for _, v := range erased {
			o.Erased = o.Erased.with(v)
		}
		return len(erased) > 0
	})
	if err := c.eraseVersions(root, e); err != nil {
		return err
	}
	_ = c.recountLosses(erased) // likewise
	return nil
}

// erases lets only the copy's own member, whose erasure has no time, take what others have left.
func (c *Copy) erases(e Erasure, v Version) bool {
	return e.covers(v) && (e.Given.IsZero() || !c.isOthers(v))
}

func (c *Copy) eraseVersions(root *os.Root, e Erasure) (err error) {
	c.history.writing.Lock()
	defer c.history.writing.Unlock()
	c.history.mu.Lock()
	c.history.unwritten = slices.DeleteFunc(slices.Clone(c.history.unwritten), func(v Version) bool { return v.Place == "" && e.covers(v) })
	c.history.mu.Unlock()
	for _, day := range c.historyDays() {
		failed := c.rewriteDay(root, day, func(v Version) bool {
			if goes := c.erases(e, v); !goes || v.Place == "" {
				return !goes
			} else if failed := eraseBinned(root, v.Place); failed != nil && !errors.Is(failed, fs.ErrNotExist) {
				err = failed
				return true
			}
			return false
		})
		err = cmp.Or(err, failed)
	}
	return err
}
