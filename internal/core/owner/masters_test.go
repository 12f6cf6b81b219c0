package owner

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/long"
)

// A friend who withheld the lock could otherwise look for the blocks that sign next.
func TestALostLockChangesNoBeaconsTimeAndBringsNoHello(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	signed := func(loses bool) (times []time.Duration) {
		r := newRig(t)
		r.owner.Sessions.Send = func(claim.Link, session.Try, func(session.Note) []byte) session.Way {
			t.Fatal("the owner visits its own block")
			return nil
		}
		var blocks []claim.Address
		for n := range byte(8) {
			block, h := holding(n, 1, 2)
			r.hold(h)
			blocks = append(blocks, block)
		}
		r.Pass(time.Hour)
		if loses {
			r.owner.Vault.Heed(slotkey.Imminent) // and no friend gives the lock back
		}
		r.owner.Vault.Heed(slotkey.Awake)
		if r.Pass(time.Minute); r.owner.blocks[blocks[0]].holder.Keys.Need().Locked != loses {
			t.Fatal("the lock is not as the test wants it")
		}
		r.Pass(24 * time.Hour)
		for _, block := range blocks {
			times = append(times, r.signedAt[block].Round(time.Minute))
		}
		return times
	}
	if kept, lost := signed(false), signed(true); !slices.Equal(kept, lost) {
		t.Errorf("beacons come at %v, and without the lock at %v", kept, lost)
	}
}
