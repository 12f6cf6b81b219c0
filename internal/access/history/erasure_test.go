//go:build unix

package history

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

// expectNoTrace looks for a word in the names and contents of all of a copy's files.
func (f *follower) expectNoTrace(word string) {
	f.stage.Helper()
	synctest.Wait()
	must(f.stage, filepath.WalkDir(f.folder, func(path string, _ fs.DirEntry, err error) error {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte(word)) || strings.Contains(path[len(f.folder):], word) {
			f.stage.Errorf("%s shows %q", path, word)
		}
		return err
	}))
}

func TestAnOverwrittenFileIsSealedAndNeverErased(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		site := files{"a": "the secret text", "secret-name": "2"}
		then := s.put(site)
		s.put(files{"a": "rubbish"}, "secret-name")
		f.skip(SealDays, true)
		f.expectBin("a=the secret text", "secret-name=2")
		f.skip(1, true)
		f.expectNoTrace("secret")
		f.skip(1000, false)
		s.expectPast(then, site)
		thiefs, err := KeyOf([32]byte{8})
		must(s, err)
		for _, key := range []*Key{nil, thiefs} {
			if past, got := s.restore(then, key); past.Sure || past.Unopened != 2 || len(got) > 0 {
				s.Errorf("without the key it gives %q, %+v", got, past)
			}
		}
	})
}

func TestAVersionThatCannotBeSealedStays(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		must(s, os.WriteFile(filepath.Join(f.folder, mirror.SealedFolder), nil, 0o600)) // which takes no file
		f.skip(SealDays+2, true)
		f.expectBin("a=1")
	})
}

func TestAnErasureWaitsSevenDaysAndCanBeStopped(t *testing.T) {
	long.Test(t)
	erased, kept := []string{"diary2=other", "diary/a=2"}, []string{"diary/a=1", "diary2=other", "diary/a=2"}
	uphold := func(key [32]byte, then Standing) func(*stage, *follower, Order) {
		return func(s *stage, f *follower, o Order) {
			must(s, Amend(s.Context(), f.remote(), Amendment{Uphold: map[string][]byte{o.Token: Uphold(key, o.Token)}}))
			f.stand(then)
			s.orders = nil
		}
	}
	rekey := func(then Standing) func(*stage, *follower, Order) {
		return func(s *stage, f *follower, _ Order) { f.stand(then); s.orders = nil }
	}
	for what, c := range map[string]struct {
		meanwhile func(*stage, *follower, Order)
		left      []string
	}{
		"nothing": {func(*stage, *follower, Order) {}, erased},
		"a cancellation": {func(s *stage, f *follower, o Order) {
			must(s, Amend(s.Context(), f.Own(), Amendment{Cancel: []string{o.Token}}))
		}, kept},
		"a notice":                          {func(_ *stage, f *follower, o Order) { f.stand(Standing{Version: 1, Invitation: "first"}, o.Token) }, kept},
		"no touch with the mesh":            {rekey(Standing{}), kept},
		"a rekey":                           {rekey(Standing{Version: 2}), kept},
		"a newer claim of the same version": {rekey(Standing{Version: 1, Rank: 1}), kept},
		"a new invitation":                  {rekey(Standing{Version: 2, Invitation: "new"}), kept},
		"another's retirement":              {rekey(Standing{Version: 2, Invitation: "first"}), erased},
		"its own retirement":                {uphold(blockKey, Standing{Version: 2}), erased},
		"a thief's signature":               {uphold([32]byte{8}, Standing{Version: 2}), kept},
		"a signature and a new invitation":  {uphold(blockKey, Standing{Version: 2, Invitation: "new"}), kept},
		"no witness of the time":            {func(_ *stage, f *follower, _ Order) { f.unvouched.Store(true) }, kept},
		"an own clock that is ahead":        {func(_ *stage, f *follower, _ Order) { f.ahead.Store(int64(-2 * day)) }, kept},
		"its own member erases": {func(s *stage, f *follower, o Order) {
			must(s, Amend(s.Context(), f.Own(), Amendment{Order: &o, Path: "diary"}))
		}, []string{"diary2=other"}},
	} {
		t.Run(what, func(t *testing.T) {
			onStage(t, func(s *stage) {
				f := s.follower(s.TempDir())
				s.put(files{"diary/a": "1", "diary2": "other"})
				s.put(files{"diary/a": "2"})
				s.put(files{"diary2": "later"})
				o := s.order("diary", false, f)
				s.put(files{"diary/a": "3"})
				f.skip(ErasureDays-1, true)
				f.expectBin(kept...)
				c.meanwhile(s, f, o)
				f.skip(1, true)
				f.expectBin(c.left...)
				if got := read(s, f.folder); !maps.Equal(got, files{"diary/a": "3", "diary2": "later"}) {
					s.Errorf("the copy has %q", got)
				}
			})
		})
	}
}

func TestAFollowerWhoseDateIsWrongTakesNoOrder(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		o := s.order("a", false)
		if f.ahead.Store(int64(8 * day)); Amend(s.Context(), f.remote(), Amendment{Order: &o, Path: "a"}) == nil {
			s.Error("it would erase as soon as its clock was set")
		}
	})
}

func TestARepeatedOrderReachesAFollowerThatWasOffOrPutBack(t *testing.T) {
	for _, putBack := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f, old := s.follower(s.TempDir()), s.TempDir()
			then := s.put(files{"secret/diary": "the secret", "other": "1"})
			f.stop()
			must(s, exec.Command("cp", "-a", f.folder, old).Run())
			if s.put(files{"other": "2"}, "secret/diary"); putBack {
				f.start(true)
				s.order("secret", false, f)
				f.skip(ErasureDays+1, true)
				f.stop()
				must(s, os.RemoveAll(f.folder))
				must(s, os.Rename(filepath.Join(old, "copy"), f.folder))
			} else if text, _ := json.Marshal(s.order("secret", false)); bytes.Contains(text, []byte("secret")) {
				s.Errorf("the first holder keeps %s", text)
			}
			time.Sleep(3 * day)
			f.start(true)
			f.skip(ErasureDays-1, true)
			f.expectBin("other=1", "secret/diary=the secret")
			f.skip(1, true)
			f.expectBin("other=1")
			f.expectNoTrace("diary")
			if past, _ := s.restore(then, nil); !past.Erased || len(f.Waiting("")) > 0 {
				s.Errorf("a restore gives %+v, and %+v wait", past, f.Waiting(""))
			}
		})
	}
}

func TestAnOrderForChangesToComeTakesNone(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		thiefs := NewOrder("site", "", Scope{Folders: []FolderID{s.folder}}, time.Now().Add(100*day))
		thiefs.Seen = edition.Vector{{Run: edition.Run{1}, Count: 1 << 40}}
		if Amend(s.Context(), f.remote(), Amendment{Order: &thiefs}) == nil {
			s.Error("a running copy takes it")
		}
		f.skip(0, false)
		must(s, Amend(s.Context(), f.remote(), Amendment{Order: &thiefs}))
		f.skip(ErasureDays-1, true)
		s.put(nil, "a")
		f.skip(1, true)
		f.expectBin("a=1")
	})
}

func TestAnOrderTakesNoOtherFoldersVersionFromTheSameCopy(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"diary": "essays 1"})
		s.put(files{"diary": "essays 2"})
		f.stop()
		s.folder = "drafts"
		s.put(files{"diary": "drafts 1"})
		f.start(true)
		s.put(files{"diary": "drafts 2"})
		s.order("diary", false, f)
		f.skip(ErasureDays+1, true)
		f.expectBin("diary=essays 1", "diary=essays 2")
	})
}

func TestAVersionThatAnOrderWaitsForIsNotSealedOutOfItsReach(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"diary": "1", "other": "2"})
		s.put(nil, "diary", "other")
		f.skip(SealDays-1, true)
		s.order("diary", false, f)
		f.skip(3, true)
		f.skip(ErasureDays, true)
		if bin := (&mirror.Copy{Folder: f.folder}).Bin(); bin.Files != 0 || bin.Sealed != 1 {
			s.Errorf("%+v", bin)
		}
	})
}

func TestAnErasureOfAnUnpublishedFolderTakesJustItsOwnLastVersions(t *testing.T) {
	for _, publishedAgain := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f := s.follower(s.TempDir())
			s.put(files{"diary/secret": "1", "diary/hers": "2", "diary/dropped": "3", "essay": "4"})
			f.skip(0, false)
			s.order("diary", true, f)
			want := files{"diary/hers": "9", "essay": "4"}
			if f.skip(2, false); publishedAgain {
				s.put(nil, "diary/dropped")
				f.skip(0, true)
				f.skip(2, true)
				s.put(nil, "diary/hers")
				want = files{"diary/secret": "1", "essay": "4"}
			} else {
				must(s, os.WriteFile(filepath.Join(f.folder, "diary/hers"), []byte("9"), 0o600))
			}
			f.skip(ErasureDays, publishedAgain)
			if got := read(s, f.folder); !maps.Equal(got, want) {
				s.Errorf("the copy has %q", got)
			}
			if f.expectNoTrace("dropped"); publishedAgain {
				f.expectBin("diary/hers=2")
			}
		})
	}
}

func TestNoErasureSucceedsWhileItsTextIsStillAtItsName(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"diary": "the secret"})
		s.withhold("diary")
		s.put(files{"diary": "harmless"})
		o := s.order("diary", false)
		for _, source := range []mirror.Source{f.remote(), f.Own()} {
			if got, err := Give(s.Context(), source, Amendment{Order: &o, Path: "diary"}); err != nil || !slices.Equal(got[0].Stays, []Stay{{Why: Stranded, Count: 1, Name: "diary"}}) {
				s.Errorf("%q answers %+v, %v", source.Name, got, err)
			}
		}
		f.skip(0, true)
		f.skip(ErasureDays+1, true)
		s.withhold("nothing")
		f.skip(0, true)
		f.expectNoTrace("secret")
	})
}

func TestAnErasureTakesWhatWasBinnedUnderAFastClock(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		f.ahead.Store(int64(40 * day))
		s.put(files{"a": "2"})
		f.ahead.Store(0)
		s.order("a", false, f)
		f.skip(ErasureDays+1, true)
		f.expectBin()
	})
}

func TestAnotherSiteCanNeitherReadNorEraseACopy(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"diary": "1"})
		f.site = "another"
		f.skip(0, false)
		s.order("", true, f)
		f.skip(ErasureDays+1, false)
		if all, err := Recall(s.Context(), f.remote(), "", time.Time{}, nil); len(all) > 0 || err != nil || len(read(s, f.folder)) != 1 {
			s.Errorf("it is told %+v, %v", all, err)
		}
	})
}

func TestARestoreNoticesSealedVersionsThatWereDeletedByHand(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"a": "1", "b": "2"})
		s.put(nil, "a")
		f.skip(SealDays+2, true)
		must(s, os.RemoveAll(filepath.Join(f.folder, mirror.SealedFolder)))
		if past := s.expectDoubt(then, false, "b"); past.Gone != 1 {
			s.Errorf("%+v", past)
		}
		s.expectPast(s.put(nil), files{"b": "2"})
	})
}

func TestARepeatedOrderTakesASealedVersion(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"secret/diary": "1", "secret/diary2": "2"})
		s.put(nil, "secret/diary", "secret/diary2")
		f.skip(SealDays+2, true)
		s.order("secret/diary", false)
		f.skip(0, true)
		f.skip(ErasureDays+1, true)
		f.expectNoTrace("secret")
		s.expectPast(then, files{"secret/diary2": "2"})
	})
}

func TestAnOrderWaitsForAFollowerThatHasJustStarted(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		f.unvouched.Store(true)
		time.AfterFunc(12*time.Second, func() { f.unvouched.Store(false) })
		s.order("a", false, f)
	})
}

func TestAClockThatIsAheadAtTheStartSealsNothing(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		f.unvouched.Store(true)
		f.ahead.Store(int64(400 * day))
		time.AfterFunc(5*time.Second, func() { f.ahead.Store(0); f.unvouched.Store(false) })
		f.Seal(s.Context())
		f.expectBin("a=1")
	})
}

func TestAnErasureOfAllTakesNoVersionThatEndedLater(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		f.skip(SealDays+2, true)
		s.put(files{"a": "3"})
		s.order("", false, f)
		then := s.put(nil)
		s.put(files{"a": "rubbish"})
		f.stand(Standing{}) // so that sealing comes first
		f.skip(SealDays+2, true)
		f.stand(Standing{Version: 1, Invitation: "first"})
		f.skip(0, true)
		s.expectPast(then, files{"a": "3"})
		f.expectKept(0, 1)
	})
}

func TestARepeatedErasureOfAllTakesJustWhatWasSealedOfItsTime(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		f.skip(1, true)
		late := s.order("", false)
		s.orders = nil
		then := s.put(nil)
		s.put(files{"a": "rubbish"})
		f.skip(SealDays+2, true)
		s.orders = []Order{late}
		f.skip(0, true)
		f.skip(ErasureDays+1, true)
		s.expectPast(then, files{"a": "2"})
		f.expectKept(0, 1)
	})
}

func TestTheTextOfAnErasureThatIsHeldUpIsSealedAndStaysWithinItsReach(t *testing.T) {
	for _, heldUp := range []Standing{{Version: 2}, {}} { // by a rekey, and by lack of friends
		onStage(t, func(s *stage) {
			f := s.follower(s.TempDir())
			s.put(files{"diary": "the secret", "other": "2"})
			s.put(nil, "diary", "other")
			s.order("diary", false, f)
			f.stand(heldUp)
			f.skip(SealDays+2, true)
			f.expectNoTrace("secret")
			f.expectKept(0, 2)
			f.stand(Standing{Version: 2, Invitation: "first"})
			f.skip(0, true)
			f.expectKept(0, 1)
		})
	}
}

func (f *follower) expectKept(readable, sealed int) {
	f.stage.Helper()
	if bin := (&mirror.Copy{Folder: f.folder}).Bin(); bin.Files != readable || bin.Sealed != sealed {
		f.stage.Errorf("%+v", bin)
	}
}
