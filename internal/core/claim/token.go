package claim

import (
	"crypto/sha256"
	"encoding/binary"
)

// TokenSize is the length of a Token.
const TokenSize = 16

// MaxMetric is the end of every chain. It covers 100 hops that cost 38 each
// from the greatest starting height.
const MaxMetric = 4095

// A beacon commits to the tokens at these metrics, so checking a typical token
// takes 200 hashes and not 4,000.
var checkpoints = [...]int{384, 1024, MaxMetric}

// Token proves a metric: it is the beacon's seed hashed that many times, so a
// router can compute the token for a higher metric and never for a lower one.
type Token [TokenSize]byte

// Chain is the salt of one beacon's hash chain.
type Chain [12]byte

// Advance turns the token for one metric into the token for a higher one.
func (c Chain) Advance(token Token, from, to int) Token {
	for metric := from; metric < to; metric++ {
		token = c.step(token, uint16(metric))
	}
	return token
}

func (c Chain) step(token Token, position uint16) Token {
	var in [TokenSize + len(c) + 2]byte
	copy(in[:], token[:])
	copy(in[TokenSize:], c[:])
	binary.BigEndian.PutUint16(in[TokenSize+len(c):], position)
	sum := sha256.Sum256(in[:])
	return Token(sum[:])
}

// Advance is Chain.Advance on b's chain.
func (b *Beacon) Advance(token Token, from, to int) Token { return b.Chain().Advance(token, from, to) }

// commit hashes at a position outside the chain, so a commitment is no token.
func (b *Beacon) commit(token Token) Token { return b.Chain().step(token, 0xffff) }

// Proves reports whether token is b's token for metric. A serving key can sign
// checkpoints that disagree; that only cuts off its own door.
func (b *Beacon) Proves(token Token, metric int) bool {
	for i, checkpoint := range checkpoints {
		if 0 <= metric && metric <= checkpoint {
			return b.commit(b.Advance(token, metric, checkpoint)) == Token(b[beaconCheckpoints+i*TokenSize:])
		}
	}
	return false
}
