package daemon

import (
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
)

const expireEvery = time.Hour

// keepBins erases what has had its time in the bins of copies, whether or not their sites are still published or within reach.
func (d *Daemon) keepBins() {
	var expiring singleflight.Group // nobody waits for a disk that hangs, and it holds one thread
	for idle, more := newSignal(), true; more; more = idle.pause(d.running, expireEvery) {
		state := siteRouter{d}.State()
		for _, b := range state.Blocks {
			for _, s := range b.Services {
				if s.Folder != "" && state.Following(b.Address) == nil { // it may have been a copy, or have been restored into
					expiring.DoChan(s.Folder, func() (any, error) { mirror.Expire(s.Folder); return nil, nil })
				}
			}
		}
		for _, f := range state.Follows {
			expiring.DoChan(string(f.Folder), func() (any, error) {
				expireBins(&f)
				d.engine.Lock()
				site := d.sites[f.Link.Block]
				d.engine.Unlock()
				if site != nil {
					site.SettleRemains()
				}
				d.inboxes.spool(f.Folder).Expire()
				return nil, nil
			})
		}
	}
}

func expireBins(f *home.Following) {
	for _, place := range f.Places() {
		mirror.Expire(place)
	}
}
