//go:build unix

package history

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
)

// earlierFollower has the copy that release 0.6.0 made on real routers. Its site was rekeyed at 22:03, and an erasure of diary.txt waits.
func (s *stage) earlierFollower(change func(folder string)) *follower {
	link, err := claim.ParseLink("e7opmnl3whjobkxufl3nbzydwxyehwoen6wieuor2i5wyojm4eywcugijrlpwpq.wick")
	must(s, err)
	f := &follower{stage: s, folder: s.TempDir(), site: link.Block.Host()}
	must(s, os.CopyFS(f.folder, os.DirFS("testdata/0.6.0")))
	change(f.folder)
	f.stand(Standing{})
	f.start(false)
	s.followers = append(s.followers, f)
	s.Cleanup(func() { f.stop() })
	return f
}

func thatDay(minute, second int) time.Time {
	return time.Date(2027, 1, 9, 22, minute, second, 0, time.UTC)
}

func TestAHistoryOfRelease060OpensWhole(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.earlierFollower(func(string) {})
		later := func() {
			s.expectPast(thatDay(2, 35), files{"harbour.txt": "second draft", "notes/quay.txt": "quay"})
			s.expectPast(thatDay(4, 29), files{"harbour.txt": "third draft", "notes/quay.txt": "quay"})
			s.expectDoubt(thatDay(2, 15), true, "harbour.txt")
			if past, _ := s.restore(thatDay(3, 32), s.key()); past.Sure {
				s.Errorf("it is sure of a lapse: %+v", past)
			}
		}
		s.expectPast(thatDay(1, 24), files{"diary.txt": "candid", "harbour.txt": "first draft", "notes/quay.txt": "quay"})
		f.stand(Standing{Version: 16558366554746285137, Rank: 139, Invitation: "a971dc733b7d10da"})
		f.skip(0, false) // which carries out the erasure, and seals the rest
		f.expectBin()
		f.expectNoTrace("diary")
		s.expectPast(thatDay(1, 24), files{"harbour.txt": "first draft", "notes/quay.txt": "quay"})
		later()
	})
}

func TestAnEarlierReleaseAnswersForNoTimeThatItHasNotWatched(t *testing.T) {
	for name, text := range map[string]string{
		mirror.OrdersFile: fmt.Sprintf(`{"version":1,"began":%d}`, thatDay(0, 49).UnixMilli()),
		expiredFile:       "2027-01-10",
	} {
		onStage(t, func(s *stage) {
			s.earlierFollower(func(folder string) { must(s, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600)) })
			if past, got := s.restore(thatDay(1, 24), nil); past.Sure || len(got) != 3 {
				s.Errorf("with %s it gives %q, %+v", text, got, past)
			}
		})
	}
}
