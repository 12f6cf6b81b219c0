package mirror

import (
	"context"
	"maps"
	"sync"
	"time"
)

// Follow keeps the copy in step with one holder until ctx ends. It reports each pass, with a nil error if the copy is then in step.
func (m *Mirror) Follow(ctx context.Context, report func(Result, error)) {
	site, strikes, owed := &lister{Mirror: m}, map[string]strike{}, newBacklog()
	defer site.hangUp()
	var chasing sync.WaitGroup
	defer chasing.Wait()
	room := make(chan struct{}, lanes)
	// Restless files are fetched beside the passes, since each new list ends one.
	chase := func(list *listing) {
		if len(room) == cap(room) {
			return
		}
		if wanted := owed.claim(true); len(wanted) > 0 {
			room <- struct{}{}
			chasing.Go(func() {
				conn, err := m.connect(ctx, "")
				if err == nil {
					err = m.fetchWhole(ctx, conn, owed, wanted, list.prefix, list.mark)
					conn.Close()
				}
				owed.release(wanted)
				if <-room; err == nil {
					raise(owed.arrived)
					m.Nudge()
				}
			})
		}
	}
	list, err := site.fetch(ctx)
	for ctx.Err() == nil {
		var result Result
		var newer *listing
		p := &pass{Mirror: m, list: list, result: &result, strikes: strikes, backlog: owed}
		p.compared = func(list *listing) {
			_ = p.adopt() // so that it knows what it lacks, should the site fail. The first change tries again
			chase(list)
		}
		if err == nil {
			forgive(strikes, list)
			newer, err = follow(ctx, p, site)
		}
		if newer != nil {
			err = ErrChanging
		}
		if report(result, err); newer != nil {
			list, err = newer, nil
			continue
		}
		share := 1.0
		if p.tryAgain || p.roomMayHelp {
			share = 0.25
		}
		if m.pause(ctx, 0.1) == nil && m.pauseUnless(ctx, share-0.1, m.nudges()) == nil {
			list, err = site.fetch(ctx)
		}
	}
}

// Nudge has Follow ask for the list soon.
func (m *Mirror) Nudge() { raise(m.nudges()) }

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (m *Mirror) nudges() chan struct{} {
	m.nudging.Do(func() { m.nudged = make(chan struct{}, 1) })
	return m.nudged
}

// follow runs a pass, but drops it for a newer list or a whole file once it has gained something.
// Otherwise a small change would wait for a large one.
func follow(ctx context.Context, p *pass, site *lister) (newer *listing, err error) {
	running, stop := context.WithCancel(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		for p.pauseUnless(running, 1, p.backlog.arrived) == nil {
			list, err := site.fetch(running)
			if err == nil && (list.tag != p.list.tag || p.backlog.waiting()) && p.fetching.Load() && p.gained.Load() {
				newer = list
				stop()
			}
		}
	}()
	err = p.run(running, nil)
	stop()
	<-watched
	return newer, err
}

func forgive(strikes map[string]strike, list *listing) {
	maps.DeleteFunc(strikes, func(name string, s strike) bool {
		return list.find(name).Sum != s.sum || !list.faulty && s.excused
	})
	for name, s := range strikes {
		if time.Since(s.last) > s.rest {
			s.count = 0
			strikes[name] = s
		}
	}
}
