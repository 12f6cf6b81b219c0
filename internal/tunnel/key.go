package tunnel

import "crypto/ecdh"

// PublicKey names a router to its friends. It is an X25519 public key.
type PublicKey [32]byte

// PrivateKey is the secret half of a router's tunnel key.
type PrivateKey struct {
	secret [32]byte
	public PublicKey
}

// NewPrivateKey makes the key pair that belongs to a secret, uniformly random seed.
func NewPrivateKey(seed [32]byte) PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // only a wrong length fails
	}
	return PrivateKey{secret: seed, public: PublicKey(key.PublicKey().Bytes())}
}

// Public returns the half that is given to friends.
func (k PrivateKey) Public() PublicKey { return k.public }
