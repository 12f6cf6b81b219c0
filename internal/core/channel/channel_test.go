package channel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

var (
	serving = claim.ServingKey{1}
	current = claim.BlockKey{2}.Sign(claim.Network{}, 1, serving)
	key, _  = NewKey(&current, serving)
)

func source() *rand.ChaCha8 { return rand.NewChaCha8([32]byte{}) }

func TestEveryByteOfAHelloIsAuthenticated(t *testing.T) {
	sealed, _ := Seal(source(), &current, 1, []byte("hello"))
	if _, got, err := Answer(nil, source(), key, sealed); string(got) != "hello" {
		t.Fatalf("got %q, %v", got, err)
	}
	for i := range sealed {
		changed := slices.Clone(sealed)
		changed[i] ^= 2
		if _, _, err := Answer(nil, source(), key, changed); err == nil {
			t.Errorf("a change to byte %d passed", i)
		}
	}
}

// The routers on a path can put any bytes in place of a hello, a reply and what follows.
func FuzzPath(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{0, 0, 0, 0})
	f.Add(append([]byte{0, 48, 9}, make([]byte, 51)...))
	f.Fuzz(func(t *testing.T, sent []byte) {
		if _, _, err := Answer(nil, source(), key, sent); err == nil {
			t.Error("a made-up hello was opened")
		}
		near, far := flow.New(flow.Config{Loop: &sched.Loop{}}).Pipe()
		c, _ := Dial(near, source(), &current, 0, nil)
		for range 3 {
			far.Write(slices.Clone(sent))
			if _, ok := c.Next(); ok {
				t.Error("a made-up record was opened")
			}
		}
		c.Send([]byte("request"))
	})
}
