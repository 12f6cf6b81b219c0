package reader

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestDeadBlocksThatASiteNamesLeaveTheEntry(t *testing.T) {
	r := newRig(t)
	first := r.send(0).entry
	var breach error
	for n := range 2 * missesAllowed {
		if r.link.Block[0] = byte(n); r.send(missedAfter).entry != first {
			breach = errors.New("a hello went by a second entry")
		}
	}
	knownbug.Expect(t, "dead-blocks-show-a-second-entry", breach)
}
