//go:build unix

package mirror

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// expectPast compares what the last follower's copy had at some time, by its record and its ledger.
func (s *stage) expectPast(at time.Time, want files) {
	s.Helper()
	f, got := s.followers[len(s.followers)-1], files{}
	all, err := f.Versions(s.Context())
	must(s, err)
	for v := range all {
		if !v.IsFolder() && v.From.Time <= at.UnixMilli() && (v.End == Current || at.UnixMilli() < v.Until.Time) {
			if v.Size == 0 {
				got[v.Name] = ""
			} else if file, err := f.Open(v.Name, v.Sum); err == nil {
				text, err := io.ReadAll(file)
				must(s, errors.Join(err, file.Close()))
				got[v.Name] = string(text)
			}
		}
	}
	if !maps.Equal(got, want) {
		s.Errorf("at %v the copy had %.20q, not %.20q", at, got, want)
	}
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
		s.expectPast(after.Add(time.Minute), files{"edited": "later", "b": "3", "c": "4"})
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

func TestAClockThatWasAheadLeavesNoTimeInTheFuture(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		then := s.put(files{"a": "1"})
		f.ahead.Store(int64(time.Hour))
		s.put(files{"a": "2"})
		f.ahead.Store(0)
		f.Redate(time.Now())
		later := s.put(files{"b": "3"})
		f.restart()
		s.expectPast(then, files{"a": "1"})
		s.expectPast(later, files{"a": "2", "b": "3"})
	})
}
