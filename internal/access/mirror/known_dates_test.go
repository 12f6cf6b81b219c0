//go:build unix

package mirror

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestARestoreGivesNoLaterVersionThatASlowClockHasDated(t *testing.T) {
	// The follower has last heard ten minutes before the edit that there was none.
	givesLater := func(behind, before time.Duration) (later bool) {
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
	if givesLater(0, 3*time.Minute) || givesLater(0, 20*time.Second) {
		t.Fatal("a right clock gives the later version")
	}
	var breach error
	if far, near := givesLater(5*time.Minute, 3*time.Minute), givesLater(40*time.Second, 20*time.Second); far || near {
		breach = fmt.Errorf("the later version passes for sure: %v with a clock 5 minutes slow, and %v with one 40 s slow", far, near)
	}
	knownbug.Expect(t, "history-misdated", breach)
}
