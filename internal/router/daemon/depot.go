package daemon

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"lanternwick.org/wick/internal/access/offer"
	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// depotFolder has what the router keeps as a guard.
	depotFolder = "depot"
	// A site's documents are gone through again after each change, and after renewDepotAfter in any case, since a program tells of none.
	// That takes reading them all, so there is a rest between two rounds, which grows with their size.
	renewDepotAfter = 10 * time.Minute
	leastDepotRest  = 5 * time.Second
	restPerMiB      = 250 * time.Millisecond
)

// depotSource returns nil unless a block is to have a depot.
func (d *Daemon) depotSource(b *home.Block) depot.Source {
	if !b.Depot {
		return nil
	}
	return func(wake func()) depot.Round { // under the lock
		ctx, stop := context.WithCancel(d.running)
		r, services := &depotRound{make(chan *depot.Piece, 1), stop}, d.offered(b.Address)
		tell := func() { d.With(func(time.Duration, *node.Node) { wake() }) }
		if ctx.Err() != nil {
			return r
		}
		d.workers.Go(func() {
			for p := range offer.Pieces(ctx, services) {
				select {
				case r.pieces <- p:
					tell()
				case <-ctx.Done():
					return
				}
			}
			if ctx.Err() == nil {
				close(r.pieces)
				tell()
			}
		})
		return r
	}
}

// A depotRound takes pieces from a worker that reads them.
type depotRound struct {
	pieces chan *depot.Piece
	stop   func()
}

func (r *depotRound) Next() (*depot.Piece, bool) {
	select {
	case p, open := <-r.pieces:
		return p, !open
	default:
		return nil, false
	}
}

func (r *depotRound) Close() { r.stop() }

// stocked returns a block's services that a depot can serve. It runs under the lock.
func (d *Daemon) stocked(block claim.Address) (services []*service) {
	if b := d.blocks[block]; b != nil {
		for _, wanted := range d.servicesOf(b) {
			if s := d.services[portOf(b, wanted)]; s != nil && s.SuitsDepot() && program.CheckNotRouters(s.Service, d.config, d.state.Forwards...) == nil {
				services = append(services, s)
			}
		}
	}
	return services
}

// offered runs under the lock.
func (d *Daemon) offered(block claim.Address) (all []*offer.Service) {
	for _, s := range d.stocked(block) {
		o, who := &offer.Service{Host: block.Host()}, program.Visitor{Link: claim.Link{Block: block}}
		if s.Port != claim.WebPort {
			o.Host = net.JoinHostPort(o.Host, strconv.Itoa(int(s.Port)))
		}
		if !d.blocks[block].Public() {
			who.Link = d.blocks[block].Links.Main.Link
		}
		if s.Folder != "" {
			o.Serve, o.List = func(_ context.Context, visit net.Conn) { s.files.Serve(visit) }, s.files.Paths
		} else {
			o.Serve = func(ctx context.Context, visit net.Conn) { s.serveOwnVisit(ctx, who, visit) }
		}
		all = append(all, o)
	}
	return all
}

func (s *service) serveOwnVisit(ctx context.Context, who program.Visitor, visit net.Conn) {
	defer visit.Close()
	if s.published.Err() != nil {
		return
	}
	conn, err := s.program.Connect(ctx, who)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	s.program.Serve(ctx, who, visit, conn)
}

// A stocking is what a block published when its depot was last renewed.
type stocking struct {
	services []*service
	changes  string
	at       time.Time
}

// keepStocked has depots renewed when their sites change. Readers have no part in that.
func (d *Daemon) keepStocked() {
	last := map[claim.Address]stocking{}
	for sleep(d.running, lookEvery) {
		now, rests := map[claim.Address]stocking{}, map[claim.Address]time.Duration{}
		d.engine.Lock()
		for address, b := range d.blocks {
			if b.Depot {
				now[address] = stocking{services: d.stocked(address), at: time.Now()}
				rests[address] = leastDepotRest + time.Duration(d.node.Block(address).InDepot>>20)*restPerMiB
			}
		}
		d.engine.Unlock()
		for address, present := range now {
			for _, s := range present.services {
				if s.Folder != "" {
					present.changes += fmt.Sprint(s.files.Changes())
				}
			}
			was := last[address]
			changed := present.changes != was.changes || !slices.Equal(present.services, was.services)
			if age := time.Since(was.at); age < renewDepotAfter && (!changed || age < rests[address]) {
				present = was
			} else {
				d.With(func(_ time.Duration, n *node.Node) { n.Restock(address) })
			}
			now[address] = present
		}
		last = now
	}
}
