package flow

import (
	"bytes"
	"testing"
)

func TestAFrameOfALaterKindIsSkippedAndGoesNoFurther(t *testing.T) {
	for kind := firstLaterKind; kind < 128; kind++ {
		c := newChain()
		near, far := c.open()
		c.step(10)
		near.Write([]byte("data"))
		buf := make([]byte, 1400)
		plain := bytes.Clone(buf[:c.switches[0].Fill(ahead, buf)])
		if err := c.switches[1].Receive(back, append([]byte{byte(kind), 0, 4, 'm', 'a', 'r', 'k'}, plain...)); err != nil {
			t.Fatalf("kind %d: %v", kind, err)
		}
		onward := buf[:c.switches[1].Fill(ahead, buf)]
		if err := c.switches[2].Receive(back, onward); err != nil || !bytes.Equal(onward, plain) || far.Buffered() != len("data") {
			t.Fatalf("kind %d: %q went on as %q: %v", kind, plain, onward, err)
		}
	}
}
