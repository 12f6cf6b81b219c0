package leg

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAFloodAtAFullDoorPushesNoNewOwnerOut(t *testing.T) {
	long.Test(t)
	r := newRig(t)
	r.room = 64
	var breach error
	for i := range 100 {
		const owner = 40
		r.guest(i, i)
		r.pass(10 * time.Millisecond)
		if i > owner && !r.held[numbered(owner).ID()] {
			breach = errors.New("the door has dropped the owner's tether")
		}
	}
	knownbug.Expect(t, "flood-pushes-a-new-owner-out", breach)
}
