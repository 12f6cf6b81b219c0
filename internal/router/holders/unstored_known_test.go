package holders

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAPageThatIsHeldBackAfterAnUnstoredEditIsMissingAndNotRefused(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.forgetful.Store(true)
		first.write("b.html", "a draft")
		if time.Sleep(time.Minute); second.shows("b.html") != "a draft" {
			t.Fatal("the follower lacks the page")
		}
		first.stop()
		first.forgetful.Store(false)
		first.write("b.html", `<!doctype html><head><meta name="author" content="Ada Lovelace"></head>`)
		first.start()
		time.Sleep(time.Minute)
		var breach error
		for _, h := range []*holder{first, second} {
			switch shown := h.shows("b.html"); shown {
			case denied:
			case "":
				breach = fmt.Errorf("with both routers up, the page has the status %d", h.get("/b.html").Code)
			default:
				t.Fatalf("a reader gets %q", shown)
			}
		}
		knownbug.Expect(t, "edit-after-a-full-disk-is-refused", breach)
	})
}
