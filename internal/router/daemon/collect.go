package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/server"
)

// A follower takes deliveries only while it misses the first holder, but an upload may end after that has returned.
// So it is asked as soon as they meet, and then after pauses that double up to collectEvery.
const (
	collectSoon  = 2 * time.Second
	collectEvery = time.Minute
	// partingWait is how long a command that goes on after its last collection has for making its change.
	partingWait = time.Minute
)

var _ control.Postman = (*Daemon)(nil)

// spoolsOf returns the ways to the followers of a block that are there, by their names.
func (d *Daemon) spoolsOf(block claim.Address) map[string]inbox.Dial {
	d.engine.Lock()
	s := d.sites[block]
	d.engine.Unlock()
	spools := map[string]inbox.Dial{}
	if s != nil && s.Following == nil {
		for name, dial := range s.Spools() {
			spools[name] = dial
		}
	}
	return spools
}

// succeed gives an inbox that has moved the receipts of what its old folder has taken since the command copied them. old may be nil.
func (d *Daemon) succeed(s, old *service) {
	copying, done := context.WithTimeout(s.published, keeperWait) // the old disk may hang
	go func() {
		defer done()
		if old != nil {
			old.collectors.Wait()
		}
		for old != nil && old.uploads.Load() > 0 && sleep(copying, collectSoon/100) {
		}
		_ = inbox.FinishMove(string(s.Inbox.Folder)) // most have not moved, and else the files come as received before
	}()
	<-copying.Done()
}

// keepCollecting looks after the member's own inbox for as long as that is published.
func (d *Daemon) keepCollecting(s *service, block claim.Address) {
	folder, collecting := d.inboxes.folder(s.Inbox.Folder), map[string]context.CancelFunc{}
	own := d.inboxes.spool(s.Inbox.Folder)
	d.workers.Go(func() { d.collectOwn(s, own) })
	for settled, more := (time.Time{}), true; more; more = sleep(s.published, collectSoon) {
		if time.Since(settled) > collectEvery {
			_ = folder.Settle() // the status tells what is wrong with it
			own.Expire()
			settled = time.Now()
		}
		spools := d.spoolsOf(block)
		for name, stop := range collecting {
			if spools[name] == nil {
				stop()
				delete(collecting, name)
			}
		}
		for name := range spools {
			if collecting[name] == nil {
				var meeting context.Context
				meeting, collecting[name] = context.WithCancel(s.published)
				s.collectors.Add(1)
				d.workers.Go(func() {
					defer s.collectors.Done()
					d.collectFrom(meeting, s, name, func() inbox.Dial { return d.spoolsOf(block)[name] })
				})
			}
		}
	}
}

// collectOwn opens what lies sealed in the inbox's own folder, as that of a follower which has taken the inbox over.
func (d *Daemon) collectOwn(s *service, spool *inbox.Spool) {
	dial := func(ctx context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go server.ServeHTTP(ctx, far, spool.ForCollector())
		return near, nil
	}
	problem := fmt.Sprintln("foreign deliveries", s.Inbox.Folder)
	defer d.problems.keep(problem, nil)
	d.collectFrom(s.published, s, string(s.Inbox.Folder), func() inbox.Dial {
		if !spool.IsForAnother(s.receiver.Terms.Block) {
			return dial
		} else if waiting, _ := spool.Uncollected(); len(waiting) > 0 {
			d.problems.keep(problem, fmt.Errorf("%q has deliveries for another inbox (%d in all): close this one, and open that with \"wick inbox FOLDER --as NAME\"", s.Inbox.Folder, len(waiting)))
		}
		return nil
	})
}

// collectFrom keeps collecting from one spool. way returns nil while that is away.
func (d *Daemon) collectFrom(meeting context.Context, s *service, name string, way func() inbox.Dial) {
	var collector inbox.Collector
	problem := fmt.Sprintln("collecting", s.Inbox.Folder, name)
	defer d.problems.keep(problem, nil)
	for wait, more := collectSoon, true; more; wait = min(2*wait, collectEvery) {
		if dial := way(); dial != nil {
			result, err := collector.Collect(meeting, dial, d.inboxes.folder(s.Inbox.Folder), s.receiver.Terms, false)
			d.problems.keep(problem, problemOf(result, name, err))
		}
		more = sleep(meeting, wait/2+rand.N(wait))
	}
}

func problemOf(result inbox.Collection, follower string, err error) error {
	switch {
	case len(result.Remaining) > 0:
		return fmt.Errorf("deliveries wait on the second router %q (%d in all): %w", follower, len(result.Remaining), err)
	case errors.Is(err, inbox.ErrSpool) && !filepath.IsAbs(follower): // the status tells of the inbox's own folder
		return fmt.Errorf("deliveries may wait on %q: %w", follower, err)
	case result.Damaged > 0:
		return fmt.Errorf("the second router %q has deliveries that do not open (%d in all): a sender or its disk has damaged them", follower, result.Damaged)
	}
	return nil
}

// CollectLast implements control.Postman.
func (d *Daemon) CollectLast(ctx context.Context, block, follower string) (control.Collection, error) {
	var s *service
	d.engine.Lock()
	b, err := d.heldBlock(block)
	if err == nil {
		published, _ := b.Inbox() // no service is on port 0
		s = d.services[portOf(b, published)]
	}
	d.engine.Unlock()
	if s == nil {
		return control.Collection{}, errors.New("this router does not receive for that inbox just now")
	}
	command, turn, address, under := ctx, s.lastCollections.Add(1), b.Address, b.Claim
	defer func() {
		wait := partingWait
		if command.Err() != nil {
			wait = collectSoon
		}
		d.workers.Go(func() { d.reopenUnlessChanged(s, address, under, turn, wait) })
	}()
	ctx, cancel := context.WithTimeoutCause(ctx, control.CollectWait, errors.New("it takes too long"))
	defer cancel()
	dial := func(ctx context.Context) (net.Conn, error) { return d.awaitSpool(ctx, b.Address, follower) }
	result, err := new(inbox.Collector).CollectLast(ctx, dial, d.inboxes.folder(s.Inbox.Folder), s.receiver.Terms)
	told := control.Collection{Collected: result.Collected, Damaged: result.Damaged, Remaining: map[string]int64{}}
	for _, left := range result.Remaining {
		told.Remaining[left.ID.String()] = left.Size
	}
	if err != nil {
		told.Trouble = err.Error()
	}
	return told, nil
}

// reopenUnlessChanged undoes the last collections of a command that has neither gone on to another, nor closed the inbox, nor rekeyed it.
func (d *Daemon) reopenUnlessChanged(s *service, block claim.Address, under claim.Claim, turn int64, wait time.Duration) {
	if !sleep(s.published, wait) || s.lastCollections.Load() != turn {
		return
	}
	if b := (siteRouter{d}).State().BlockAt(block); b != nil && b.Claim == under {
		for _, dial := range d.spoolsOf(block) {
			d.workers.Go(func() { _ = inbox.Reopen(s.published, dial) }) // or else it opens by itself in the end
		}
	}
}

// awaitSpool keeps dialling, since a follower that has just started is heard from before it can be reached.
// It gives up only on one that it is not meeting.
func (d *Daemon) awaitSpool(ctx context.Context, block claim.Address, follower string) (net.Conn, error) {
	way := func() inbox.Dial { return d.spoolsOf(block)[follower] }
	for began, more := time.Now(), true; more; more = (time.Since(began) <= keeperWait || way() != nil) && sleep(ctx, askAgain) {
		if dial := way(); dial != nil {
			if conn, err := dial(ctx); err == nil {
				return conn, nil
			}
		}
	}
	return nil, errors.New("it does not answer")
}
