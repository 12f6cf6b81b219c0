//go:build unix

package mirror

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

// expectPastOrWord wants each file as it was, or else named. It returns how many were named.
func (s *stage) expectPastOrWord(at time.Time, want files) int {
	s.Helper()
	folder := s.TempDir()
	past, _ := s.restore(at, folder)
	got, named := read(s, folder), slices.Concat(past.Missing, past.Unsure)
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want)) {
		if got[name] != want[name] && !slices.Contains(named, name) {
			s.Errorf("at %v %s was %q, but is restored as %q without a word", at, name, want[name], got[name])
		}
	}
	return len(named)
}

// returnAfter has the follower off during some changes. It starts with the edition that it had stored, and then hears of them.
func (f *follower) returnAfter(changes func()) {
	f.away = true
	stored := f.stage.holder
	changes()
	f.stage.holder, stored = stored, f.stage.holder
	f.restart()
	f.stage.holder, f.away = stored, false
	f.stage.put(nil)
}

func TestARestoreNamesAVersionThatARestartOfTheFirstHolderHasFollowed(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1", "still": "1"})
		var then time.Time
		f.returnAfter(func() {
			then = s.put(files{"a": "2"})
			s.holder.Begin(edition.Run{2})
			s.put(files{"a": "3"})
		})
		if s.expectPastOrWord(then, files{"a": "2", "still": "1"}) != 1 {
			s.Error("only that file should be named")
		}
	})
}

func TestARestoreNamesChangesThatWereUndone(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1", "still": "1"})
		var then time.Time
		f.returnAfter(func() {
			then = s.put(files{"a": "2", "brief": "1"})
			s.put(files{"a": "1"}, "brief")
		})
		f.restart()
		s.expectPastOrWord(then, files{"a": "2", "brief": "1", "still": "1"})
	})
}

func TestARestoreNamesWhatTheEditionHadAndTheCopyDidNot(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1", "still": "1"})
		f.stop() // as if its disk were away, while its router stores each edition
		then := s.put(files{"a": "2", "brief": "1"})
		after := s.put(files{"a": "3"}, "brief")
		f.start()
		s.expectPastOrWord(then, files{"a": "2", "brief": "1", "still": "1"})
		s.expectPast(after.Add(time.Second), files{"a": "3", "still": "1"})
	})
}

func TestARestoreNamesWhatACopyThatCannotWriteHasMissed(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1"})
		f.stop() // it still hears of each change, and answers
		then := s.put(files{"a": "2", "brief": "1"})
		s.put(files{"a": "3"}, "brief")
		s.expectPastOrWord(then, files{"a": "2", "brief": "1"})
	})
}

func TestAVersionOutlastsACrashBetweenItsMoveAndItsLine(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		then := s.put(files{"edited": "1", "deleted": "2", "b": "3", "c": "4"})
		f.stop()
		after := s.put(files{"edited": "later"}, "deleted")
		write(s, f.Folder, files{daysAgo(0) + "edited": "1", daysAgo(0) + "deleted": "2", "edited": "later"})
		must(s, os.Remove(filepath.Join(f.Folder, "deleted")))
		time.Sleep(time.Second)
		f.start()
		s.expectPast(then, files{"edited": "1", "deleted": "2", "b": "3", "c": "4"})
		s.expectPast(after, files{"edited": "later", "b": "3", "c": "4"})
	})
}

func TestTheRecordForgetsNoVersionThatTheHistoryCannotStore(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		then := s.put(files{"a": "1"})
		day := filepath.Join(f.Folder, dayFile(time.Now()))
		must(s, os.Mkdir(day, 0o700)) // which takes no line
		s.put(files{"a": "2"})
		f.stop()
		must(s, os.Remove(day))
		f.start()
		s.expectPast(then, files{"a": "1"})
	})
}

func TestEveryRestoreIsRightOrSaysThatItMayNotBe(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		onStage(t, func(s *stage) {
			random, f, site, had := rand.New(rand.NewPCG(seed, 0)), s.follower(""), files{}, map[time.Time]files{}
			edit := func() {
				name := fmt.Sprint("page", random.IntN(4))
				if random.IntN(6) == 0 {
					s.holder.Begin(edition.Run{byte(random.Uint32()), byte(len(had)), 1})
				}
				if random.IntN(4) == 0 {
					delete(site, name)
					had[s.delete(name)] = maps.Clone(site)
				} else {
					site[name] = fmt.Sprint(name, " in draft ", random.IntN(4))
					had[s.put(files{name: site[name]})] = maps.Clone(site)
				}
			}
			some := func() {
				for range 1 + random.IntN(3) {
					edit()
				}
			}
			site["still"] = "1"
			s.put(site)
			for range 10 {
				switch random.IntN(5) {
				case 0:
					f.returnAfter(some)
				case 1:
					f.stop()
					some()
					f.start()
				case 2:
					s.first.answer(fmt.Sprint("page", random.IntN(5)), away)
				default:
					some()
				}
			}
			s.first.answer("", func(http.ResponseWriter, *http.Request) bool { return false })
			time.Sleep(2 * longestRest)
			for at, want := range had {
				s.expectPastOrWord(at, want)
			}
			s.expectPast(time.Now(), site)
		})
	}
}

func TestDamageIsNeverGivenOutAgainAndIsRepaired(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "right"})
		f.stop()
		write(s, f.Folder, files{"a": "wrong"})
		root, err := os.OpenRoot(f.Folder)
		must(s, err)
		defer root.Close()
		had := f.record.get("a")
		stamp, err := (&pass{Copy: f.Copy, root: root}).stampAt("a")
		must(s, err)
		had.stamp = checksum(stamp) // a bad disk changes no time
		must(s, appendTo(root, recordFile, had.line()))
		s.first.answer("a", away)
		f.start()
		f.Recheck("a")
		for range 2 {
			if file, err := f.Open("a", sha256.Sum256([]byte("right"))); err == nil {
				file.Close()
				s.Error("the damaged file is given out")
			}
			synctest.Wait()
			f.restart()
		}
		s.first.answer("other", away)
		time.Sleep(2 * longestRest)
		f.expect(files{"a": "right"})
	})
}

func TestAnErasureNamesEveryOtherPathWithItsTextAndTakesNone(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		then := s.put(files{"2026/diary": "secret", "current/diary": "secret", "last year": "secret", "a": "1", "b": "2", "c": "3", "d": "4"})
		s.delete("last year")
		time.Sleep(time.Hour)
		s.delete("2026/diary", "current/diary", "a")
		r, err := Recall(s.Context(), f.remote(), "", time.Time{}, 0)
		if spared := r.Spared("2026/diary", false); err != nil || !slices.Equal(spared, []string{"current/diary", "last year"}) {
			s.Errorf("it would spare %q, %v", spared, err)
		}
		_, err = Erase(s.Context(), f.OwnSource(), "2026/diary", time.Now())
		must(s, err)
		f.expectBin("last year=secret", "a=1", "current/diary=secret")
		f.restart()
		if past, _ := s.restore(then, s.TempDir()); !past.Erased {
			s.Errorf("a restore does not tell of it: %+v", past)
		}
	})
}

func TestAHistoryWithOrdersOfVersion1CarriesOn(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		began := time.Now()
		first := s.put(files{"a": "1", "b": "2", "c": "3"})
		second := s.delete("a", "b")
		losses := f.history.orders.Losses
		f.stop()
		write(s, f.Folder, files{ordersFile: fmt.Sprintf(`{"version":1,"began":%d,"losses":[{"from":%d,"last":%q,"files":2}]}`, began.UnixMilli(), losses[0].From, losses[0].Last)})
		f.start()
		third := s.put(files{"c": "4"})
		s.expectPast(first, files{"a": "1", "b": "2", "c": "3"})
		s.expectPast(second, files{"c": "3"})
		s.expectPast(third, files{"c": "4"})
		if f.Report().Lost != 2 {
			s.Errorf("%+v", f.Report())
		}
	})
}

func TestAnUpgradeBringsNoErasedNameBack(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		began := time.Now()
		s.put(files{"a": "1", "b": "2", "c": "3"})
		then := s.put(files{"diary": "secret"})
		s.delete("diary")
		_, err := Erase(s.Context(), f.OwnSource(), "diary", time.Now())
		must(s, err)
		f.stop()
		write(s, f.Folder, files{ordersFile: fmt.Sprintf(`{"version":1,"began":%d}`, began.UnixMilli())})
		f.start()
		if past, _ := s.restore(then, s.TempDir()); !slices.Equal(past.Unsure, []string{someDeleted}) {
			s.Errorf("%+v", past)
		}
	})
}

func TestALapseBeginsAtTheLastWatchThoughLaterChangesAndACrashCameFirst(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		before := s.put(files{"a": "1"})
		time.Sleep(time.Minute)
		f.NoteWatched(time.Now())
		time.Sleep(time.Minute)
		gap := time.Now()
		time.Sleep(time.Minute)
		s.put(files{"b": "2"})
		f.restart()
		f.NoteLapse(time.Now().UnixMilli(), time.Now().UnixMilli(), nil)
		s.expectPast(before, files{"a": "1"})
		if past, _ := s.restore(gap, s.TempDir()); len(past.Unsure) == 0 {
			s.Error("it is sure of a time for which no first holder has spoken")
		}
	})
}
