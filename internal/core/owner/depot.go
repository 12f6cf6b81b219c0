package owner

import (
	"bytes"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/leg"
)

// planDepot gives the block a stock if it is to have one. The keys change with the claim and with each revocation,
// so a guard that has lost its link can no longer tell the pieces by them.
func (b *block) planDepot() {
	var keys [32]byte
	if b.Depot != nil && !b.stopped {
		hash, revoked := b.Claim.Hash(), [][]byte{}
		for _, pass := range b.Revoked {
			revoked = append(revoked, pass[:])
		}
		slices.SortFunc(revoked, bytes.Compare)
		keys = claim.Derive(b.holder.Secret, "wick depot keys 1", hash[:], slices.Concat(revoked...))
	}
	if s := b.holder.Stock; s != nil && s.Keys != keys {
		s.Close()
		b.holder.Stock = nil
	}
	if b.holder.Stock == nil && keys != [32]byte{} {
		b.holder.Stock = depot.NewStock(depot.Config{
			Loop: b.o.loop, Source: b.Depot, Block: depot.Block(leg.OpenName(&b.Claim)), Guard: b.depotGuard, Keys: keys, Name: claim.Derive(keys, "wick depot name 1"),
		})
	}
}

// depotGuard returns the guard that the block's visitors come by. A spare one gets nothing in advance.
func (b *block) depotGuard() (claim.Address, depot.Leg) {
	usable := b.o.DoorSets.Guards.Usable()
	if len(usable) == 0 || !b.answers() || !slices.ContainsFunc(b.tethers, func(t *tether) bool { return t.guard == usable[0] }) {
		return claim.Address{}, nil
	}
	return usable[0].Door(), usable[0].Leg()
}

func (b *block) reviewDepot() {
	if s := b.holder.Stock; s != nil {
		s.Review()
	}
}

// Restock says that the documents of a block's depot may have changed.
func (o *Owner) Restock(address claim.Address) {
	if b := o.blocks[address]; b != nil && b.holder.Stock != nil {
		b.holder.Stock.Renew()
	}
}
