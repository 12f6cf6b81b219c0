package owner

import (
	"maps"
	"testing"

	"lanternwick.org/wick/internal/core/keylist"
)

func FuzzStoredOpeners(f *testing.F) {
	f.Add(encodeOpeners(map[openerName]keylist.Opener{{1}: {2}, {3}: {4}}))
	f.Add([]byte(openersMagic))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if made := decodeOpeners(raw); !maps.Equal(made, decodeOpeners(encodeOpeners(made))) {
			t.Errorf("%d openers are not stored as they were read", len(made))
		}
	})
}
