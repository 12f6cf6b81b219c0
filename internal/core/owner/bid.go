package owner

import "lanternwick.org/wick/internal/core/claim"

const (
	// A rekey is first posted with at most promptWork, since the age of its block may get it in.
	promptWork = 16
	// A router that has just started may not know the price yet. So after postsBeforeRaise
	// it bids raiseBy more bits, up to mostRaised, which takes a few seconds.
	postsBeforeRaise, raiseBy, mostRaised = 2, 4, 24
)

// firstBid readies the salt of a rekey's first beacon, and returns the work that it needs.
func (b *block) firstBid() int {
	price := b.o.Directory.ClaimPrice()
	if price > 0 {
		b.salt.Dedicate(&b.Claim)
	}
	return min(price, promptWork)
}

// outbid takes one step in the search for work that gets a rekey past a flood of others, and signs a beacon with what it finds.
// The last one is posted meanwhile.
func (b *block) outbid() {
	o, address, paid := b.o, b.holder.Block, 0
	price := o.Directory.ClaimPrice()
	if b.listed || price == 0 || !o.Directory.Has(address) {
		return
	}
	if b.salt.Dedicated(&b.Claim) {
		paid = b.salt.Work(address)
	}
	if b.posts > postsBeforeRaise {
		price = max(price, min(paid+raiseBy, mostRaised))
	}
	if paid >= price {
		return
	}
	if b.bid == (claim.Salt{}) {
		_, _ = o.Dialer.Source.Read(b.bid[:])
		b.bid.Dedicate(&b.Claim)
	}
	if turn := o.Dialer.OwnWork.Pass(&b.task); !turn {
		return
	}
	if b.bid.Grind(address, price, grindSteps) {
		b.salt, b.bid = b.bid, claim.Salt{}
		b.signNow(func() []claim.Address { return b.heralds })
	}
	o.loop.Wake(&b.task)
}
