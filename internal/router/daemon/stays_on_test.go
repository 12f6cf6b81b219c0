package daemon

import (
	"testing"
	"time"
)

func TestAFriendStaysOnUntilItIsAwayForAnHour(t *testing.T) {
	for _, away := range []time.Duration{time.Minute, 2 * time.Hour} {
		var f friend
		f.setUp(time.Second, true)
		early := f.staysOn(wholeDay / 2)
		f.setUp(wholeDay, false)
		back := wholeDay + away
		during := f.staysOn(back)
		f.setUp(back, true)
		if brief := away < time.Hour; early || during != brief || f.staysOn(back+time.Hour) != brief || !f.staysOn(back+wholeDay) {
			t.Errorf("an absence of %v is misjudged", away)
		}
	}
}
