package mirror

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A folder may have been a mirror or another site's copy before. All have had the same bin, so only its time tells whose a version is.

// otherRecords returns when another copy last wrote its record here, which it does after each change, and a hash of those records.
func (c *Copy) otherRecords() (last time.Time, sum func() string) {
	entries, _ := os.ReadDir(filepath.Join(c.Folder, ownFolder)) // then it has no history either
	own := path.Base(c.own(recordFile))
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool {
		return !strings.HasPrefix(e.Name(), path.Base(recordFile)) || e.Name() == own || path.Ext(e.Name()) != ""
	})
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last, func() string {
		hash := sha256.New()
		for _, entry := range entries {
			text, _ := os.ReadFile(filepath.Join(c.Folder, ownFolder, entry.Name())) // then it counts as changed
			hash.Write(text)
		}
		return hex.EncodeToString(hash.Sum(nil))
	}
}

// binnedAt is zero for a version that is not kept.
func (v Version) binnedAt() time.Time {
	_, batch, _ := strings.Cut(v.Place, BinFolder+"/")
	binned, _ := time.Parse(batchLayout, batch[:min(len(batch), len(batchLayout))])
	return binned
}

// noteOthers has the history begin anew, if another copy has used the folder since the last call.
func (c *Copy) noteOthers(o *orders) bool {
	wrote, sum := c.otherRecords()
	if wrote.IsZero() || wrote.UnixMilli() == o.OthersWrote {
		return false
	}
	now, before := time.Now().UnixMilli(), o.OthersSum
	if o.OthersSum = sum(); o.OthersSum == before { // the folder has only been copied
		o.OthersWrote = wrote.UnixMilli()
		return true
	}
	if o.OthersWrote == 0 && len(c.record.names()) > 0 { // it has followed here under an earlier release
		o.Others = min(now-1, wrote.UnixMilli())
	} else {
		o.Others, o.Erasures, o.Lapses = now-1, nil, nil
	}
	o.OthersWrote = wrote.UnixMilli()
	o.Began = max(o.Began, o.Others)
	for i, l := range o.Losses {
		o.Losses[i].Others = o.wasOthersAt(parseMoment(l.Last))
	}
	return true
}

// isOthers reports whether a version that has ended is another copy's.
func (o *orders) isOthers(v Version) bool {
	if v.Place != "" {
		return o.Others != 0 && v.binnedAt().UnixMilli() <= o.Others
	}
	return o.wasOthersAt(v.Until)
}

// wasOthersAt takes a moment on a first holder's clock.
func (o *orders) wasOthersAt(m Moment) bool {
	return o.Others != 0 && m.Time <= o.Others+ClocksAgree.Milliseconds()
}

func (c *Copy) isOthers(v Version) bool {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	return c.history.orders.isOthers(v)
}
