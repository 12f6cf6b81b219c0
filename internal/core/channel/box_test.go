package channel

import (
	"math/rand/v2"
	"testing"

	"lanternwick.org/wick/internal/core/curve"
)

func TestAnUnboxerOpensABoxOnlyWithItsKeyWhicheverItUsedLast(t *testing.T) {
	var u Unboxer
	box, err := Box(rand.NewChaCha8([32]byte{}), curve.Public([32]byte{1: 1}), nil, []byte("a request"))
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []byte{1, 1, 2, 1, 0} {
		if content, _ := u.Unbox([32]byte{1: key}, nil, box); (string(content) == "a request") != (key == 1) {
			t.Errorf("key %d gave %q", key, content)
		}
	}
}
