//go:build unix

package mirror

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// restore writes the site as it was into a folder, from all followers.
func (s *stage) restore(at time.Time, folder string) (Past, Result) {
	s.Helper()
	var recollections []Recollection
	var sources []Source
	for _, f := range s.followers {
		r, err := Recall(s.Context(), f.remote(), "", at, 0)
		must(s, err)
		recollections, sources = append(recollections, r), append(sources, f.remote())
	}
	past := PastAt(recollections, at)
	result, err := (&Copy{Folder: folder}).Restore(s.Context(), sources, past, "")
	must(s, err)
	return past, result
}

func (s *stage) expectPast(at time.Time, want files) {
	s.Helper()
	folder := s.TempDir()
	past, _ := s.restore(at, folder)
	if got := read(s, folder); !maps.Equal(got, want) || past.Missing != nil || past.Unsure != nil {
		s.Errorf("at %v the site had %.20q, not %.20q, with %q missing and %q unsure", at, got, want, past.Missing, past.Unsure)
	}
	if left, err := os.ReadDir(filepath.Join(folder, ownFolder)); err == nil {
		s.Errorf("%s is left, with %v", ownFolder, left)
	}
}

func TestEveryEditionComesBack(t *testing.T) {
	onStage(t, func(s *stage) {
		f, site, had := s.follower(""), files{}, map[time.Time]files{}
		change := func(content files, deleted ...string) {
			maps.Copy(site, content)
			maps.DeleteFunc(site, func(name, _ string) bool { return slices.Contains(deleted, name) })
			had[s.put(content, deleted...)] = maps.Clone(site)
		}
		change(files{"a": "1", "d/b \xff%": "2", "empty": "", "film": noise(1, 2*partSize+1), "log": "0"})
		change(files{"a": "edited", "new": "3"}, "empty")
		change(files{"moved": "2"}, "d/b \xff%")
		f.skip(1)
		change(files{"moved": "edited too", "a/inner": "1"}, "a", "film")
		for i := range recentVersions + 2 {
			change(files{"log": fmt.Sprint("line ", i), "moved": fmt.Sprint("draft ", i)})
		}
		for range 2 {
			for at, want := range had {
				s.expectPast(at, want)
			}
			f.skip(2)
		}
	})
}

func TestARestoreNamesWhatIsNotKept(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.first.answer("never", away)
		then := s.put(files{"never": "came", "erased": "early", "kept": "1"})
		s.put(files{"never": "again", "kept": "2"}, "erased")
		must(s, os.Remove(filepath.Join(f.Folder, f.history.last("erased").Place)))
		folder := s.TempDir()
		if past, _ := s.restore(then, folder); !slices.Equal(past.Missing, []string{"erased", "never"}) || past.Partial || !maps.Equal(read(s, folder), files{"kept": "1"}) {
			s.Errorf("%+v", past)
		}
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		synctest.Wait()
		f.skip(BinDays + 2)
		if past, _ := s.restore(then, s.TempDir()); !past.Partial || past.Files != nil {
			s.Errorf("after its time: %+v", past)
		}
		if left := read(s, filepath.Join(f.Folder, historyFolder)); len(left) != 1 {
			s.Errorf("names are left in %q", left)
		}
	})
}

func TestARestoreSaysWhatNoFollowerSaw(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"twice": "1", "once": "1", "withdrawn": "1"})
		witness := s.follower("")
		f.away = true
		s.put(files{"once": "2"})
		then := s.put(files{"twice": "2", "brief": "1"}, "withdrawn")
		f.away = false
		f.NoteTimed(nil, s.holder.Edition().Vector())
		s.put(files{"twice": "3", "withdrawn": "2"}, "brief")
		s.expectPast(then, files{"twice": "2", "once": "2", "brief": "1"})

		witness.stop()
		s.followers = s.followers[:1]
		folder := s.TempDir()
		if past, _ := s.restore(then, folder); !slices.Equal(past.Unsure, []string{"brief", "twice", "withdrawn"}) || !maps.Equal(read(s, folder), files{"twice": "1", "once": "2", "withdrawn": "1"}) {
			s.Errorf("%+v", past)
		}
	})
}

func TestARestoreNamesWhatAWrongClockHasDated(t *testing.T) {
	for _, wrongBy := range []time.Duration{-48 * time.Hour, -5 * time.Minute, time.Hour} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"edited": "1", "still": "1"})
			time.Sleep(10 * time.Minute)
			f.NoteCurrent(s.holder.Edition().Vector(), time.Now())
			misdated := time.Now().Add(min(max(wrongBy, -time.Minute), time.Minute))
			s.change(func(h *edition.Holder) {
				h.SetTime(time.Now().Add(wrongBy))
				h.Scan(edition.Scan{Found: []edition.Found{{Name: "edited", Content: s.first.keep("2")}}})
			})
			time.Sleep(2 * time.Minute)
			if past, _ := s.restore(misdated, s.TempDir()); !slices.Equal(past.Unsure, []string{"edited"}) {
				s.Errorf("off by %v: %+v", wrongBy, past)
			}
		})
	}
}

func TestARestoreNamesAChangeThatIsDatedBackThoughTheFollowersClockIsWrongToo(t *testing.T) {
	onStage(t, func(s *stage) {
		s.follower("")
		s.put(files{"edited": "1"})
		then := time.Now().Add(24 * time.Hour) // which is right
		for i, name := range []string{"other", "edited"} {
			s.change(func(h *edition.Holder) {
				h.SetTime(then.Add(time.Duration(-i) * time.Hour))
				h.Scan(edition.Scan{Found: []edition.Found{{Name: name, Content: s.first.keep(name)}}})
			})
			time.Sleep(time.Minute)
		}
		if past, _ := s.restore(then, s.TempDir()); !slices.Contains(past.Unsure, "edited") {
			s.Errorf("%+v", past)
		}
	})
}

func TestADeletionThatALaterChangeOvertakesIsNotHidden(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1", "b": "1"})
		f.stop()
		f.Copy = &Copy{Folder: f.Folder, Site: "site", Delete: true} // which hears of both before it runs
		f.Follow(s.holder.Edition(), 0)
		then := s.delete("a")
		s.put(files{"a": "2"})
		f.Sources([]Source{s.first.Source})
		go f.Run(s.Context())
		f.expect(files{"a": "2", "b": "1"})
		if past, _ := s.restore(then, s.TempDir()); !slices.Equal(past.Unsure, []string{"a"}) {
			s.Errorf("%+v", past)
		}
	})
}

func TestARestoreNamesAPathOnWhichFollowersDisagree(t *testing.T) {
	has := Recollection{Versions: []Recalled{{Version{Entry: filelist.Entry{Name: "a", Sum: filelist.Sum{1}}, End: Current}, true}}}
	if past := PastAt([]Recollection{has, {}}, time.Now()); !slices.Equal(past.Unsure, []string{"a"}) {
		t.Errorf("%+v", past)
	}
}

func TestARestoreIntoAFolderWithFilesLosesNone(t *testing.T) {
	onStage(t, func(s *stage) {
		s.follower("")
		then, folder := s.put(files{"a": "then", "same": "1"}), s.TempDir()
		write(s, folder, files{"a": "now", "same": "1", "later": "2"})
		if _, result := s.restore(then, folder); result.Fetched != 1 || !slices.Equal(result.Dropped, []string{"later"}) || !maps.Equal(read(s, folder), files{"a": "then", "same": "1", "later": "2"}) {
			s.Errorf("%+v", result)
		}
		(&scene{T: s.T, copy: folder}).expectBin("a=now")
	})
}

func TestALossStaysInTheBinUntilItIsConfirmed(t *testing.T) {
	site := files{"a": "1", "b": "2", "c": "3", "disk/d": "4", "disk/e": "5", "f": "6", "g": "7"}
	for what, c := range map[string]struct {
		lose func(*stage, *follower)
		held int
	}{
		"over half at once": {func(s *stage, _ *follower) { s.delete("a", "b", "c", "f") }, 4},
		"over half in an hour, with a restart": {func(s *stage, f *follower) {
			s.delete("a", "b")
			f.restart()
			s.put(files{"new": "8"}, "c", "f")
		}, 4},
		"over half of one disk": {func(s *stage, f *follower) {
			f.restart()
			s.delete("disk/d", "disk/e")
		}, 2},
		"two set back, and a deletion": {func(s *stage, _ *follower) {
			s.put(files{"a": "later a", "b": "later b"})
			s.delete("c")
			s.put(files{"a": "1", "b": "2"})
		}, 3},
		"over half, and a crash before that is stored": {func(s *stage, f *follower) {
			s.delete("a", "b", "c", "f")
			f.stop()
			must(s, os.Remove(filepath.Join(f.Folder, ordersFile)))
			f.start()
		}, 4},
		"under half at once": {func(s *stage, _ *follower) { s.delete("a", "b") }, 2},
		"one set back":       {func(s *stage, _ *follower) { s.put(files{"a": "later"}); s.put(files{"a": "1"}) }, 1},
		"one half written":   {func(s *stage, _ *follower) { s.put(files{"a": "begun" + string(make([]byte, 600))}) }, 1},
		"over half, one a day": {func(s *stage, f *follower) {
			for _, name := range []string{"a", "b", "c", "f"} {
				s.delete(name)
				f.skip(1)
			}
		}, 4},
		"one alone": {func(s *stage, _ *follower) { s.delete("a") }, 1},
		"all edited, one gone": {func(s *stage, _ *follower) {
			s.put(files{"a": "x1", "b": "x2", "c": "x3", "disk/d": "x4", "disk/e": "x5", "f": "x6"}, "g")
		}, 1},
		"most renamed": {func(s *stage, _ *follower) { s.put(files{"w": "1", "x": "2", "y": "3", "z": "6"}, "a", "b", "c", "f") }, 0},
		"one that comes and goes": {func(s *stage, _ *follower) {
			for i := range 9 {
				s.put(files{fmt.Sprint(i + 1): fmt.Sprint("issue", i)}, fmt.Sprint(i))
			}
		}, 8},
	} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(site)
			c.lose(s, f)
			f.skip(BinDays + 2)
			if f.Bin().Files != c.held || f.Report().Lost != c.held {
				s.Errorf("%s: the bin has %+v, and the report is %+v", what, f.Bin(), f.Report())
			}
			s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
			synctest.Wait()
			f.skip(BinDays - 1)
			if f.Bin().Files != c.held || f.Report() != (Report{}) {
				s.Errorf("%s, once confirmed: the bin has %+v, and the report is %+v", what, f.Bin(), f.Report())
			}
			f.skip(3)
			if f.Bin().Files != 0 {
				s.Errorf("%s, after its time: the bin has %+v", what, f.Bin())
			}
		})
	}
}

func TestAConfirmationCoversNoLaterLoss(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		then := s.put(files{"a": "1", "b": "2", "c": "3", "d": "4", "e": "5"})
		s.delete("a", "b", "c")
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		time.Sleep(time.Minute)
		s.delete("d", "e")
		f.skip(BinDays + 2)
		f.expectBin("d=4", "e=5")
		s.expectPast(then, files{"d": "4", "e": "5"})
	})
}

func TestAnErasureWaitsSevenDaysAndCanBeCancelled(t *testing.T) {
	for what, c := range map[string]struct {
		meanwhile func(*stage, *follower)
		left      []string
	}{
		"nothing": {func(*stage, *follower) {}, []string{"diary2=other", "diary/a=2"}},
		"the first holder cancels": {func(s *stage, f *follower) {
			_, err := CancelErasures(s.Context(), f.remote(), "")
			must(s, err)
		}, []string{"diary/a=1", "diary2=other", "diary/a=2"}},
		"a newer claim of the same version": {func(_ *stage, f *follower) {
			f.NoteClaim(Standing{Version: 1, Rank: 1, Invitation: "new"})
			time.Sleep(2 * defaultPoll)
		}, []string{"diary/a=1", "diary2=other", "diary/a=2"}},
		"a newer claim": {func(_ *stage, f *follower) {
			f.NoteClaim(Standing{Version: 2, Invitation: "new"})
			time.Sleep(2 * defaultPoll)
		}, []string{"diary/a=1", "diary2=other", "diary/a=2"}},
		"its own member erases": {func(s *stage, f *follower) {
			_, err := Erase(s.Context(), f.OwnSource(), "diary", time.Now().Add(-time.Second))
			must(s, err)
		}, []string{"diary2=other"}},
	} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"diary/a": "1", "diary2": "other"})
			s.put(files{"diary/a": "2", "diary2": "later"})
			if waiting, err := Erase(s.Context(), f.remote(), "diary", time.Now().Add(-time.Second)); len(waiting) != 1 || f.Report().Erasures != 1 {
				s.Fatal(waiting, err)
			}
			s.put(files{"diary/a": "3"})
			f.skip(ErasureDays - 1)
			f.expectBin("diary/a=1", "diary2=other", "diary/a=2")
			c.meanwhile(s, f)
			f.skip(1)
			f.expectBin(c.left...)
			f.expect(files{"diary/a": "3", "diary2": "later"})
			if lines := slices.Collect(f.endedOn(f.historyDays()...)); len(lines) != len(c.left) || f.Report() != (Report{}) {
				s.Errorf("after %s, the history has %v, and the report is %+v", what, lines, f.Report())
			}
		})
	}
}

func TestAnErasureCoversWhatHadEndedThoughTheFollowerHadNotHeard(t *testing.T) {
	for _, thief := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"diary": "1", "later": "2", "a": "3", "b": "4"})
			f.away = true
			s.delete("diary")
			_, err := Erase(s.Context(), f.remote(), "", time.Now())
			must(s, err)
			must(s, f.changeOrders(func(o *orders) bool { // as after a thief has dated a change far ahead
				if thief {
					o.Erasures[0].Ended = time.Now().AddDate(1, 0, 0).UnixMilli()
				}
				return thief
			}))
			f.skip(0)
			f.skip(ErasureDays - 1)
			f.away = false
			s.delete("later")
			f.skip(1)
			f.expectBin("later=2")
		})
	}
}

func TestACopyWithoutABinHasNoHistoryFromBeforeItsUpgrade(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		then := s.put(files{"a": "1"})
		f.stop()
		must(s, os.RemoveAll(filepath.Join(f.Folder, historyFolder)))
		f.start()
		if past, _ := s.restore(then, s.TempDir()); !past.Partial {
			s.Errorf("%+v", past)
		}
	})
}

// Release 0.4.0 has left this layout, and earlier ones a part of it.
func TestAnEarlierReleasesCopyCarriesOn(t *testing.T) {
	onStage(t, func(s *stage) {
		folder, now := s.TempDir(), time.Now()
		entry := filelist.Entry{Name: "a", Size: 3, Sum: sha256.Sum256([]byte("new"))}
		write(s, folder, files{"a": "new", daysAgo(2) + "a": "old", daysAgo(1) + "gone": "only"})
		for name, age := range map[string]int{"a": 2, daysAgo(2) + "a": 5, daysAgo(1) + "gone": 5} {
			must(s, os.Chtimes(filepath.Join(folder, name), now, now.AddDate(0, 0, -age)))
		}
		file, err := os.Open(filepath.Join(folder, "a"))
		must(s, err)
		stamp, err := disk.StampOf(file)
		must(s, errors.Join(err, file.Close()))
		heading := fmt.Sprintf("wick-mirror 1 %.8x\n", sha256.Sum256([]byte("site/")))
		write(s, folder, files{recordFile: fmt.Sprintf("%s%x %s\n", heading, checksum(stamp), entry), listFile: heading + "00ff\n" + string(filelist.Append(nil, []filelist.Entry{entry}))})

		token, list, binned, err := (&Copy{Folder: folder, Site: "site"}).Inheritance(s.Context())
		must(s, err)
		if token != "00ff" || !slices.Equal(list, []filelist.Entry{entry}) || len(binned) != 2 || binned[0].Sum != sha256.Sum256([]byte("old")) {
			s.Errorf("it inherits %q, %v and %v", token, list, binned)
		}
		s.first.answer("", func(http.ResponseWriter, *http.Request) bool { s.Error("a file is fetched again"); return false })
		s.put(files{"a": "new"})
		f := s.follower(folder)
		f.expect(files{"a": "new"})
		s.expectPast(now.AddDate(0, 0, -3), files{"a": "old", "gone": "only"})
		s.expectPast(now.Add(-36*time.Hour), files{"a": "new", "gone": "only"})
		s.put(files{"a": "old"})
		f.expectBin("a=old", "gone=only", "a=new")
	})
}

func TestAnErasedLossNoLongerWaits(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1", "b": "2", "c": "3"})
		s.delete("a", "b")
		for i, name := range []string{"a", "b"} {
			_, err := Erase(s.Context(), f.OwnSource(), name, time.Now())
			if must(s, err); f.Report().Lost != 1-i {
				s.Errorf("without %s: %+v", name, f.Report())
			}
		}
	})
}

func TestALeapOfTheClockEmptiesNoBin(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		f.stop()
		time.Sleep(40 * 24 * time.Hour)
		f.start()
		f.skip(BinDays - 2)
		f.expectBin("a=1")
		f.skip(3)
		f.expectBin()
	})
}

func TestAHistoryClaimsNoTimeThatHasExpired(t *testing.T) {
	var folder string
	var then time.Time
	onStage(t, func(s *stage) {
		folder = filepath.Join(t.TempDir(), "copy")
		f := s.follower(folder)
		then = s.put(files{"a": "1", "b": "1"})
		s.put(files{"a": "2"})
		f.skip(BinDays + 2)
	})
	synctest.Test(t, func(t *testing.T) { // whose clock is years earlier
		r, err := Recall(t.Context(), (&Copy{Folder: folder, Site: "site"}).OwnSource(), "", then, 0)
		if must(t, err); !PastAt([]Recollection{r}, then).Partial {
			t.Errorf("it claims to begin at %v", r.Began)
		}
	})
}

func TestARestoreOutlastsTheStartOfAnother(t *testing.T) {
	onStage(t, func(s *stage) {
		f, folder := s.follower(""), s.TempDir()
		then := s.put(files{"a": "the first"})
		for i := range 2 * recentVersions {
			s.put(files{"a": fmt.Sprint(i)})
		}
		r, err := Recall(s.Context(), f.remote(), "", then, 0)
		must(s, err)
		s.restore(time.Now(), s.TempDir())
		_, err = (&Copy{Folder: folder}).Restore(s.Context(), []Source{f.remote()}, PastAt([]Recollection{r}, then), "")
		if got := read(s, folder); err != nil || got["a"] != "the first" {
			s.Errorf("it gives %q, %v", got, err)
		}
	})
}
