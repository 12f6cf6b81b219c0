package edition

import (
	"encoding/binary"
	"encoding/hex"

	"golang.org/x/crypto/chacha20poly1305"

	"lanternwick.org/wick/internal/core/claim"
)

// A token has room for four stamps, so that its length shows no fork. After a wider one it leaves some out, and guards less.
const (
	tokenStamps = 4
	stampSize   = len(Run{}) + 8
)

// Token names the edition to a mirror, which brings it along next time. Only holders, who have the seal, can read it,
// so it does not show how often the site changes. One edition always gives one text, of 248 hexadecimal digits.
func (e Edition) Token(seal [32]byte) string {
	plain := make([]byte, tokenStamps*stampSize)
	for i, s := range e.latest[:min(len(e.latest), tokenStamps)] {
		copy(plain[i*stampSize:], binary.BigEndian.AppendUint64(s.Run[:], s.Count))
	}
	key, nonce := claim.Derive(seal, "wick edition key 2"), claim.Derive(seal, "wick edition nonce 2", plain)
	cipher, _ := chacha20poly1305.New(key[:]) // it cannot fail with a key of this size
	size := cipher.NonceSize()
	return hex.EncodeToString(cipher.Seal(nonce[:size:size], nonce[:size], plain, nil))
}

// OpenToken returns the stamps that a holder must cover before it may answer a mirror with this token.
// It reports false for a text that was not made with this seal.
func OpenToken(seal [32]byte, token string) (stamps []Stamp, ok bool) {
	key := claim.Derive(seal, "wick edition key 2")
	cipher, _ := chacha20poly1305.New(key[:])
	sealed, err := hex.DecodeString(token)
	if err != nil || len(sealed) < cipher.NonceSize() {
		return nil, false
	}
	plain, err := cipher.Open(nil, sealed[:cipher.NonceSize()], sealed[cipher.NonceSize():], nil)
	for ; len(plain) >= stampSize; plain = plain[stampSize:] {
		if s := (Stamp{Run(plain), binary.BigEndian.Uint64(plain[len(Run{}):])}); s.Count != 0 {
			stamps = append(stamps, s)
		}
	}
	return stamps, err == nil
}
