package owner

import "lanternwick.org/wick/internal/core/route"

// SetUnconfirmed is doorset.Sets.SetUnconfirmed. While there are such friends every block has a guard, as under Restrict.
func (o *Owner) SetUnconfirmed(friends []route.Friend) {
	was := o.restricted()
	o.DoorSets.SetUnconfirmed(friends)
	if o.restricted() != was {
		for _, b := range o.order {
			b.signed = b.signed && b.Legs > 0
		}
		o.Review()
	}
}
