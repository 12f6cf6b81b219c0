package play

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

const (
	pageSize    = 50 << 10
	largestSize = 6 << 20
	// sharedShare of requests go to the few blocks with more than one holder.
	sharedShare = 0.3
	// strangerShare is the rate of requests with a bad link, as a share of the GETs'.
	strangerShare = 0.1
)

// mix gives each kind's rate as a share of the GETs', and its range of sizes.
var mix = []struct {
	kind        record.Kind
	share       float64
	least, most int
}{
	{record.Get, 1, pageSize, pageSize},
	{record.Download, 0.02, 1 << 20, largestSize},
	{record.Upload, 0.25, 1, 200 << 10},
	{record.Echo, 0.07, 50 << 10, 400 << 10},
	{record.Datagrams, 0.07, 10 << 10, 100 << 10},
}

// atRandom calls f at random times until the plan ends.
func (m *machine) atRandom(ctx context.Context, perSecond float64, f func()) {
	m.clients.Go(func() {
		for m.running(ctx, time.Duration(rand.ExpFloat64()/perSecond*float64(time.Second))) {
			f()
		}
	})
}

// startLoad starts the router's clients, which do not wait for each other.
func (r *router) startLoad(ctx context.Context) {
	random := func(perSecond float64, f func()) { r.atRandom(ctx, perSecond, f) }
	shared := r.plan.Shared()
	for _, m := range mix {
		random(r.plan.Load*m.share, func() {
			block := rand.N(r.plan.Routers)
			if rand.Float64() < sharedShare && shared != nil {
				block = shared[rand.N(len(shared))]
			}
			unsigned := (m.kind == record.Get || m.kind == record.Download) && rand.N(2) == 0
			r.request(ctx, record.Order{
				Kind: m.kind, Link: r.drawLink(block), Size: m.least + rand.N(m.most-m.least+1),
				Unsigned: unsigned, Personal: unsigned && rand.N(2) == 0,
			}, block)
		})
	}
	if r.plan.Strangers {
		random(r.plan.Load*strangerShare, func() { r.intrude(ctx) })
		r.planRevocation(ctx)
	}
	if r.plan.Followers[r.id] != nil {
		random(editRate, r.editAny)
	}
	if r.hasInbox() {
		random(1, r.tidyInbox)
	}
	if slices.Contains(r.plan.Senders, r.id) {
		random(sendRate, func() { r.clients.Go(func() { r.sendAny(ctx) }) })
	}
	random(r.plan.Claims/float64(r.plan.Routers), r.claimAnother)

	var addresses [][]byte
	for _, block := range shared {
		addresses = append(addresses, addressOf(r.hosts[block]))
	}
	r.clients.Go(func() {
		for addresses != nil && r.running(ctx, time.Second) {
			r.noteCensus(record.Routine, addresses)
		}
	})
}

// readShared gives a router that has just started the chance to answer from stale knowledge.
func (r *router) readShared(ctx context.Context) {
	for _, block := range r.plan.Shared() {
		r.request(ctx, record.Order{Kind: record.Get, Size: pageSize}, block)
	}
}

// burst asks again and again, so that no moment of a router's return goes untried.
func (r *router) burst(ctx context.Context, block int) {
	const count, gap = 120, 40 * time.Millisecond
	r.clients.Go(func() {
		for i := 0; i < count && ctx.Err() == nil; i++ {
			r.request(ctx, record.Order{Kind: []record.Kind{record.Get, record.Upload}[i%2], Size: 100}, block)
			sleep(ctx, gap)
		}
	})
}

// request returns a channel that is closed when the request has ended.
func (r *router) request(ctx context.Context, order record.Order, block int) <-chan struct{} {
	ended := make(chan struct{})
	if r.current() == nil {
		close(ended)
		return ended
	}
	order.ID, order.Host = cryptorand.Text()[:16], r.hosts[block]
	r.clients.Go(func() {
		defer close(ended)
		c := client{router: r, typed: r.links[block][order.Link], Request: record.Request{Order: order, Reader: r.id, Begin: r.clock.now()}}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		c.patience = time.AfterFunc(r.giveUpAt(c.Begin)-c.Begin, cancel)
		defer c.patience.Stop()
		if err := c.run(ctx); err != nil {
			c.Error = err.Error()
		}
		c.End = r.clock.now()
		r.record.Add(record.Entry{Request: &c.Request})
	})
	return ended
}
