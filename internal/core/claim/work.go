package claim

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// SaltSize is the length of a Salt.
const SaltSize = 20

// Salt makes a block's beacon unique, and carries the work that was spent on
// the block. Start from random bytes.
type Salt [SaltSize]byte

const workLabel = "wick work 1\x00"

// Work returns the number of leading zero bits in the hash of s and block.
// Each further bit takes twice as long to find.
func (s *Salt) Work(block Address) int {
	var in [len(workLabel) + AddressSize + SaltSize]byte
	copy(in[:], workLabel)
	copy(in[len(workLabel):], block[:])
	copy(in[len(workLabel)+AddressSize:], s[:])
	sum := sha256.Sum256(in[:])
	return bits.LeadingZeros64(binary.BigEndian.Uint64(sum[:]))
}

// groundSize is how much of a Salt changes in grinding.
const groundSize = 8

// Dedicate ties s to one claim, so that work which is spent on it from now on cannot pass for another claim's.
func (s *Salt) Dedicate(c *Claim) {
	hash := c.Hash()
	copy(s[groundSize:], hash[:])
}

// Dedicated reports whether s is tied to that claim.
func (s *Salt) Dedicated(c *Claim) bool {
	tied := *s
	tied.Dedicate(c)
	return tied == *s
}

// Grind changes s until it has this many bits of work for block, but gives up
// after steps hashes. A later call goes on from there.
func (s *Salt) Grind(block Address, bits, steps int) (done bool) {
	if bits <= 0 {
		return true
	}
	for range steps {
		if s.Work(block) >= bits {
			return true
		}
		binary.BigEndian.PutUint64(s[:], binary.BigEndian.Uint64(s[:])+1)
	}
	return false
}
