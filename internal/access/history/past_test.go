//go:build unix

package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

func TestEveryEditionComesBack(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		f, site, had := s.follower(s.TempDir()), files{}, map[time.Time]files{}
		change := func(content files, deleted ...string) {
			maps.Copy(site, content)
			maps.DeleteFunc(site, func(name, _ string) bool { return slices.Contains(deleted, name) })
			had[s.put(content, deleted...)] = maps.Clone(site)
		}
		change(files{"a": "1", "d/b \xff%": "2", "empty": "", "film": strings.Repeat("reel", filelist.PieceSize/2+1), "log": "0"})
		change(files{"a": "edited", "new": "3"}, "empty")
		change(files{"moved": "2", "renamed": "3"}, "d/b \xff%", "new")
		f.skip(2, true)
		change(files{"moved": "edited too", "a/inner": "1"}, "a", "film")
		for i := range 10 {
			change(files{"log": fmt.Sprint("line ", i)})
		}
		for _, days := range []int{0, SealDays - 1, 2} { // so that none, some and all are sealed
			f.skip(days, true)
			for at, want := range had {
				s.expectPast(at, want)
			}
		}
		f.expectBin()
	})
}

func TestARestoreNamesWhatIsNotKept(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.withhold("never")
		then := s.put(files{"never": "came", "erased": "early", "kept": "1"})
		s.put(files{"never": "again", "kept": "2"}, "erased")
		binned, _ := filepath.Glob(filepath.Join(f.folder, mirror.BinFolder, "*/*/erased"))
		must(s, os.Remove(binned[0]))
		for range 2 {
			if past := s.expectDoubt(then, true, "never"); !slices.Equal(past.Missing, []string{"erased"}) || len(past.Files) != 1 {
				s.Errorf("%+v", past)
			}
			s.put(nil, "never")
			f.skip(SealDays+2, true)
		}
	})
}

func TestARestoreIsSureOfAnAbsenceOnlyIfNothingChanged(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		site := files{"undone": "1", "once": "1", "still": "1"}
		s.put(site)
		f.away.Store(true)
		quiet := s.put(nil)
		s.expectDoubt(quiet, false, "once", "still", "undone")
		f.away.Store(false)
		f.skip(1, true)
		s.expectPast(quiet, site)

		witness := s.follower(s.TempDir())
		f.stop()
		left := time.Now()
		then := s.put(files{"undone": "2", "once": "2", "brief": "1"})
		s.put(files{"undone": "1"}, "brief")
		f.start(true)
		s.expectPast(then, files{"undone": "2", "once": "2", "brief": "1", "still": "1"})
		witness.stop()
		s.followers = s.followers[:1]
		if past := s.expectDoubt(then, false, "brief", "once", "undone"); past.InStep.Sub(left).Abs() > time.Second || len(past.Files) != 3 {
			s.Errorf("it was in step until %v: %+v", left, past)
		}
	})
}

func TestARestoreNamesWhatChangedWithinThreeSeconds(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"edited": "1", "deleted": "1", "still": "1"})
		f.ahead.Store(int64(2 * time.Second)) // which passes for the agreed time
		changed := time.Now()
		s.put(files{"edited": "2", "new": "1"}, "deleted")
		s.expectDoubt(changed.Add(time.Second), true, "deleted", "edited", "new")
		s.expectPast(changed.Add(-time.Second-time.Millisecond), files{"edited": "1", "deleted": "1", "still": "1"})
	})
}

func TestARestoreIsRightThoughTheClockWasSecondsSlow(t *testing.T) {
	onStage(t, func(s *stage) {
		s.follower(s.TempDir())
		then := s.put(files{"edited": "1"})
		s.change(func(h *edition.Holder) { h.SetTime(then.Add(-5 * time.Second)) })
		s.put(files{"edited": "2"})
		s.expectPast(then, files{"edited": "1"})
	})
}

func TestAClockThatNobodyVouchesForGivesNoEvidenceAndSpoilsNone(t *testing.T) {
	for _, wrongBy := range []time.Duration{-400 * day, 400 * day} {
		onStage(t, func(s *stage) {
			f := s.follower(s.TempDir())
			before := s.put(files{"a": "1"})
			f.stop()
			f.unvouched.Store(true)
			f.ahead.Store(int64(wrongBy))
			meanwhile := s.put(files{"a": "2"})
			f.start(true)
			f.ahead.Store(0)
			f.unvouched.Store(false)
			s.put(nil)
			after := s.put(files{"b": "3"})
			s.expectPast(before.Add(-time.Second), files{"a": "1"})
			s.expectDoubt(meanwhile, false, "a")
			s.expectPast(after, files{"a": "2", "b": "3"})
		})
	}
}

func TestARestoreNamesAFileThatWasInDoubt(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"page": "1", "still": "1"})
		then := s.change(func(h *edition.Holder) {
			h.Scan(edition.Scan{Found: []edition.Found{{Name: "page"}}, Replaced: true})
		})
		s.expectDoubt(then, true, "page")
		f.skip(1, true)
		s.expectDoubt(then.Add(time.Hour), true, "page")
		after := s.put(files{"page": "2"})
		s.expectDoubt(then, true, "page")
		s.expectPast(after, files{"page": "2", "still": "1"})
	})
}

func TestACopyThatHasLostItsRecordVouchesForNoEarlierTime(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"a": "1"})
		f.stop()
		must(s, os.Remove(filepath.Join(f.folder, filelist.MirrorFolder, "record")))
		f.start(true)
		s.expectDoubt(then, false)
		s.expectPast(s.put(nil), files{"a": "1"})
	})
}

func TestACopyHasNoHistoryOfAnotherSite(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"hers": "1"})
		s.put(nil, "hers")
		f.stop()
		f.site = "another"
		f.start(true)
		s.expectDoubt(then, false)
		s.order("", false, f)
		f.skip(SealDays+2, true)
		f.expectBin("hers=1")
	})
}

func TestARestoreNamesAPathOnWhichFollowersDisagree(t *testing.T) {
	sure := Summary{Spans: Spans{{Stretch: Stretch{0, time.Now().Add(time.Hour).UnixMilli()}}}}
	has := Recollection{Summary: sure, Versions: []Recalled{{Version: mirror.Version{Entry: filelist.Entry{Name: "a", Sum: filelist.Sum{1}}, End: mirror.Current}, Kept: true}}}
	if past := PastAt([]Recollection{has, {Summary: sure}}, time.Now()); !slices.Equal(past.Unsure, []string{"a"}) {
		t.Errorf("%+v", past)
	}
}

func TestARestoreIntoAFolderWithFilesLosesNone(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then, mine := s.put(files{"a": "then", "same": "1"}), &follower{stage: s, folder: s.TempDir()}
		for name, text := range (files{"a": "now", "same": "1", "later": "2"}) {
			must(s, os.WriteFile(filepath.Join(mine.folder, name), []byte(text), 0o600))
		}
		all, err := Recall(s.Context(), f.remote(), "", then, nil)
		must(s, err)
		s.put(files{"a": "edited meanwhile"})
		s.restore(time.Now(), nil) // another restore
		result, err := Restore(s.Context(), &mirror.Copy{Folder: mine.folder}, all, PastAt(all, then), nil)
		if err != nil || result.Fetched != 1 || !slices.Equal(result.Dropped, []string{"later"}) || !maps.Equal(read(s, mine.folder), files{"a": "then", "same": "1", "later": "2"}) {
			s.Errorf("%+v, %v", result, err)
		}
		mine.expectBin("a=now")
	})
}

// A crash is a stop after which the book is as it was some time before.
func TestEveryRestoreIsRightOrSaysThatItMayNotBe(t *testing.T) {
	long.Test(t)
	var sure, all int
	for seed := range uint64(12) {
		onStage(t, func(s *stage) {
			random, f, site, had := rand.New(rand.NewPCG(seed, 0)), s.follower(s.TempDir()), files{"still": "1"}, map[time.Time]files{}
			edit := func() {
				for range random.IntN(4) {
					if name := fmt.Sprint("page", random.IntN(4)); random.IntN(4) == 0 {
						delete(site, name)
						had[s.put(nil, name)] = maps.Clone(site)
					} else {
						site[name] = fmt.Sprint(name, " in draft ", random.IntN(4))
						had[s.put(files{name: site[name]})] = maps.Clone(site)
					}
				}
				had[s.put(nil)] = maps.Clone(site)
			}
			s.put(site)
			for range 10 {
				book := filepath.Join(f.folder, mirror.OrdersFile)
				earlier, err := os.ReadFile(book)
				must(s, err)
				switch random.IntN(7) {
				case 0:
					f.away.Store(true)
					edit()
					f.away.Store(false)
				case 1:
					f.stop()
					edit()
					f.start(true)
				case 2:
					edit()
					f.stop()
					must(s, os.WriteFile(book, earlier, 0o600))
					f.start(true)
				case 3:
					s.withhold(fmt.Sprint("page", random.IntN(5)))
				case 4:
					f.skip(random.IntN(20), true)
				}
				edit()
			}
			for at, want := range had {
				past, got := s.restore(at, s.key())
				for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want)) {
					if got[name] != want[name] && !slices.Contains(slices.Concat(past.Missing, past.Unsure), name) {
						s.Errorf("seed %d: at %v %s was %q, but is restored as %q without a word: %+v", seed, at, name, want[name], got[name], past)
					}
				}
				if all++; past.Sure && past.Unsure == nil {
					sure++
				}
			}
		})
	}
	if t.Logf("%d of %d restores are sure", sure, all); sure < all/3 {
		t.Error("that is too few")
	}
}

func TestACopyKeepsItsHistoryThoughAnothersRecordGetsANewDate(t *testing.T) {
	onStage(t, func(s *stage) {
		top := s.TempDir()
		other := filepath.Join(top, "copy", filelist.MirrorFolder, "record-0")
		must(s, os.MkdirAll(filepath.Dir(other), 0o700))
		must(s, os.WriteFile(other, []byte("a mirror's"), 0o600))
		f := s.follower(top)
		then := s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		must(s, os.Chtimes(other, time.Now(), time.Now()))
		f.skip(1, true)
		s.expectPast(then, files{"a": "1"})
	})
}

func TestAStoppedCopyIsUnsureOfAFileThatItLacked(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		before := s.put(files{"film": "1"})
		s.withhold("film")
		after := s.put(files{"film": "2"})
		f.skip(0, false)
		s.expectPast(before, files{"film": "1"})
		s.expectDoubt(after, true, "film")
	})
}

func TestARestoreWritesAVersionThatOnlyOneFollowerHasErased(t *testing.T) {
	for erasing := range 2 {
		onStage(t, func(s *stage) {
			both, site := []*follower{s.follower(s.TempDir()), s.follower(s.TempDir())}, files{"novel": "1", "still": "2"}
			then := s.put(site)
			s.put(nil, "novel")
			o := NewOrder("site", "novel", Scope{Folders: []FolderID{s.folder}}, time.Now())
			must(s, Amend(s.Context(), both[erasing].Own(), Amendment{Order: &o, Path: "novel"}))
			if past, got := s.restore(then, nil); !maps.Equal(got, site) {
				s.Errorf("it gives %q, %+v", got, past)
			}
		})
	}
}

func TestARestoreSaysThatAFileWhichNeverCameWasErased(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.withhold("never")
		then := s.put(files{"never": "came", "still": "1"})
		s.put(nil, "never")
		s.order("never", false, f)
		f.skip(ErasureDays+1, true)
		if past, _ := s.restore(then, nil); !past.Erased {
			s.Errorf("%+v", past)
		}
	})
}

func TestARestoreOutlastsTheStartOfAnother(t *testing.T) {
	onStage(t, func(s *stage) {
		f, folder := s.follower(s.TempDir()), s.TempDir()
		then := s.put(files{"a": "the first"})
		for i := range 10 { // so that the copy no longer finds it by its hash
			s.put(files{"a": fmt.Sprint(i)})
		}
		all, err := Recall(s.Context(), f.remote(), "", then, nil)
		must(s, err)
		s.restore(time.Now(), nil)
		_, err = Restore(s.Context(), &mirror.Copy{Folder: folder}, all, PastAt(all, then), nil)
		if got := read(s, folder); err != nil || got["a"] != "the first" {
			s.Errorf("it gives %q, %v", got, err)
		}
	})
}

func TestACopyWithoutABookVouchesForNoEarlierTime(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"a": "1"})
		f.stop()
		must(s, os.Remove(filepath.Join(f.folder, mirror.OrdersFile)))
		f.start(true)
		s.expectDoubt(then, false, "a")
	})
}
