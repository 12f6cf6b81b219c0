package warm

import "lanternwick.org/wick/internal/core/claim"

// Earliest returns a record of a claim that any beacon which names heralds replaces. It has the form of a door's, and of release 0.1.
func Earliest(c *claim.Claim, key claim.ServingKey) *claim.Record {
	return &claim.Record{Claim: *c, Beacon: key.Originate(c, 1).Beacon}
}
