package replica

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func FuzzArbiters(f *testing.F) {
	f.Add(must(arbiters{{1}, {2}, {3}}.MarshalText()))
	f.Fuzz(func(t *testing.T, text []byte) {
		var read, again arbiters
		if read.UnmarshalText(text) == nil && (again.UnmarshalText(must(read.MarshalText())) != nil || !slices.Equal[[]claim.Address](read, again)) {
			t.Errorf("%v came back as %v", read, again)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
