package warm

import (
	"crypto/sha256"
	"fmt"
	"runtime"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/sim/engine"
)

// Notices returns so many records that nobody serves, which are the same in every run.
func Notices(network claim.Network, count int) []*claim.Record {
	records := make([]*claim.Record, count)
	masters := claim.NewMasters(1, [claim.Terms]claim.Master{})
	engine.Each(runtime.GOMAXPROCS(0), count, func(i int) {
		c, key := noticeClaim(network, i)
		records[i] = &claim.Record{Claim: c, Beacon: key.Announce(&c, nil, claim.Salt{}, nil, masters), Masters: masters}
	})
	return records
}

// EarliestNotice is Earliest for one of the Notices.
func EarliestNotice(network claim.Network, number int) *claim.Record {
	c, key := noticeClaim(network, number)
	return Earliest(&c, key)
}

func noticeClaim(network claim.Network, number int) (claim.Claim, claim.ServingKey) {
	secret := sha256.Sum256(fmt.Append(nil, "lab notice ", number))
	key := claim.ServingKey(sha256.Sum256(secret[:]))
	return claim.BlockKey(secret).Sign(network, 1, key), key
}
