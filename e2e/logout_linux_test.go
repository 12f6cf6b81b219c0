package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// logind empties a user's part of /dev/shm at the last logout.
func TestALogoutDoesNotPassForAStartOfTheMachine(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend := newPair(t)
		w.publishEssays(owner)
		link := w.run(owner, "link", "add", "essays", "ben")
		time.Sleep(5 * time.Second)
		state, err := os.ReadFile(filepath.Join(owner.Dir, "state.json"))
		w.check(err)
		memos, _ := filepath.Glob(fmt.Sprint("/dev/shm/wick-", os.Geteuid(), "/*"))
		removed := false
		for _, memo := range memos {
			if text, _ := os.Readlink(memo); text == fmt.Sprintf("%x", sha256.Sum256(state)) {
				removed = os.Remove(memo) == nil
			}
		}
		if !removed {
			t.Skip("this machine keeps no memos")
		}
		friend.Kill()
		time.Sleep(time.Minute)
		if again := w.run(owner, "link", "add", "essays", "ben"); again != link {
			t.Errorf("it prints %q", again)
		}
	})
}
