package channel

import (
	"bytes"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

// Doors take the masks off, so the channel alone keeps a session from them.
func TestADoorCanNeitherReadNorChangeARecord(t *testing.T) {
	const secret = "meet at the quay at ten"
	for _, changedBy := range []int{0, 1} {
		flows := flow.New(flow.Config{Loop: &sched.Loop{}})
		near, fromReader := flows.Pipe()
		far, fromHolder := flows.Pipe()
		door := []*flow.End{fromReader, fromHolder}
		overhear := func(side int) []byte {
			record, ok := door[side].ReadRecord()
			if !ok || bytes.Contains(record, []byte(secret[:8])) {
				t.Fatalf("from side %d the door got %q", side, record)
			}
			return slices.Clone(record)
		}
		reader, _ := Dial(near, source(), &current, 0, []byte(secret))
		holder, _, err := Answer(far, source(), key, overhear(0))
		if err != nil {
			t.Fatal(err)
		}
		ends := []*Channel{reader, holder}
		for _, side := range []int{1, 0, 1, 0} {
			ends[side].Send([]byte(secret))
			door[1-side].WriteRecord(overhear(side))
			if got, _ := ends[1-side].Next(); string(got) != secret {
				t.Fatalf("from side %d came %q", side, got)
			}
		}
		ends[changedBy].Send([]byte(secret))
		changed := overhear(changedBy)
		changed[0] ^= 1
		door[1-changedBy].WriteRecord(changed)
		if got, ok := ends[1-changedBy].Next(); ok {
			t.Errorf("a changed record from side %d was opened as %q", changedBy, got)
		}
	}
}
