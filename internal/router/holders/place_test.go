package holders

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
)

func TestACopyThatIsEmptiedWhileItIsServedDeniesNoFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		must(0, os.RemoveAll(second.folder))
		must(0, os.Mkdir(second.folder, 0o700))
		for range 200 {
			synctest.Wait()
			if second.takesVisitors() && second.get("/a.txt").Code == http.StatusNotFound {
				t.Fatal("it says that the file does not exist")
			}
			time.Sleep(50 * time.Millisecond)
		}
		second.serves("one")
		second.stop()
		first.stop()
		second.start().serves("one")
	})
}

func TestAFollowerDeniesNoFileThatItsMemberHasChanged(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "another")
		first.write("c.txt", "withdrawn")
		first.write("index.html", "<p>Welcome")
		must(0, os.Mkdir(filepath.Join(first.folder, "letters"), 0o700))
		second := first.invite()
		second.serves("one")
		must(0, os.Remove(filepath.Join(first.folder, "c.txt")))
		second.serves("one")
		first.stop()
		must(0, os.Remove(filepath.Join(second.folder, "a.txt")))
		must(0, os.Remove(filepath.Join(second.folder, "index.html")))
		must(0, os.Remove(filepath.Join(second.folder, "letters")))
		second.write("b.txt", "with a note")
		second.write("diary.txt", "its own")
		for path, want := range map[string]int{"/": 503, "/letters/": 200, "/a.txt": 503, "/b.txt": 503, "/c.txt": 404, "/diary.txt": 404} {
			if got := second.get(path).Code; got != want {
				t.Errorf("%s has status %d, want %d", path, got, want)
			}
		}
	})
}

func TestAFollowerHidesTheNamesBesideAFrontPageThatItLacks(t *testing.T) {
	long.Test(t)
	for name, front := range map[string]struct{ name, text string }{
		"held back":        {"index.html", `<!doctype html><head><meta name="author" content="Ada Lovelace"></head>`},
		"an editor's":      {"index.html~", "<p>Welcome"},
		"yet to be copied": {"index.html." + endless, strings.Repeat("film", 1<<20)},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first := newFirst(t)
				first.stop()
				first.m.noList = true
				first.write("index.html", "<p>Welcome")
				second := first.start().invite()
				second.serves("one")
				must(0, os.Mkdir(filepath.Join(first.folder, "drafts"), 0o700))
				must(0, os.Remove(filepath.Join(first.folder, "index.html")))
				for _, folder := range []string{"", "drafts/"} {
					first.write(folder+front.name, front.text)
					first.write(folder+"a.txt", "two")
				}
				hides := func() {
					for _, path := range []string{"/", "/drafts/", filelist.ListPath} {
						if reply := second.get(path); strings.Contains(reply.Body.String(), "a.txt") {
							t.Fatalf("%s shows %s", path, reply.Body)
						}
					}
				}
				for range 100 {
					time.Sleep(100 * time.Millisecond)
					hides()
				}
				if in := second.describe().InStep; in == strings.HasSuffix(front.name, endless) {
					t.Errorf("it is %+v", second.describe())
				}
				first.stop()
				second.stop()
				second.start().serves("two")
				hides()
				if second.get("/index.html-withheld").Code != http.StatusNotFound {
					t.Error("it serves a file that the first holder does not have")
				}
			})
		})
	}
}
