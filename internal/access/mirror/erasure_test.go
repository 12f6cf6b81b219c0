//go:build unix

package mirror

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/web/server"
)

const pastTheWait = (ErasureDays + 1) * 24 * time.Hour

func TestALeapOfTheClockHastensNoErasure(t *testing.T) {
	for what, c := range map[string]struct{ firstAhead, meshAhead, meshAheadLater, leap time.Duration }{
		"days behind the first holder":  {firstAhead: pastTheWait, leap: pastTheWait},
		"hours behind the first holder": {firstAhead: 5 * time.Hour, leap: (ErasureDays*24 + 4) * time.Hour},
		"days behind, as is a thief":    {meshAhead: pastTheWait, leap: pastTheWait},
		"days ahead after the order":    {meshAheadLater: -pastTheWait, leap: pastTheWait},
	} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"a": "1"})
			s.put(files{"a": "2"})
			f.NoteClaim(Standing{Version: 1, Invitation: "first", Behind: c.meshAhead})
			_, err := Erase(s.Context(), f.remote(), "a", time.Now().Add(c.firstAhead))
			if (err != nil) != (max(c.firstAhead, c.meshAhead) == pastTheWait) {
				s.Errorf("with a clock that is %s, the order gives %v", what, err)
			}
			f.stop()
			time.Sleep(c.leap)
			Remains{f.Site, []string{f.Folder}, Standing{Version: 1, Invitation: "first", Behind: c.meshAheadLater}}.Settle(s.Context())
			if f.start(); f.Bin().Files == 0 {
				s.Errorf("a clock that is %s erases too soon", what)
			}
		})
	}
}

func TestAnErasureOutlastsJustTheClaimsThatKeepItsFollower(t *testing.T) {
	for invitation, left := range map[string]int{"first": 0, "": 1, "new": 1} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"a": "1"})
			s.put(files{"a": "2"})
			_, err := Erase(s.Context(), f.remote(), "a", time.Now())
			must(s, err)
			f.stop()
			time.Sleep(pastTheWait)
			Remains{f.Site, []string{f.Folder}, Standing{Version: 2}}.Settle(s.Context())
			Remains{f.Site, []string{f.Folder}, Standing{Version: 2, Invitation: invitation}}.Settle(s.Context())
			if f.start(); f.Bin().Files != left {
				s.Errorf("with the key by invitation %q, the bin has %+v", invitation, f.Bin())
			}
		})
	}
}

func TestAnErasureOfRemainsTakesJustTheSitesOwnLastVersions(t *testing.T) {
	for _, publishedAgain := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			site := files{"diary/secret": "1", "diary/hers": "2", "essay": "3"}
			s.put(site)
			f.stop()
			remains := Remains{f.Site, []string{f.Folder}, Standing{Version: 1, Invitation: "first"}}
			_, err := Erase(s.Context(), remains.source(), "diary", time.Now())
			must(s, err)
			has := func(name string) bool { _, err := os.Stat(filepath.Join(f.Folder, name)); return err == nil }
			if remains.Settle(s.Context()); !has("diary/secret") {
				s.Error("it has not waited")
			}
			if time.Sleep(pastTheWait); publishedAgain {
				f.away = true
			} else {
				must(s, os.WriteFile(filepath.Join(f.Folder, "diary/hers"), []byte("9"), 0o600))
				remains.Settle(s.Context())
				record, err := os.ReadFile(filepath.Join(f.Folder, recordFile))
				if err != nil || has("diary/secret") || !has("diary/hers") || !has("essay") || strings.Contains(string(record), "secret") {
					s.Errorf("the wrong files are left: %s %v", record, err)
				}
			}
			f.start()
			time.Sleep(2 * defaultPoll)
			if !has("diary/secret") || len(remains.Erasures()) > 0 {
				s.Errorf("once it is published again, the copy lacks a file, or has the orders %v", remains.Erasures())
			}
		})
	}
}

func TestAClockThatIsFastAtTheUpgradeEmptiesNoBin(t *testing.T) {
	for _, days := range []int{BinDays, BinDays + 1, BinDays + 2, 2 * BinDays} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"a": "1"})
			s.put(files{"a": "2"})
			f.stop()
			must(s, os.Remove(filepath.Join(f.Folder, clockFile)))
			time.Sleep(time.Duration(days) * 24 * time.Hour)
			Expire(f.Folder)
			f.expectBin("a=1")
			f.skip(BinDays + 2)
			f.expectBin()
		})
	}
}

func TestAnErasureTakesWhatWasBinnedUnderAFastClock(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		f.stop()
		day, ahead := time.Now().UTC(), time.Now().UTC().AddDate(0, 0, 40).Format(time.DateOnly)
		bin, lines := filepath.Join(f.Folder, BinFolder), filepath.Join(f.Folder, dayFile(day))
		text, err := os.ReadFile(lines)
		must(s, err)
		must(s, os.WriteFile(lines, []byte(strings.ReplaceAll(string(text), day.Format(time.DateOnly), ahead)), 0o600))
		must(s, os.Rename(filepath.Join(bin, day.Format(time.DateOnly)), filepath.Join(bin, ahead)))
		f.start()
		_, err = Erase(s.Context(), f.remote(), "a", time.Now())
		must(s, err)
		f.skip(ErasureDays + 1)
		f.expectBin()
	})
}

func (r Remains) source() Source {
	return Source{Dial: func(ctx context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go server.ServeHTTP(context.WithoutCancel(ctx), theirs, r)
		return ours, nil
	}}
}

func TestAnErasureOfRemainsOutlastsPublishingAgainAndIsNoOtherSitesAffair(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"diary": "1", "essay": "2"})
		f.stop()
		remains := Remains{f.Site, []string{f.Folder}, Standing{Version: 1, Invitation: "first"}}
		_, err := Erase(s.Context(), remains.source(), "", time.Now())
		must(s, err)
		remains.Site = "another"
		if waiting, err := Erase(s.Context(), remains.source(), "", time.Now()); len(waiting) > 0 || err != nil {
			s.Errorf("another site is told of %v, %v", waiting, err)
		}
		time.Sleep(48 * time.Hour)
		f.away = true
		s.delete("diary")
		f.away = false
		f.skip(0)
		f.skip(2)
		s.delete("essay")
		f.skip(ErasureDays)
		f.expectBin("essay=2")
	})
}

func TestAFastClockWithoutWitnessesHastensNoErasure(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		_, err := Erase(s.Context(), f.remote(), "a", time.Now())
		must(s, err)
		f.stop()
		remains := Remains{f.Site, []string{f.Folder}, Standing{Version: 1, Invitation: "first", Unvouched: true}}
		time.Sleep(pastTheWait)
		remains.Settle(s.Context())
		f.expectBin("a=1")
		for range ErasureDays {
			time.Sleep(24 * time.Hour)
			remains.Settle(s.Context())
		}
		f.expectBin()
	})
}

func TestACopyKeepsItsHistoryThoughAnothersRecordGetsANewDate(t *testing.T) {
	onStage(t, func(s *stage) {
		folder, other := s.TempDir(), recordFile+"-0"
		must(s, os.Mkdir(filepath.Join(folder, ownFolder), 0o700))
		must(s, os.WriteFile(filepath.Join(folder, other), []byte("a mirror's"), 0o600))
		f := s.follower(folder)
		s.put(files{"a": "1"})
		s.put(files{"a": "2"})
		_, err := Erase(s.Context(), f.remote(), "a", time.Now().Add(-time.Second))
		must(s, err)
		must(s, os.Chtimes(filepath.Join(folder, other), time.Now(), time.Now()))
		s.put(files{"a": "3"})
		f.skip(ErasureDays + 1)
		f.expectBin("a=2")
	})
}

func TestAConfirmationAfterATakeoverLeavesAnotherSitesLosses(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"hers": "1", "ours": "2", "rest": "3"})
		s.delete("hers")
		f.stop()
		time.Sleep(time.Minute)
		other := filepath.Join(f.Folder, recordFile+"-0")
		must(s, os.WriteFile(other, []byte("her site's"), 0o600))
		must(s, os.Chtimes(other, time.Now(), time.Now()))
		time.Sleep(time.Minute)
		f.skip(0)
		s.delete("ours")
		f.stop()
		for _, waits := range []bool{true, false} {
			if waited, err := (&Copy{Folder: f.Folder}).ConfirmLosses(); waited != waits || err != nil {
				s.Errorf("a confirmation gives %v, %v", waited, err)
			}
		}
		f.skip(BinDays + 2)
		f.expectBin("hers=1")
	})
}
