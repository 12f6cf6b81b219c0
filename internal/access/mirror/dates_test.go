//go:build unix

package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// givesLater reports whether a restore to some time before an edit is sure of that edit. The follower has last heard ten minutes before that there was none.
func givesLater(t *testing.T, behind, before time.Duration) (later bool) {
	onStage(t, func(s *stage) {
		s.follower("")
		s.put(files{"edited": "1", "still": "1"})
		time.Sleep(10 * time.Minute)
		asked, to := time.Now().Add(-before), s.TempDir()
		s.change(func(h *edition.Holder) {
			h.SetTime(time.Now().Add(-behind))
			h.Scan(edition.Scan{Found: []edition.Found{{Name: "edited", Content: s.first.keep("2")}}})
		})
		time.Sleep(2 * time.Minute)
		past, _ := s.restore(asked, to)
		text, err := os.ReadFile(filepath.Join(to, "edited"))
		if err != nil {
			s.Fatal(err)
		}
		later = string(text) == "2" && len(past.Unsure) == 0
	})
	return later
}

func TestARestoreGivesNoLaterVersionThatASlowClockHasDated(t *testing.T) {
	for _, behind := range []time.Duration{0, 40 * time.Second, 5 * time.Minute} {
		for _, before := range []time.Duration{20 * time.Second, 3 * time.Minute} {
			if givesLater(t, behind, before) {
				t.Errorf("with a clock that is %v slow, a version from %v later passes for sure", behind, before)
			}
		}
	}
}

func TestARestoreIsRightThoughTheClockWasSecondsSlow(t *testing.T) {
	var breach error
	if givesLater(t, 10*time.Second, 5*time.Second) {
		breach = errors.New("a version from 5 s later passes for sure")
	}
	knownbug.Expect(t, "history-is-seconds-off", breach)
}
