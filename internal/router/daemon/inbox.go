package daemon

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/holders"
)

// inboxStores has one store for each path, which outlasts changes to the services that write there. It needs no lock.
type inboxStores struct {
	disk            inbox.Disk
	memory          string // see inbox.NewFolder
	folders, spools sync.Map
}

func (s *inboxStores) folder(path home.Path) *inbox.Folder {
	found, _ := s.folders.LoadOrStore(path, inbox.NewFolder(s.disk, string(path), s.memory))
	return found.(*inbox.Folder)
}

func (s *inboxStores) spool(path home.Path) *inbox.Spool {
	found, _ := s.spools.LoadOrStore(path, inbox.NewSpool(s.disk, string(path)))
	return found.(*inbox.Spool)
}

// A receiver is the part of a service that takes deliveries.
type receiver struct {
	inbox.Handler
	followed *holders.Site // if the router only follows the inbox
	offer    home.Link     // which is another each time that inbox is opened
}

// servicesOf returns what a block publishes here. A follower takes deliveries unless its member has used that port. It runs under the lock.
func (d *Daemon) servicesOf(b *home.Block) []home.Service {
	if f := d.state.Following(b.Address); f != nil && !f.Pending {
		if offered, ok := f.Inbox(); ok && !slices.ContainsFunc(b.Services, offered.SamePort) {
			return append(slices.Clip(b.Services), offered)
		}
	}
	return b.Services
}

// inboxService is serviceFor for an inbox.
func (d *Daemon) inboxService(b *home.Block, wanted home.Service, old *service) *service {
	r := &receiver{Handler: inbox.Handler{Terms: inbox.Terms{InboxLimits: wanted.Inbox.InboxLimits, Network: d.mesh().Network, Block: b.Address}}}
	if f := d.state.Following(b.Address); !slices.Contains(b.Services, wanted) {
		r.Store, r.Terms.SealingKey, r.followed = d.inboxes.spool(f.Folder), f.Offer.Inbox.Key, d.sites[b.Address].Site
		if r.offer = f.Offer.Inbox.Ending; old == nil || old.receiver == nil || old.receiver.offer != r.offer {
			d.inboxes.spool(f.Folder).Reopen()
		}
	} else {
		r.Store, r.Terms.InboxKeys = d.inboxes.folder(wanted.Inbox.Folder), b.InboxKeys
	}
	if old != nil && old.receiver != nil && *old.receiver == *r {
		return old
	}
	s := &service{Service: wanted, receiver: r}
	s.published, s.withdraw = context.WithCancel(d.running)
	if r.followed == nil {
		s.succeeded = make(chan struct{})
		s.collectors.Add(1)
		d.workers.Go(func() {
			defer s.collectors.Done()
			d.succeed(s, old)
			close(s.succeeded)
			d.keepCollecting(s, b.Address)
		})
	} else {
		d.workers.Go(func() {
			for sleep(s.published, collectEvery) {
				if r.followed.IsRefusing() { // the others must learn that it has room again
					s.leavesDeliveries()
				}
			}
		})
	}
	return s
}

var errNoSealingKey = errors.New("the inbox has no key on this router")

func (r *receiver) check() error {
	if err := r.present(); err != nil {
		return err
	}
	return r.Trouble()
}

func (r *receiver) present() error {
	if r.Terms.SealingKey == (home.SealingKey{}) {
		return errNoSealingKey
	} else if r.followed != nil && r.followed.Loaded() {
		return r.followed.CheckFolder()
	}
	return nil
}

func (s *service) leavesDeliveries() bool {
	checking, cancel := context.WithTimeout(s.published, checkWait)
	defer cancel()
	return s.receiver.followed.LeavesDeliveries(outcome(checking, s.beginCheck()) != nil)
}

// serveInbox sends a visitor on if this follower cannot store files, and another may.
func (s *service) serveInbox(v visit, current func() *service) error {
	r := s.receiver
	if r.followed != nil && s.leavesDeliveries() {
		v.SendOn()
		return nil
	}
	if err := r.present(); err != nil {
		return err
	} else if r.followed == nil {
		current = func() *service { return s } // nobody is better
	}
	s.serveWhileBest(v, current, func(_ *service, w http.ResponseWriter, request *http.Request) { s.receive(w, request) })
	return nil
}

// receive stores nothing before the former folder's receipts have come, or after the next folder may have taken this one's.
func (s *service) receive(w http.ResponseWriter, request *http.Request) {
	if s.succeeded != nil {
		<-s.succeeded
	}
	s.uploads.Add(1)
	defer s.uploads.Add(-1)
	if s.published.Err() != nil {
		panic(http.ErrAbortHandler)
	}
	s.receiver.ServeHTTP(w, request)
}
