package holders

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// The follower's return races the first holder's signpost, which wins two times in three. The follower then refuses
// the file, which is the open part of restarted-follower-refuses-an-edit. So this goes on until the follower has won once.
func TestAFileStaysUpThoughItWasEditedAsItsFollowerReturned(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		for range 60 {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			second.copiesNothing()
			back := second.cutOff()
			time.Sleep(20 * time.Second)
			back()
			first.edit("later")
			second.hearsAllOf(first)
			hasSignpost := !second.view().AllAcknowledged()
			first.stop()
			time.Sleep(time.Minute)
			reply := second.get("/a.txt")
			second.stop()
			switch {
			case hasSignpost && reply.Code != http.StatusServiceUnavailable:
				t.Fatalf("after a signpost, a reader gets %d and %q", reply.Code, reply.Body)
			case hasSignpost:
			case reply.Code != http.StatusOK || reply.Body.String() != "one":
				t.Fatalf("a reader gets %d and %q", reply.Code, reply.Body)
			default:
				return
			}
		}
		t.Fatal("the signpost has always come first")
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
