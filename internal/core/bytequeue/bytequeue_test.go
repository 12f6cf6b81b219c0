package bytequeue_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"lanternwick.org/wick/internal/core/bytequeue"
)

func TestAgainstASlice(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var q bytequeue.Queue
	var model []byte
	for range 5000 {
		p := make([]byte, random.IntN(1<<random.IntN(15)))
		switch offset := random.IntN(len(model) + 1); random.IntN(3) {
		case 0:
			_, _ = source.Read(p)
			q.Write(p)
			model = append(model, p...)
		case 1:
			if n := q.Peek(p, offset); !bytes.Equal(p[:n], model[offset:min(len(model), offset+len(p))]) {
				t.Fatal("Peek differs")
			}
		case 2:
			n := q.Read(p)
			if !bytes.Equal(p[:n], model[:min(len(model), len(p))]) {
				t.Fatal("Read differs")
			}
			model = model[n:]
		}
		if q.Len() != len(model) {
			t.Fatal(q.Len(), len(model))
		}
		if memory := q.Memory(); memory < len(model) || memory > len(model)+len(model)/100+34<<10 || len(model) == 0 && memory > 0 {
			t.Fatalf("%d bytes are said to take %d", len(model), memory)
		}
	}
}
