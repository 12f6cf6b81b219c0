package daemon

import (
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/core/claim"
)

const sealEvery = time.Hour

// keepBins seals what has had its days in the bins of copies, whether or not their sites are still published or within reach.
func (d *Daemon) keepBins() {
	var sealing singleflight.Group // nobody waits for a disk that hangs, and it holds one thread
	for idle, more := newSignal(), true; more; more = idle.pause(d.running, sealEvery) {
		state := siteRouter{d}.State()
		for _, b := range state.Blocks {
			if host := b.Address.Host(); state.Following(b.Address) == nil { // its folders may have been copies
				former := &history.Keeper{Site: host, Folders: b.FormerCopies, Owner: func() (claim.PublicKey, bool) { return b.Claim.Owner(), true }}
				sealing.DoChan(host, func() (any, error) { former.Seal(d.running); return nil, nil })
			}
		}
		for _, f := range state.Follows {
			sealing.DoChan(string(f.Folder), func() (any, error) {
				if s := d.siteAt(f.Link.Block.Host()); s != nil && s.History() != nil {
					s.History().Seal(d.running)
				}
				d.inboxes.spool(f.Folder).Expire()
				return nil, nil
			})
		}
	}
}
