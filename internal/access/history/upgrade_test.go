//go:build unix

package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
)

// earlierFollower has the copy that release 0.6.0 made on real routers. Its site was rekeyed at 22:03, and an erasure of diary.txt waits.
func (s *stage) earlierFollower(change func(folder string)) *follower {
	return s.followerOf("0.6.0", "e7opmnl3whjobkxufl3nbzydwxyehwoen6wieuor2i5wyojm4eywcugijrlpwpq.wick", change)
}

func (s *stage) followerOf(release, host string, change func(folder string)) *follower {
	link, err := claim.ParseLink(host)
	must(s, err)
	f := &follower{stage: s, folder: s.TempDir(), site: link.Block.Host()}
	must(s, os.CopyFS(f.folder, os.DirFS("testdata/"+release)))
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

// The copy that release 0.7.0 made on real routers has 8 sealed versions. Two erasures wait: a command's of diary.txt, which names
// two sealed ones, and a repeated one of letters. The diary and both letters were saved again after those orders.
const host070 = "c2lwymfkrpldfuuhihko54oascysr3rikw3ldvqf5sjqoocurz3dxfevcm4jtmiy4r.wick"

var standing070 = Standing{Version: 10297551183685877761, Rank: 108, Invitation: "bf43cfa59439469a"}

func (f *follower) sealedNames() (names []string) {
	paths, _ := filepath.Glob(filepath.Join(f.folder, mirror.SealedFolder, "*", "2027-01-10", "*"))
	for _, path := range paths {
		names = append(names, filepath.Base(path)[:2])
	}
	return names
}

func TestErasuresOfRelease070KeepTheirDatesAndTakeWhatTheyWouldHave(t *testing.T) {
	for _, sealsFirst := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f := s.followerOf("0.7.0", host070, func(string) {})
			site, waiting := read(s, f.folder), f.Waiting("")
			if len(waiting) != 2 || waiting[0].Due.Format(time.RFC3339) != "2027-02-18T14:57:02Z" || waiting[1].Path != "letters" {
				s.Fatalf("%+v wait", waiting)
			}
			f.expectBin("diary.txt=plain diary", "novel.txt=plain novel", "diary.txt=present diary", "letters/june.txt=present june", "letters/may.txt=candid may")
			if sealsFirst {
				f.skip(0, false)
			}
			f.stand(standing070)
			time.Sleep(5 * time.Second)
			if !sealsFirst {
				f.expectBin("novel.txt=plain novel", "diary.txt=present diary", "letters/june.txt=present june")
				f.skip(0, false)
			}
			if left := f.sealedNames(); !slices.Equal(left, []string{"QR", "TY", "X6", "YH", "YM", "ZG"}) || len(f.Waiting("")) > 0 || !maps.Equal(read(s, f.folder), site) {
				s.Errorf("%q are left, %+v wait, and the copy has %q", left, f.Waiting(""), read(s, f.folder))
			}
			want := files{"diary.txt": "present diary", "novel.txt": "present novel", "letters/june.txt": "present june", "lamps.txt": "lamps", "oil.txt": "oil", "quay.txt": "quay"}
			if past, got := s.restore(time.Date(2027, 2, 11, 14, 56, 58, 0, time.UTC), s.key()); !maps.Equal(got, want) || !past.Sure || !past.Erased {
				s.Errorf("a restore gives %q, %+v", got, past)
			}
		})
	}
}

func TestAnOrderThatAFirstHolderOfRelease070HasStoredIsStillTaken(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.followerOf("0.7.0", host070, func(folder string) {
			text, err := os.ReadFile(filepath.Join(folder, mirror.OrdersFile))
			var stored struct{ Erasures []Order }
			must(s, errors.Join(err, json.Unmarshal(text, &stored)))
			must(s, os.WriteFile(filepath.Join(folder, mirror.OrdersFile), bytes.Replace(text, []byte(`"erasures"`), []byte(`"never had"`), 1), 0o600))
			s.orders = stored.Erasures
		})
		f.stand(standing070)
		time.Sleep(5 * time.Second)
		f.stop()
		time.Sleep((ErasureDays + 1) * day)
		f.start(false)
		f.expectBin("novel.txt=plain novel", "diary.txt=present diary", "letters/june.txt=present june")
	})
}
