package holders

import (
	"testing"
	"time"
)

func TestAFollowerThatIsAloneWaitsForItsFriendsWordButNotForEver(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		for _, slow := range []bool{false, true} {
			second.stop()
			second.slowFriends.Store(slow)
			second.start()
			time.Sleep(longestLag - time.Second)
			if second.takesVisitors() == slow {
				t.Errorf("with slow friends %v, it serves or waits wrongly", slow)
			}
			time.Sleep(longestLag / 2)
			second.serves("one")
		}
	})
}
