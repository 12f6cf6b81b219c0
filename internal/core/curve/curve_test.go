package curve

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/flynn/noise"
)

func FuzzAgreesWithTheStandardLibrary(f *testing.F) {
	for seed, public := range []string{
		"", "09",
		"0900000000000000000000000000000000000000000000000000000000000080",
		"ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		// Points of low order, some not in canonical form.
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000080",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		decoded, _ := hex.DecodeString(public)
		f.Add(byte(seed), decoded)
	}
	f.Fuzz(func(t *testing.T, seed byte, public []byte) {
		got, _ := X25519.GenerateKeypair(rand.NewChaCha8([32]byte{seed}))
		want, _ := noise.DH25519.GenerateKeypair(rand.NewChaCha8([32]byte{seed}))
		if !bytes.Equal(got.Public, want.Public) {
			t.Fatalf("public key %x, want %x", got.Public, want.Public)
		}
		shared, err := X25519.DH(got.Private, public)
		wantShared, wantErr := noise.DH25519.DH(want.Private, public)
		if !bytes.Equal(shared, wantShared) || (err == nil) != (wantErr == nil) {
			t.Errorf("got %x, %v; want %x, %v", shared, err, wantShared, wantErr)
		}
	})
}

func BenchmarkKeyAndExchange(b *testing.B) {
	for name, function := range map[string]noise.DHFunc{"ours": X25519, "standard": noise.DH25519} {
		b.Run(name, func(b *testing.B) {
			random := rand.NewChaCha8([32]byte{})
			for b.Loop() {
				key, _ := function.GenerateKeypair(random)
				_, _ = function.DH(key.Private, key.Public)
			}
		})
	}
}
