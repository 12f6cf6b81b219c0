package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/member/sealed"
)

// A script's next command may show in the mesh, as a claim does.
func TestAFriendCannotTellByAPageWhenACommandEnds(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend := newPair(t)
		var lastPage atomic.Int64
		friend.Kill()
		w.host.(*memhost.Host).Configure = func(_ string, config *node.Config) {
			receive := config.Sealed
			config.Sealed = func(in node.Sequence, message []byte) {
				if sealed.ReadPage(message) != nil {
					lastPage.Store(time.Now().UnixNano())
				}
				receive(in, message)
			}
		}
		w.check(friend.Start(w.ctx))
		w.steadyPace()
		const commands = 20
		var tied int // one in fifteen by chance
		for n := range commands {
			w.run(owner, "set", "limit_mbit", fmt.Sprint(50+n))
			if time.Since(time.Unix(0, lastPage.Load())) < 200*time.Millisecond {
				tied++
			}
		}
		if tied > commands/2 {
			t.Errorf("%d of %d commands end just after a page", tied, commands)
		}
	})
}
