package tunnel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"

	"lanternwick.org/wick/internal/core/curve"
)

// PublicKey names a router to its friends. It is an X25519 public key.
type PublicKey [32]byte

// PrivateKey is the secret half of a router's tunnel key.
type PrivateKey struct {
	secret [32]byte
	public PublicKey
}

// NewPrivateKey makes the key pair that belongs to a secret, uniformly random seed.
func NewPrivateKey(seed [32]byte) PrivateKey {
	return PrivateKey{seed, curve.Public(seed)}
}

// Public returns the half that is given to friends.
func (k PrivateKey) Public() PublicKey { return k.public }

// pairSecret returns a secret that only we and a friend can compute, another for
// each purpose. It fails if the friend's key is our own or of low order.
func (k PrivateKey) pairSecret(friend PublicKey, purpose string) ([32]byte, bool) {
	shared, err := curve.X25519.DH(k.secret[:], friend[:])
	if err != nil || friend == k.public {
		return [32]byte{}, false
	}
	return derive(shared, purpose), true
}

func derive(secret []byte, purpose string) [32]byte {
	return [32]byte(must(hkdf.Key(sha256.New, secret, nil, purpose, 32)))
}

// StreamSecret returns the secret that disguises TCP connections with a friend, if the friend's key is usable.
func (k PrivateKey) StreamSecret(friend PublicKey) ([32]byte, bool) {
	return k.pairSecret(friend, "wick tunnel stream")
}

// pairKey returns the cipher that seals hellos, or nil.
func (k PrivateKey) pairKey(friend PublicKey) cipher.AEAD {
	if secret, ok := k.pairSecret(friend, "wick tunnel hello"); ok {
		return newAEAD(secret)
	}
	return nil
}

func newAEAD(key [32]byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(key[:]))))
}

// must is for calls that fail only on a wrong length, where the length is fixed.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
