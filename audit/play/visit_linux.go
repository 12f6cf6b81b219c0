package play

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/audit/record"
)

const (
	// A reader turns the page pageGap after it has come, or gives it pageWait and leaves it open.
	pageGap, pageWait = 200 * time.Millisecond, time.Second
	throngRate        = 8 // pages a second
)

// roam makes one visit that lasts by each of two links, and many short ones.
func (r *router) roam(ctx context.Context, block int) {
	visit := func(link record.Link, short bool) {
		for label := ""; r.running(ctx, pageGap); {
			if label == "" || short && rand.N(3) == 0 {
				label = cryptorand.Text()[:8]
			}
			select {
			case <-r.request(ctx, record.Order{Kind: record.Get, Link: link, Size: 3000, Visit: label, Cookie: rand.N(3) == 0}, block):
			case <-time.After(pageWait):
			}
		}
	}
	r.clients.Go(func() { visit(record.Main, false) })
	r.clients.Go(func() { visit(record.Main, true) })
	if r.hasReaders(block) {
		r.clients.Go(func() { visit(record.Revoked, false) })
	}
}

// throng asks for a few documents again and again, some far more often than others.
func (r *router) throng(ctx context.Context, block int) {
	r.atRandom(ctx, throngRate, func() {
		order := record.Order{Kind: record.Get, Link: r.drawLink(block), Unsigned: true, Document: 1 + int(2*rand.ExpFloat64())}
		order.Size = documentSize(order.Document)
		if r.hasReaders(block) && rand.N(20) == 0 {
			order.Link = record.Revoked
		}
		r.request(ctx, order, block)
	})
}
