package home

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
)

// Key is 32 bytes, stored in hexadecimal.
type Key [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

func decodeHex(into, text []byte) error {
	if len(text) != hex.EncodedLen(len(into)) {
		return fmt.Errorf("a value has %d hexadecimal digits instead of %d", len(text), hex.EncodedLen(len(into)))
	}
	_, err := hex.Decode(into, text)
	return err
}

// RandomKey returns a new secret.
func RandomKey() (k Key) {
	_, _ = rand.Read(k[:]) // documented never to fail
	return k
}
