package sim

import (
	"sync"

	"lanternwick.org/wick/internal/core/claim"
)

// verifier does each real check once for all routers. It remembers only the
// checks that passed, so garbage cannot fill it.
type verifier struct {
	records, tokens sync.Map
}

type proof struct {
	beacon claim.Beacon
	token  claim.Token
	metric int
}

func (v *verifier) Signed(n claim.Network, r *claim.Record) bool {
	return remember(&v.records, *r, func() bool { return claim.Signatures{}.Signed(n, r) })
}

func (v *verifier) Proves(b *claim.Beacon, token claim.Token, metric int) bool {
	return remember(&v.tokens, proof{*b, token, metric}, func() bool { return b.Proves(token, metric) })
}

func remember[K comparable](passed *sync.Map, key K, check func() bool) bool {
	if _, ok := passed.Load(key); ok {
		return true
	}
	if !check() {
		return false
	}
	passed.Store(key, nil)
	return true
}
