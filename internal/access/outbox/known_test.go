package outbox

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/inboxtest"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// sendAgainAfter fails if a file becomes a second delivery, although the member has never been told of the first.
func sendAgainAfter(t *testing.T, days int) (second error) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		o := In(inboxtest.NewDisk(1), t.TempDir())
		first, err := add(o, "host", "text")
		first.Delivered = time.Now()
		if err = errors.Join(err, o.note(first)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Duration(days) * 24 * time.Hour)
		go NewCourier(t.Context(), o, &hostileMesh{}).Run(rand.New(rand.NewPCG(1, 1)), func(error) {})
		time.Sleep(time.Hour)
		if again, err := add(o, "host", "text"); err != nil {
			t.Fatal(err)
		} else if again.Delivered.IsZero() {
			second = errors.New("the file is to be delivered again")
		}
	})
	return second
}

func TestSendingAgainWithinAWeekMakesNoSecondCopy(t *testing.T) {
	if err := sendAgainAfter(t, 6); err != nil {
		t.Error(err)
	}
}

func TestSendingAgainAfterAWeekMakesNoSecondCopy(t *testing.T) {
	knownbug.Expect(t, "send-after-a-week-makes-a-second-copy", sendAgainAfter(t, 8))
}
