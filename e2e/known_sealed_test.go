package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAnOldDiskKeepsWhatWasSetJustBeforeAKill(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend := newPair(t)
		putBack := w.copyDisk(owner)
		w.run(owner, "set", "limit_mbit", "60")
		time.Sleep(45 * time.Second)
		friend.Kill() // so that no page can leave between the command and the kill
		w.run(owner, "set", "limit_mbit", "50")
		putBack()
		w.check(friend.Start(w.ctx))
		var breach error
		if strings.Contains(w.shows(owner, "set limit_mbit", "= [56]0"), "= 60") {
			breach = errors.New("the last setting is lost")
		}
		knownbug.Expect(t, "old-disk-loses-what-no-friend-has", breach)
	})
}
