package erasure

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnyParitiesRestoreAsManySymbols(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 300 {
		const size = 45
		group := make([][]byte, 1+random.IntN(MaxSymbols))
		for i := range group {
			group[i] = make([]byte, random.IntN(size+3)) // a few are too long, and so count as empty
			_, _ = source.Read(group[i])
		}
		missing := random.Perm(len(group))[:random.IntN(min(len(group), MaxParities)+1)]
		var parities []Parity
		for _, index := range random.Perm(MaxParities)[:max(len(missing), 1)] {
			parities = append(parities, Parity{index, make([]byte, size)})
			Encode(parities[len(parities)-1].Bytes, index, group)
		}
		rest := slices.Clone(group)
		for _, place := range missing {
			rest[place] = nil
		}
		restored := Restore(rest, missing, parities)
		for i, place := range missing {
			want := make([]byte, size)
			if len(group[place]) <= size {
				copy(want, group[place])
			}
			if !bytes.Equal(restored[i], want) {
				t.Fatalf("with %d of %d missing, symbol %d is %x, and not %x", len(missing), len(group), place, restored[i], want)
			}
		}
	}
}

func TestNeededIsTheFewestThatSuffice(t *testing.T) {
	const loss, failure, trials = 0.05, 0.02, 20_000
	random := rand.New(rand.NewPCG(1, 1))
	failing := func(symbols, parities int) (share float64) {
		for range trials {
			lost := 0
			for range symbols + parities {
				if random.Float64() < loss {
					lost++
				}
			}
			if lost > parities {
				share += 1.0 / trials
			}
		}
		return share
	}
	for _, symbols := range []int{1, 10, MaxSymbols} {
		n := Needed(symbols, loss, failure)
		if with, fewer := failing(symbols, n), failing(symbols, n-1); with > failure || fewer < failure {
			t.Errorf("%d symbols fail %.3f of the time with %d parities, and %.3f with one fewer", symbols, with, n, fewer)
		}
	}
}

func BenchmarkEncodeAFullGroup(b *testing.B) {
	const size, parities = 1440, 16
	group, parity := make([][]byte, MaxSymbols), make([]byte, size)
	for i := range group {
		group[i] = bytes.Repeat([]byte{byte(i)}, size)
	}
	b.SetBytes(MaxSymbols * size)
	for b.Loop() {
		for index := range parities {
			Encode(parity, index, group)
		}
	}
}
