package mirror

import (
	"slices"
	"time"
)

// A follower that has taken its site over still has the bin and the history of its copy, though nothing adds to them.

// HasFollowed reports whether the folder has such a history of the site.
func (c *Copy) HasFollowed() bool {
	return readOrders(c.Folder).Began != 0 && c.loadOnce() == nil && len(c.record.names()) > 0 && len(c.historyDays()) > 0
}

// ConfirmLosses starts the time of the deleted files in a folder's own bin.
func (c *Copy) ConfirmLosses() (waited bool, err error) {
	if !slices.ContainsFunc(c.unconfirmed(), loss.waits) {
		return false, nil
	} else if err := c.loadOnce(); err != nil {
		return true, err
	}
	c.believedTime()
	return true, c.changeOrders(func(o *orders) bool {
		for i := range o.Losses {
			if o.Losses[i].waits() {
				o.Losses[i].Confirmed = time.Now()
			}
		}
		return true
	})
}

// UpToLatest leaves of a recollection for some time, or for all, what such a history can know.
func (r Recollection) UpToLatest(at time.Time) Recollection {
	if at.After(r.Latest) {
		r.Began = time.Now()
	}
	r.Versions = slices.DeleteFunc(r.Versions, func(v Recalled) bool { return at.After(r.Latest) || at.IsZero() && v.End == Current })
	return r
}
