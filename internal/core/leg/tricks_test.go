package leg

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestForgedBranchesExcuseNoFriendsSilence(t *testing.T) {
	r := newRig(t)
	g, behindFriend := r.guest(1), new(backlog)
	r.pass(time.Second)
	g.Leg().backlog = behindFriend // a router's own door has none
	for range 10 {
		r.host.clients[g.name].leg.channel.End.Branch().WriteRecord(make([]byte, 100))
	}
	r.pass(time.Second)
	var breach error
	if excused := behindFriend.endsAt - r.Loop.Now(); excused > slowestStart {
		breach = fmt.Errorf("ten branches without the leg's key excuse it for %v", excused)
	}
	knownbug.Expect(t, "hostile-leg-tricks", breach)
}
