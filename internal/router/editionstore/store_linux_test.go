package editionstore

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAFullDiskLeavesAnOlderEditionAndIsMadeUpFor(t *testing.T) {
	long.Test(t)
	path := filepath.Join(t.TempDir(), "block")
	s, _ := open(t, path)
	h := site(50_000) // so that the limit is above the length of the test's own log
	must(t, s.Save(h))
	saved := whole(h)

	var free syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &free))
	full := free
	full.Cur = uint64(size(t, path)) + 30
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &full))
	edit(&h, "page-1", "later")
	appended := s.Save(h)
	h.SetMemo("so large that it is written anew", strings.Repeat("x", 2*int(full.Cur)))
	rewritten := s.Save(h)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &free))
	if appended == nil || rewritten == nil {
		t.Fatalf("the saves gave %v and %v", appended, rewritten)
	}
	if s, got := open(t, path); s.Damaged() || whole(got) != saved {
		t.Error("it does not open as the last save")
	}

	h.SetMemo("so large that it is written anew", "")
	must(t, s.Save(h))
	if _, got := open(t, path); whole(got) != whole(h) {
		t.Error("the next save does not make up for it")
	}
}

func TestEditionsTellABackupFromANewMode(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		backUp, then string
		asWritten    bool
	}{
		"a new mode":            {"cp -a dir old", "chmod -R u+x dir", true},
		"a backup of links":     {"true", "cp -al dir old", true},
		"copied over":           {"cp -a dir old", "cp -a old/. dir", false},
		"one with no stamp":     {"mkdir old && cp dir/block old", "cp -a old/. dir", false},
		"replaced":              {"cp -a dir old", "rm -r dir && cp -a old dir", false},
		"replaced by the links": {"cp -al dir old", "rm -r dir && mv old dir", false},
	} {
		for _, growth := range []int{1, 2 * slack} { // an append, and a new file
			t.Run(fmt.Sprint(name, " ", growth), func(t *testing.T) {
				top := t.TempDir()
				path := filepath.Join(top, "dir", "block")
				s, _ := open(t, path)
				h := site(3)
				for i, script := range []string{c.backUp, c.then} {
					h.SetMemo("filler", strings.Repeat("x", i*growth))
					must(t, s.Save(h))
					stamp, err := os.Open(path + StampSuffix)
					must(t, err)
					_, unique := s.stampOf(stamp)
					must(t, stamp.Close())
					if !unique {
						t.Skip("this file system does not say when a file was made")
					}
					time.Sleep(disk.FineTick)
					command := exec.Command("sh", "-c", script)
					command.Dir = top
					if out, err := command.CombinedOutput(); err != nil {
						t.Fatalf("%v: %s", err, out)
					}
				}
				if again, _ := open(t, path); again.AsWritten() != c.asWritten {
					t.Errorf("it is as written: %v", again.AsWritten())
				}
			})
		}
	}
}
