package packed

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAMapAndItsSnapshotsAgreeWithPlainOnes(t *testing.T) {
	long.Test(t)
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		word := func() (text string) {
			for range random.IntN(4 + 2*int(seed%6)) {
				text += []string{"a", "b", "/", "\xff", strings.Repeat("long", 40)}[random.IntN(5)]
			}
			return text
		}
		var m Map
		plain, snapshots := map[string]string{}, map[*Map]map[string]string{}
		steps := 2000 << (seed % 6)
		for step := range steps {
			if random.IntN(steps/8) == 0 {
				snapshots[new(m)] = maps.Clone(plain)
				m.Fork()
			}
			key, value := word(), word()
			if random.IntN(steps*7/8) < step {
				for next := range m.From(key) {
					key = string(next)
					break
				}
				m.Delete(key)
				delete(plain, key)
			} else {
				m.Put(key, []byte(value))
				plain[key] = value
			}
		}
		snapshots[&m] = plain
		for m, plain := range snapshots {
			from, keys := word(), []string{}
			for key, value := range m.From(from) {
				keys = append(keys, string(key))
				if got, _ := m.Get(nil, string(key)); string(value) != plain[string(key)] || string(got) != string(value) {
					t.Fatalf("seed %d: %q has %q and %q, not %q", seed, key, value, got, plain[string(key)])
				}
			}
			want := slices.Sorted(maps.Keys(plain))
			at, has := slices.BinarySearch(want, from)
			if _, found := m.Get(nil, from); found != has || m.Len() != len(plain) || !slices.Equal(keys, want[at:]) {
				t.Fatalf("seed %d: from %q on it has %d keys of %d, not %d of %d", seed, from, len(keys), m.Len(), len(want[at:]), len(want))
			}
		}
	}
}
