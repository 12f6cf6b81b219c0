package warm

import (
	"math/rand/v2"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/daykey"
)

// DayKeys returns the keys that a holder would have drawn at a Unix time. They follow from the serving key, so all machines agree on them.
func DayKeys(key claim.ServingKey, unix int64) daykey.Keys {
	source := rand.NewChaCha8(claim.Derive(key, "lab day keys"))
	return daykey.Keys{Serving: key, Seeds: new(new(daykey.Seeds).Next(source, claim.DayOf(unix)))}
}

// Record returns the first record of a claim, which publishes those keys.
func Record(c *claim.Claim, key claim.ServingKey, salt claim.Salt, heralds []claim.Address, unix int64) *claim.Record {
	keys := DayKeys(key, unix).Public()
	return &claim.Record{Claim: *c, Beacon: key.Announce(c, nil, salt, heralds, keys), DayKeys: keys}
}
