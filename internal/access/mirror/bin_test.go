//go:build unix

package mirror

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
)

// inBin returns "NAME=TEXT" for each file in the bin, oldest first.
func (s *scene) inBin() (found []string) {
	if _, err := os.Stat(filepath.Join(s.copy, BinFolder)); err != nil {
		return nil
	}
	all := read(s, filepath.Join(s.copy, BinFolder))
	for _, place := range slices.Sorted(maps.Keys(all)) {
		if steps := strings.SplitN(place, "/", 3); len(steps) == 3 {
			found = append(found, fmt.Sprintf("%s=%.8s", steps[2], all[place]))
		}
	}
	return found
}

func (s *scene) expectBin(want ...string) {
	s.Helper()
	if got := s.inBin(); !slices.Equal(got, want) {
		s.Fatalf("the bin has %q, not %q", got, want)
	}
}

// deleting is a mirror with --delete.
func (s *scene) deleting() *Mirror {
	m := s.mirror()
	m.Delete = true
	return m
}

func (s *scene) drop(names ...string) {
	for _, name := range names {
		must(s, os.RemoveAll(filepath.Join(s.site.Path, name)))
	}
}

func daysAgo(days int) string {
	return BinFolder + "/" + time.Now().UTC().AddDate(0, 0, -days).Format(batchLayout) + "/"
}

func TestNoListDestroysAVersion(t *testing.T) {
	s := newScene(t, files{"a": "old", "d/b": "only"})
	s.sync(s.deleting())
	for _, text := range []string{"later", "old", "edited"} { // an old disk comes back, and is written to
		write(t, s.site.Path, files{"a": text})
		if got := s.sync(s.mirror()); got.Replaced != 1 {
			t.Errorf("%+v", got)
		}
	}
	s.drop("a", "d")
	s.sync(s.deleting())
	s.expect(files{})
	s.expectBin("a=old", "a=later", "a=old", "a=edited", "d/b=only")
	if bin := s.mirror().Bin(); bin.Files != 5 || bin.Bytes != 21 || !bin.Erased.IsZero() {
		t.Errorf("%+v", bin)
	}
}

// cramped has a mirror find that its last write failed, on a disk of a certain size.
func (s *scene) cramped(size int64) *Mirror {
	m := s.deleting()
	m.measure = func() (free, total int64, _ error) {
		free = size
		for _, top := range []string{s.copy, filepath.Join(s.copy, ownFolder)} {
			for _, text := range read(s, top) {
				free -= int64(len(text))
			}
		}
		return free, size, nil
	}
	m.shortage.note(syscall.ENOSPC)
	return m
}

func bulk(text string, mebibytes int) string {
	return fmt.Sprintf("%-8s", text) + strings.Repeat("x", mebibytes<<20)
}

func TestACopyServesJustWhatCameFromTheSite(t *testing.T) {
	const signed = `{\rtf1{\info{\author Ada}}}`
	s := newScene(t, files{"agreed.rtf": signed, "held.rtf": signed + " ", "edited": "1", "touched": "2", "withdrawn": "3"})
	s.site.Allowed = func(place string, _ int64, _ func(filelist.Sum) bool) bool { return place == "agreed.rtf" }
	site := s.name()
	s.sync(s.mirror())
	s.drop("withdrawn")
	s.sync(s.deleting())
	s.expect(files{"agreed.rtf": signed, "edited": "1", "touched": "2"})
	write(t, s.copy, files{"held.rtf": signed + " ", "stray/a": "", "touched": "2", "edited": "x"})

	copied := &s.mirror().Copy
	second := &folder.Handler{Path: s.copy, Site: site, Copy: copied, Listed: true}
	asks := map[string]int{"/": 200, filelist.ListPath: 200, "/agreed.rtf": 200, "/touched": 200, "/held.rtf": 404, "/stray/a": 404, "/edited": 503, "/versions": 404}
	for v := range copied.endedOn(copied.historyDays()...) {
		for _, path := range []string{
			"/" + v.Place, "/" + v.Name, filelist.PartURL(v.Place, 0, 1), filelist.WholePrefix + v.Place, filelist.ContentURL(v.Entry, 0, 1), filelist.PiecesURL(v.Entry),
		} {
			asks[path] = 404
		}
		asks[filelist.ContentURL(filelist.Entry{Name: "touched", Size: 1, Sum: v.Sum}, 0, 1)] = 200
	}
	if len(asks) < 15 {
		t.Fatal("the bin is empty")
	}
	for path, want := range asks {
		reply := httptest.NewRecorder()
		second.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		if text := reply.Body.String(); reply.Code != want || text == "3" || strings.Contains(text, ownFolder) {
			t.Errorf("%s gives %d: %s", path, reply.Code, text)
		}
	}
}

func TestEveryVersionOfABusyFileIsKept(t *testing.T) {
	s := newScene(t, files{"log": bulk("0", 1)})
	s.sync(s.mirror())
	for i := range 6 {
		write(t, s.site.Path, files{"log": bulk(fmt.Sprint(i+1), 1)})
		m := s.cramped(11 << 19)
		m.Delete = false
		if _, err := m.Sync(t.Context()); (err != nil) != (i >= 4) || m.Cramped() != (i >= 4) {
			t.Errorf("version %d gives %v, %+v", i+1, err, m.Cramped())
		}
	}
	s.expect(files{"log": bulk("4", 1)})
	s.expectBin("log=0       ", "log=1       ", "log=2       ", "log=3       ")
}

func TestAMirrorsBinGivesWayOnlyWithDeletionsAndToWhatFits(t *testing.T) {
	s := newScene(t, files{"page": "1"})
	write(t, s.copy, files{daysAgo(3) + "c": bulk("3", 2), daysAgo(2) + "b": bulk("2", 2), daysAgo(1) + "a": bulk("1", 2)})
	for size, wouldFit := range map[int]bool{9: false, 3: true} {
		write(t, s.site.Path, files{"film": bulk("film", size)})
		m := s.cramped(8 << 20)
		m.Delete = !wouldFit
		if _, err := m.Sync(t.Context()); err == nil || !strings.Contains(err.Error(), "no space") || m.Cramped() != wouldFit {
			t.Errorf("%d MiB: %v, %+v", size, err, m.Cramped())
		}
		s.expect(files{"page": "1"})
		s.expectBin("c=3       ", "b=2       ", "a=1       ")
	}
	write(t, s.site.Path, files{"film": bulk("film", 3)})
	if got := s.sync(s.cramped(8 << 20)); got.Erased != 1 || s.mirror().Bin().Erased.IsZero() {
		t.Errorf("nobody is told: %+v", got)
	}
	s.expectBin("b=2       ", "a=1       ")
}

func TestAMirrorsBinOutlastsAnyTime(t *testing.T) {
	s := newScene(t, files{"a": "1"})
	write(t, s.copy, files{daysAgo(400) + "a": "old"})
	s.sync(s.deleting())
	s.expectBin("a=old")
}
