package owner

import "lanternwick.org/wick/internal/core/claim"

// unheldGrind bounds the work for an Unheld record, which is done in one turn. That is nearly always enough unless blocks are being minted.
const unheldGrind = 1 << 19

// Unheld returns the first record of a block that is never served, and so must show no guard to anybody.
// It looks like that of any new block, to all but the heralds that it names, which get no tether.
func (o *Owner) Unheld(c claim.Claim, key claim.ServingKey) *claim.Record {
	b := block{o: o}
	b.holder.Block = c.Address(o.Network)
	_, _ = o.Dialer.Source.Read(b.salt[:])
	b.salt.Grind(b.holder.Block, o.Directory.Price(), unheldGrind)
	masters := o.Vault.Throwaway()
	return &claim.Record{Claim: c, Beacon: key.Announce(&c, nil, b.salt, b.draw(nil), masters), Masters: masters}
}
