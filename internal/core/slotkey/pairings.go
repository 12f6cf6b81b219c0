package slotkey

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/drand/kyber/encrypt/ibe"

	"lanternwick.org/wick/internal/core/claim"
)

// Pairings is the Scheme of Boneh and Franklin, as drand's library has it, on CIRCL's curve BLS12-381.
// Keys lie in the smaller group, since a holder derives and stores thousands for each master that it publishes.
type Pairings struct{}

func identity(s claim.Slot) []byte { return binary.BigEndian.AppendUint32(nil, uint32(s)) }

func (s *Secret) scalar() (k bls12381.Scalar) {
	wide := sha512.Sum512(s[:])
	k.SetBytes(wide[:])
	return k
}

// KeySize implements Scheme.
func (Pairings) KeySize() int { return bls12381.G1SizeCompressed }

// Master implements Scheme.
func (Pairings) Master(s *Secret) claim.Master {
	var point bls12381.G2
	point.ScalarMult(new(s.scalar()), bls12381.G2Generator())
	return claim.Master(point.BytesCompressed())
}

// Derive implements Scheme.
func (Pairings) Derive(to []byte, s *Secret, from claim.Slot, count int) []byte {
	scalar, point := s.scalar(), new(g1)
	for i := range claim.Slot(count) {
		point.Hash(identity(from + i))
		point.ScalarMult(&scalar, &point.G1)
		key := point.BytesCompressed()
		to = append(to, key...)
		clear(key)
	}
	scalar, *point = bls12381.Scalar{}, g1{}
	return to
}

// Seal implements Scheme.
func (Pairings) Seal(m *claim.Master, s claim.Slot, content *[32]byte) (_ Capsule, ok bool) {
	master := new(g2)
	if !master.decode(m[:]) {
		return Capsule{}, false
	}
	c, err := ibe.EncryptCCAonG2(curve, master, identity(s), content[:])
	if err != nil {
		return Capsule{}, false
	}
	return Capsule(slices.Concat(c.U.(*g2).BytesCompressed(), c.V, c.W)), true
}

// Open implements Scheme.
func (Pairings) Open(key []byte, c *Capsule) (content [32]byte, ok bool) {
	const v, w = len(claim.Master{}), len(claim.Master{}) + 32
	private, u := new(g1), new(g2)
	defer func() { *private = g1{} }()
	if private.SetBytes(key) != nil || private.IsIdentity() || !u.decode(c[:v]) {
		return content, false
	}
	plain, err := ibe.DecryptCCAonG2(curve, private, &ibe.Ciphertext{U: u, V: c[v:w], W: c[w:]})
	copy(content[:], plain)
	clear(plain)
	return content, err == nil
}
