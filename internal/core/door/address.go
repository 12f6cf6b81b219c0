package door

import (
	"encoding/binary"
	"math/rand/v2"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

// triesAtOnce is how many addresses fit in about 10 ms.
const triesAtOnce = 500

func secretOf(secret [32]byte, number uint32) [32]byte {
	if number == 0 {
		return claim.Derive(secret, "wick door 1")
	}
	return claim.Derive(secret, "wick door 2", binary.BigEndian.AppendUint32(nil, number))
}

// Derive returns a door of the router with this secret. Its number is 0, unless
// it first opened during a flood of doors.
func Derive(n claim.Network, secret [32]byte, number uint32) (claim.Origin, claim.ServingKey) {
	return claim.NewDoor(n, secretOf(secret, number))
}

// AddressOf returns the address of door 0 of the router with this secret.
func AddressOf(n claim.Network, secret [32]byte) claim.Address {
	return claim.DoorAddress(n, secretOf(secret, 0))
}

func luckOf(secret [32]byte) float64 {
	return rand.New(rand.NewChaCha8(claim.Derive(secret, "wick door luck 1"))).Float64()
}

// OpensAnyway reports whether a router opens its door in a mesh that has enough.
func OpensAnyway(secret [32]byte, uplinkKbit, friends int) bool {
	return suits(luckOf(secret), uplinkKbit, friends)
}

// outbid lets the door open again after its router has run a later release, whose beacon the mesh keeps for good.
// It raises the number only past a beacon that this release would not sign, so a restart raises nothing.
func (d *Door) outbid() {
	found, ok := d.Dialer.Table.Record(d.Address())
	if !ok || found.Beacon == d.origin.Beacon || found.Claim != d.origin.Claim || !found.Beacon.Beats(&d.origin.Beacon) {
		return
	}
	_, serving := Derive(d.Network, d.Secret, d.Number)
	if d.origin = serving.Originate(&found.Claim, found.Beacon.Sequence()); d.origin.Beacon != found.Beacon {
		d.origin = serving.Originate(&found.Claim, found.Beacon.Sequence()+1)
	}
	d.open = false // the table has put that beacon in the place of ours
}

// payPrice looks for an address that other routers have room for, and moves a
// new door there. One that a block of ours already names stays where it is.
func (d *Door) payPrice() {
	table, now := d.Dialer.Table, d.loop.Now()
	price := table.Price()
	if d.needed || route.Work(d.Address()) >= price {
		d.unpaid = false
		return
	}
	for range triesAtOnce {
		number := d.rand.Uint32()
		address := claim.DoorAddress(d.Network, secretOf(d.Secret, number))
		if route.Work(address) < price {
			continue
		}
		origin, serving := Derive(d.Network, d.Secret, number)
		if key, err := channel.NewKey(&origin.Claim, serving); err == nil {
			table.Withdraw(now, d.Address())
			d.origin, d.key, d.Number, d.open, d.unpaid = origin, key, number, false, false
			d.Dialer.Self, d.Dialer.SelfClaim = address, origin.Claim
			return // Review opens it, and has its number stored
		}
	}
}
