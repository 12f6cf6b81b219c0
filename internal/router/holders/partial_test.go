package holders

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

func TestAFileIsHeldBackAtAFollowerWhileTheWholeFolderIsGone(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		synctest.Wait()
		var undone atomic.Bool
		first.files.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return !undone.Load() }
		must(0, os.WriteFile(filepath.Join(first.folder, "signed.md"), []byte("---\nauthor: Ada Quill\n---\n"), 0o600))
		second := first.invite()
		second.serves("one")
		must(0, os.RemoveAll(first.folder))
		time.Sleep(time.Minute)
		must(os.Stat(filepath.Join(second.folder, "signed.md")))

		undone.Store(true)
		for range 4 {
			second.serves("one")
			if _, err := os.Stat(filepath.Join(second.folder, "signed.md")); err == nil {
				t.Fatal("the follower still has the file")
			}
		}
	})
}

// answers returns what the holders that would take a reader give for a path.
func answers(path string, first, second *holder) (got []string) {
	for h, serves := range map[*holder]bool{first: first.takesVisitors(), second: second.takesVisitors()} {
		if reply := h.get(path); serves && reply.Code == http.StatusOK {
			got = append(got, reply.Body.String())
		}
	}
	return got
}

func TestNoOldPageIsServedOrLostAfterARebuild(t *testing.T) {
	for _, off := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			first.write("dropped.txt", "withdrawn")
			second := first.invite()
			second.serves("one")
			if off {
				first.stop()
			}
			must(0, os.Rename(first.folder, filepath.Join(t.TempDir(), "old")))
			time.Sleep(time.Minute)
			must(0, os.Mkdir(first.folder, 0o700))
			first.put("1")
			if off {
				first.start()
			}
			time.Sleep(time.Minute)
			if dropped, edited := answers("/dropped.txt", first, second), answers("/a.txt", first, second); dropped != nil || !slices.Equal(edited, []string{"1", "1"}) {
				t.Errorf("with the router off: %v. Readers get %q and %q", off, dropped, edited)
			}
			first.stop()
			time.Sleep(time.Minute)
			if second.get("/dropped.txt").Code != http.StatusServiceUnavailable || second.read("dropped.txt") != "withdrawn" || second.describe().InDoubt != 1 || second.shows("a.txt") != "1" || !second.keeps("one") {
				t.Errorf("alone, the follower gives %d, and has %v", second.get("/dropped.txt").Code, siteIn(second.folder))
			}
		})
	}
}

func TestALossIsNotedWhileNobodyAsks(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "only copy")
		second := first.invite()
		second.serves("one")
		second.stop()
		time.Sleep(time.Minute)
		must(0, os.Rename(first.folder, filepath.Join(t.TempDir(), "old")))
		time.Sleep(time.Minute)
		must(0, os.Mkdir(first.folder, 0o700))
		first.put("one")
		second.start()
		time.Sleep(time.Minute)
		if siteIn(second.folder)["b.txt"] != "only copy" {
			t.Errorf("the follower has %v", siteIn(second.folder))
		}
	})
}

func TestAFollowerGoesOnWithWhatItHasIfTheFirstHolderLosesAChangeAtOnce(t *testing.T) {
	for _, disk := range []bool{false, true} { // or else the router
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			first.noFiles.Store(true)
			first.put("later")
			first.write("b.txt", "new")
			time.Sleep(5 * time.Second)
			first.stop()
			first.noFiles.Store(false)
			if disk {
				must(0, os.Rename(first.folder, first.folder+"-away"))
				first.start()
			}
			time.Sleep(time.Minute)
			if a, b := second.shows("a.txt"), second.shows("b.txt"); a != "one" || b != denied {
				t.Errorf("with the disk lost: %v. It shows %q and %q", disk, a, b)
			}
			if disk {
				must(0, os.Rename(first.folder+"-away", first.folder))
			} else {
				first.start()
			}
			second.serves("later")
		})
	}
}

func TestAFollowerGoesOnWithWhatItHasIfItHearsOfAChangeJustAfterThatIsLost(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.keepUp(first, 1)
		first.write("b.txt", "so that they have just spoken")
		for !first.inStep() {
			time.Sleep(100 * time.Millisecond)
		}
		first.silent.Store(true)
		first.put("later")
		must(0, first.files.Scan(t.Context()))
		first.onDisk()
		first.stop()
		first.silent.Store(false)
		must(0, os.Rename(first.folder, first.folder+"-away"))
		first.start()
		time.Sleep(time.Minute)
		if got := second.shows("a.txt"); got != second.read("a.txt") || second.describe().Lacking != 1 {
			t.Errorf("it shows %q, and is %+v", got, second.describe())
		}
	})
}

func TestAFirstHolderWithoutItsFolderTakesNoFileDownHoweverLateTheyMeet(t *testing.T) {
	for _, heard := range []bool{true, false} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			first.noFiles.Store(true)
			first.silent.Store(!heard)
			first.put("later")
			time.Sleep(3 * time.Second)
			first.stop()
			must(0, os.Rename(first.folder, first.folder+"-away"))
			first.offline = true
			first.silent.Store(false)
			second.stalled.Store(true)
			first.start()
			time.Sleep(time.Second)
			first.catchUp()
			time.Sleep(lateAfter)
			second.stalled.Store(false)
			time.Sleep(time.Minute)
			if got := second.shows("a.txt"); got != "one" || second.describe().Lacking != 1 {
				t.Errorf("having heard of the edit: %v. It shows %q, and is %+v", heard, got, second.describe())
			}
		})
	}
}
