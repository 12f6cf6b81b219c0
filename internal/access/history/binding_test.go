//go:build unix

package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

// expectReceipt gives a new order, and wants its receipt to leave just some things.
func (f *follower) expectReceipt(source mirror.Source, path string, want ...Stay) {
	f.stage.Helper()
	o := f.stage.order(path, false)
	f.stage.orders = nil
	if got, err := Give(f.stage.Context(), source, Amendment{Order: &o, Path: path}); err != nil || len(got) != 1 || !slices.Equal(got[0].Stays, want) {
		f.stage.Errorf("the receipts are %+v, %v", got, err)
	}
}

func TestAnErasureTakesAVersionThatASlowCopyEndsOnlyByALaterChange(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"diary": "the secret"})
		s.withhold("diary")
		s.put(files{"diary": "harmless"})
		s.order("diary", false, f)
		s.put(files{"diary": "saved again"})
		f.skip(ErasureDays+1, true)
		if len(f.Waiting("")) != 1 {
			s.Error("the erasure is over while its text is at its name")
		}
		s.withhold("nothing")
		f.skip(0, true)
		f.expectNoTrace("secret")
	})
}

func TestARepeatedOrderJudgesEachOfManyFiles(t *testing.T) {
	onStage(t, func(s *stage) {
		f, site := s.follower(s.TempDir()), files{"diary": "the secret", "novel": "present"}
		for i := range 210 {
			site[fmt.Sprint(i)] = ""
		}
		s.put(site)
		f.stop()
		s.put(files{"diary": "harmless"})
		s.order("", false)
		s.put(files{"diary": "saved again", "novel": "spoilt"})
		f.start(true)
		f.skip(ErasureDays+1, true)
		f.expectBin("novel=present")
	})
}

func TestAnErasureLeavesItsTextToTheNameThatItWasRenamedFrom(t *testing.T) {
	for _, days := range []int{0, SealDays - 3, SealDays + 2} {
		for _, inOneStep := range []bool{false, true} {
			onStage(t, func(s *stage) {
				f := s.follower(s.TempDir())
				then := s.put(files{"novel": "the only draft"})
				if !inOneStep {
					s.put(nil, "novel")
				}
				s.put(files{"telling": "the only draft"}, "novel")
				s.put(nil, "telling")
				f.skip(days, true)
				s.order("telling", false, f)
				f.skip(ErasureDays-2, true)
				f.skip(3, true)
				f.expectNoTrace("telling")
				s.expectPast(then, files{"novel": "the only draft"})
			})
		}
	}
}

func TestALargeVersionThatIsSealedHollowGetsItsTextBeforeAnErasureTakesThat(t *testing.T) {
	long.Test(t)
	film := strings.Repeat("the only cut ", largestTwin/10)
	for what, c := range map[string]struct {
		names         []string // each of which it has for SealDays and more
		endSealed     bool
		erased, stays []string
	}{
		"in the bin":        {[]string{"novel", "telling"}, false, []string{"telling"}, []string{"novel"}},
		"sealed":            {[]string{"novel", "telling"}, true, []string{"telling"}, []string{"novel"}},
		"last of a chain":   {[]string{"novel", "fable", "telling"}, false, []string{"telling"}, []string{"novel", "fable"}},
		"all but the first": {[]string{"novel", "fable", "telling"}, true, []string{"fable", "telling"}, []string{"novel"}},
	} {
		onStage(t, func(s *stage) {
			f, times, gone := s.follower(s.TempDir()), map[string]time.Time{}, []string{}
			for i, name := range c.names {
				times[name] = s.put(files{name: film}, gone...)
				if gone = []string{name}; i > 0 {
					f.skip(SealDays+2, true)
				}
			}
			if s.put(nil, gone...); c.endSealed {
				f.skip(SealDays+2, true)
			}
			if size := sizeOf(f.folder); size > len(film)*3/2 {
				s.Errorf("%s: the copy takes %d bytes for a film of %d", what, size, len(film))
			}
			for _, name := range c.erased {
				s.order(name, false, f)
				f.skip(ErasureDays+1, true)
				f.expectNoTrace(name)
			}
			for _, name := range c.stays {
				if _, got := s.restore(times[name], s.key()); got[name] != film {
					s.Errorf("%s: %s is lost", what, name)
				}
			}
		})
	}
}

// A crash or a full disk can leave a version in the ledger once its file has gone. It is then sealed again, with no text.
func TestAVersionThatIsSealedTwiceStillGivesItsTextToAHollowOne(t *testing.T) {
	long.Test(t)
	film := strings.Repeat("the only cut ", largestTwin/10)
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"novel": film})
		s.put(files{"telling": film}, "novel")
		f.skip(SealDays+2, true)
		s.put(nil, "telling")
		ledger := filepath.Join(f.folder, filepath.Dir(mirror.OrdersFile), time.Now().UTC().Format(time.DateOnly))
		lines, err := os.ReadFile(ledger)
		must(s, err)
		f.skip(SealDays+2, true)
		for range 20 { // the sealed files are in no order
			f.stop()
			must(s, os.WriteFile(ledger, lines, 0o600))
			f.skip(1, true)
		}
		s.order("telling", false, f)
		f.skip(ErasureDays+1, true)
		f.expectNoTrace("telling")
		if _, got := s.restore(then, s.key()); got["novel"] != film {
			s.Error("the novel is lost")
		}
	})
}

func TestAVersionThatCannotBeSealedYetKeepsTheTextThatItShares(t *testing.T) {
	long.Test(t)
	film := strings.Repeat("the only cut ", largestTwin/10)
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"novel": film})
		s.put(files{"telling": film}, "novel")
		obstacle := filepath.Join(f.folder, (&bin{keeper: f.Keeper}).sealedFolder(""), then.UTC().Format(time.DateOnly))
		must(s, errors.Join(os.MkdirAll(filepath.Dir(obstacle), 0o700), os.WriteFile(obstacle, nil, 0o600)))
		f.skip(1, true)
		s.put(nil, "telling")
		f.skip(SealDays+2, true)
		must(s, os.Remove(obstacle))
		f.skip(1, true)
		s.order("telling", false, f)
		f.skip(ErasureDays+1, true)
		if _, got := s.restore(then, s.key()); got["novel"] != film {
			s.Error("the novel is lost")
		}
	})
}

func sizeOf(folder string) (size int) {
	_ = filepath.Walk(folder, func(_ string, info os.FileInfo, err error) error { // this returns no error
		if err == nil && !info.IsDir() {
			size += int(info.Size())
		}
		return nil
	})
	return size
}

// mount has the bin's versions lie on a disk of their own, and returns what unplugs that, or plugs it in again.
func (f *follower) mount(place string) (plug func(in bool)) {
	f.stop()
	inner, aside := filepath.Join(f.folder, place, filelist.MirrorFolder), filepath.Join(f.stage.TempDir(), "disk")
	must(f.stage, os.MkdirAll(inner, 0o700))
	must(f.stage, os.WriteFile(filepath.Join(f.folder, mirror.PlacesFile), []byte(place+"\n"), 0o600))
	must(f.stage, os.Rename(filepath.Join(f.folder, mirror.BinFolder), filepath.Join(f.folder, place, mirror.BinFolder)))
	days, _ := filepath.Glob(filepath.Join(f.folder, filepath.Dir(mirror.OrdersFile), "2*"))
	for _, day := range days {
		text, err := os.ReadFile(day)
		must(f.stage, err)
		must(f.stage, os.WriteFile(day, bytes.ReplaceAll(text, []byte(" "+mirror.BinFolder), []byte(" "+place+mirror.BinFolder)), 0o600))
	}
	f.start(true)
	return func(in bool) {
		if in {
			must(f.stage, os.Rename(aside, inner))
		} else {
			must(f.stage, os.Rename(inner, aside))
		}
	}
}

func TestAnErasureWaitsForADiskThatIsUnplugged(t *testing.T) {
	for _, days := range []int{0, SealDays + 2} {
		for _, atTheOrder := range []bool{false, true} {
			onStage(t, func(s *stage) {
				f := s.follower(s.TempDir())
				s.put(files{"diary/may": "the secret", "diary/june": "june", "essay": "1"})
				s.put(nil, "diary/may")
				plug := f.mount("diary/")
				if f.skip(days, true); atTheOrder {
					plug(false)
					f.expectReceipt(f.remote(), "essay")
					f.expectReceipt(f.Own(), "diary/may", Stay{Why: Away, Count: 1, Name: "diary/"})
					f.expectReceipt(f.remote(), "diary/may", Stay{Why: Away, Count: 1, Name: "diary/"})
				} else {
					f.expectReceipt(f.remote(), "diary/may")
					plug(false)
				}
				if f.skip(ErasureDays+1, true); len(f.Waiting("")) == 0 {
					s.Error("the erasure is over")
				}
				plug(true)
				time.Sleep(time.Minute)
				if f.expectKept(0, 0); len(f.Waiting("")) > 0 {
					s.Errorf("%+v wait", f.Waiting(""))
				}
			})
		}
	}
}

func TestAReceiptTellsOfFilesThatTheLedgerLacks(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		s.put(files{"diary/may": "the secret", "diary/june": "june", "essay": "1"})
		for _, name := range []string{"diary/may", "diary/hers", "diary/.hidden"} {
			must(s, os.WriteFile(filepath.Join(f.folder, name), []byte("the secret, with her notes"), 0o600))
		}
		s.put(nil, "diary/may")
		f.expectReceipt(f.remote(), "essay")
		f.expectReceipt(f.remote(), "diary", Stay{Why: Stray, Count: 1}, Stay{Why: SetAside, Count: 1})
		f.expectReceipt(f.Own(), "diary", Stay{Why: Stray, Count: 1, Name: "diary/hers"}, Stay{Why: SetAside, Count: 1, Name: mirror.ChangedFolder + "/1/diary/may"})
		f.skip(0, false)
		must(s, os.WriteFile(filepath.Join(f.folder, filelist.MirrorFolder, "parts", "00-1"), []byte("1"), 0o600))
		f.expectReceipt(f.Own(), "essay", Stay{Why: Nameless, Count: 1, Name: filelist.MirrorFolder + "/parts/00-1"})
	})
}

func TestALedgerThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"novel": "1", "diary": "the secret"})
		s.put(files{"renamed": "1"}, "novel", "diary")
		s.order("diary", false, f)
		ledger := filepath.Join(f.folder, filepath.Dir(mirror.OrdersFile), time.Now().UTC().Format(time.DateOnly))
		must(s, os.Rename(ledger, ledger+".aside"))
		must(s, os.Mkdir(ledger, 0o700)) // which opens, and cannot be read
		f.skip(ErasureDays+1, true)
		if past, got := s.restore(then, nil); past.Sure || len(f.Waiting("")) != 1 {
			s.Errorf("a restore gives %q, %+v, and %+v wait", got, past, f.Waiting(""))
		}
		must(s, os.Remove(ledger))
		must(s, os.Rename(ledger+".aside", ledger))
		time.Sleep(time.Minute)
		f.expectNoTrace("secret")
	})
}

func TestAClockThatStepsBackBySecondsKeepsTheEvidence(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"a": "1"})
		f.ahead.Store(int64(-4 * time.Second))
		s.put(nil)
		s.expectPast(then, files{"a": "1"})
	})
}

func TestAnOrderBookStaysWithinOneMessageAndTellsWhatItDrops(t *testing.T) {
	var orders []Order
	files := 0
	book := OrderBook{
		Change: func(_ context.Context, change func([]Order) []Order) ([]Order, bool) {
			orders = change(orders)
			return slices.Clone(orders), true
		},
		Scan:    func(context.Context) bool { return files == 0 },
		Doubted: func() map[FolderID][]string { return nil },
		Unheard: func(string) []string { return nil },
		Present: func(string) (edition.Vector, []FolderID, iter.Seq[filelist.Entry]) {
			return nil, []FolderID{"essays"}, slices.Values([]filelist.Entry{{Name: "a"}, {Name: "b"}}[:files])
		},
	}
	for range MostOrders {
		orders = append(orders, Order{Day: "2027-01-01", Marks: make(Set, mostMarks/MostOrders)})
	}
	files = 2
	orders[1].Marks = make(Set, 2*mostMarks/MostOrders)
	o := NewOrder("site", "", Scope{}, time.Now())
	p, err := book.amend(t.Context(), Amendment{Order: &o})
	if err != nil || p.Dropped != "2027-01-01" || !p.Unfinished || len(orders) != MostOrders || len(o.Marks) != 3 || orders[0].Marks != nil || orders[1].Marks == nil {
		t.Errorf("it answers %q, %v, %v, and keeps %d", p.Dropped, p.Unfinished, err, len(orders))
	}
}

func TestARepeatedOrderForASiteTakesWhatItsFolderHadBeforeAMove(t *testing.T) {
	for former, left := range map[bool][]string{true: nil, false: {"diary=1"}} {
		onStage(t, func(s *stage) {
			f := s.follower(s.TempDir())
			s.put(files{"diary": "1"})
			s.put(files{"diary": "2"})
			s.change(func(*edition.Holder) { s.folder = "moved" })
			f.stop()
			s.put(nil, "diary")
			s.order("diary", false)
			s.orders[0].Port, s.orders[0].Former = 80, former
			f.start(true)
			f.skip(ErasureDays+1, true)
			f.expectBin(left...)
		})
	}
}

func TestARestoreNoticesADayThatTheLedgerHasLost(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower(s.TempDir())
		then := s.put(files{"novel": "1", "still": "2"})
		s.put(files{"renamed": "1"}, "novel")
		f.stop()
		must(s, os.Remove(filepath.Join(f.folder, filepath.Dir(mirror.OrdersFile), time.Now().UTC().Format(time.DateOnly))))
		f.start(true)
		later := s.put(files{"still": "3"})
		if past, got := s.restore(then, nil); past.Sure {
			s.Errorf("a restore gives %q, %+v", got, past)
		}
		s.expectPast(later, files{"renamed": "1", "still": "3"})
	})
}

func TestARestoreNoticesADayOfTheLedgerThatIsCutShort(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f := s.follower(s.TempDir())
			s.put(files{"novel": "1", "still": "2"})
			then := s.put(files{"still": "3"})
			ledger := filepath.Join(f.folder, filepath.Dir(mirror.OrdersFile), time.Now().UTC().Format(time.DateOnly))
			before, err := os.ReadFile(ledger)
			s.put(files{"renamed": "1"}, "novel")
			f.stop()
			must(s, errors.Join(err, os.WriteFile(ledger, before, 0o600)))
			f.start(true)
			var later time.Time
			for i := 0; goesOn && i < 3; i++ { // by which the file outgrows what it was
				later = s.put(files{"still": "4" + strconv.Itoa(i)})
			}
			if past, got := s.restore(then, nil); past.Sure {
				s.Errorf("a restore gives %q, %+v", got, past)
			}
			if goesOn {
				s.expectPast(later, files{"renamed": "1", "still": "42"})
			}
		})
	}
}

func TestANewCopyTakesNoRepeatedOrderBeforeItKnowsItsFolder(t *testing.T) {
	onStage(t, func(s *stage) {
		s.put(files{"novel": "the only draft", "film": "long"})
		s.order("", true)
		s.orders[0].Folders = []FolderID{"another"}
		f := &follower{stage: s, folder: filepath.Join(s.TempDir(), "copy"), site: "site"}
		f.stand(Standing{Version: 1, Invitation: "first"})
		f.unspanned.Store(true)
		f.start(true)
		s.Cleanup(func() { f.stop() })
		s.put(files{"novel": "spoilt"})
		f.unspanned.Store(false)
		f.skip(0, true)
		f.skip(ErasureDays+1, true)
		f.expectBin("novel=the only draft")
	})
}

func TestATextThatWasRenamedTwiceOutlastsErasuresOfItsOtherNames(t *testing.T) {
	for _, firstIsCancelled := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f := s.follower(s.TempDir())
			then := s.put(files{"novel": "the only draft"})
			s.put(files{"telling": "the only draft"}, "novel")
			s.put(files{"wrong": "the only draft"}, "telling")
			s.put(nil, "wrong")
			var cancelled []string
			if firstIsCancelled {
				cancelled = []string{s.order("novel", false, f).Token}
			}
			s.order("telling", false, f)
			s.order("wrong", false, f)
			must(s, Amend(s.Context(), f.remote(), Amendment{Cancel: cancelled}))
			f.skip(ErasureDays+1, true)
			f.expectBin("novel=the only draft")
			s.expectPast(then, files{"novel": "the only draft"})
		})
	}
}
