package edition

import (
	"strings"
	"testing"
)

func FuzzToken(f *testing.F) {
	seal := [32]byte{1}
	good := Edition{}.Token(seal)
	for _, seed := range []string{good, good[:24], good + "00", "x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, token string) {
		if stamps, ok := OpenToken(seal, token); ok != strings.EqualFold(token, good) || len(stamps) > 0 {
			t.Errorf("it opens: %v, with %v", ok, stamps)
		}
	})
}
