// Package curve gives Noise a quicker X25519.
//
// The standard library, which Noise's own function calls, derives a public key
// from the private key before every exchange, and so does twice the work.
package curve

import (
	"errors"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

// X25519 computes the same values as noise.DH25519.
var X25519 noise.DHFunc = function{}

var errKey = errors.New("unusable X25519 key")

// Public returns the public key of a private one.
func Public(private [32]byte) [32]byte {
	var public x25519.Key
	x25519.KeyGen(&public, (*x25519.Key)(&private))
	return public
}

type function struct{}

func (function) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private [32]byte
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	public := Public(private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

// DH refuses public keys of low order, which would make the result known to all.
func (function) DH(private, public []byte) ([]byte, error) {
	var shared x25519.Key
	if len(private) != x25519.Size || len(public) != x25519.Size ||
		!x25519.Shared(&shared, (*x25519.Key)(private), (*x25519.Key)(public)) {
		return nil, errKey
	}
	return shared[:], nil
}

func (function) DHLen() int { return x25519.Size }

func (function) DHName() string { return "25519" }
