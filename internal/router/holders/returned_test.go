package holders

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFileStaysUpThoughItWasEditedAsItsFollowerReturned(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		back := second.cutOff()
		time.Sleep(20 * time.Second)
		back()
		first.edit("later")
		second.hearsAllOf(first)
		first.stop()
		time.Sleep(time.Minute)
		if code := second.get("/a.txt").Code; code != http.StatusOK {
			t.Errorf("a reader gets %d", code)
		}
	})
}

func TestAFileStaysUpThoughItWasEditedAsOneOfTwoFollowersReturned(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		second.serves("one")
		second.copiesNothing()
		back := second.cutOff()
		time.Sleep(20 * time.Second)
		back()
		first.edit("later")
		second.hearsAllOf(first)
		first.stop()
		time.Sleep(time.Minute)
		if code := second.get("/a.txt").Code; code != http.StatusOK {
			breach = fmt.Errorf("a reader gets %d", code)
		}
	})
	knownbug.Expect(t, "restarted-follower-refuses-an-edit", breach)
}
