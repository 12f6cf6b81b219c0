package outbox

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/inboxtest"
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
	if err := sendAgainAfter(t, 8); err != nil {
		t.Error(err)
	}
}

func TestAFingerprintNamesNothingAndStandsForOneDeliveryUntilTheMemberIsTold(t *testing.T) {
	o := In(inboxtest.NewDisk(1), t.TempDir())
	first, err := add(o, "host", "text")
	first.Delivered = time.Now()
	if err = errors.Join(err, o.note(first), o.expire(first)); err != nil {
		t.Fatal(err)
	}
	files, _ := os.ReadDir(o.path)
	kept, _ := os.ReadFile(filepath.Join(o.path, files[0].Name()))
	if all := files[0].Name() + string(kept); len(files) != 1 || strings.Contains(all, "host") || strings.Contains(all, strconv.Quote(first.Name)) || strings.Contains(all, first.ID.String()) {
		t.Errorf("%d files stay, and the first is %s", len(files), all)
	}
	for _, other := range [][2]string{{"other", "text"}, {"host", "tent"}} {
		if e, err := add(o, other[0], other[1]); err != nil || !e.Delivered.IsZero() || o.Remove(e.ID) != nil {
			t.Errorf("%v passes for delivered, or fails: %v", other, err)
		}
	}
	again, err := add(o, "host", "text")
	s, unbegun := o.Begin()
	if err = errors.Join(err, unbegun); err != nil || again.ID != first.ID {
		t.Fatalf("it is another delivery, or fails: %v", err)
	}
	s.Told(again)
	if anew, err := add(o, "host", "text"); err != nil || !anew.Delivered.IsZero() || o.Remove(anew.ID) != nil {
		t.Errorf("a member who has been told cannot send it anew: %v", err)
	}
	s.End()
	if files, _ := os.ReadDir(o.path); len(files) > 0 {
		t.Errorf("%v stay", files)
	}
}
