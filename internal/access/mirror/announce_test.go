//go:build unix

package mirror

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// The copy's Clock is asked for each file before that takes its name, which is when the disk is copied, as a kill would leave it.
func TestAFollowerThatWasKilledKnowsTheFilesThatItHadJustWritten(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		onStage(t, func(s *stage) {
			f, killed := s.follower(""), filepath.Join(s.TempDir(), "copy")
			s.put(files{"a": "1", "b": "2", "c": "3"})
			f.stop()
			before, err := os.Stat(filepath.Join(f.Folder, recordFile))
			must(s, err)
			kill := sync.OnceFunc(func() { must(s, exec.Command("cp", "-a", f.Folder, killed).Run()) })
			c := &Copy{Folder: f.Folder, Site: "site", Delete: true, Clock: func() time.Time {
				if now := read(s, f.Folder); now["a"] != "1" && now["x"] != "" {
					kill()
				}
				return time.Now()
			}}
			if renamed {
				s.putNow(files{"x": "1", "y": "2", "z": "3"}, "a", "b", "c")
			} else {
				s.putNow(files{"a": "withdrawn", "x": "withdrawn", "y": "withdrawn", "z": "withdrawn"})
			}
			c.Sources([]Source{s.first.Source})
			c.Follow(s.holder.Edition(), 0)
			must(s, (&pass{Copy: c, result: &Result{}, lasting: true}).run(s.Context()))
			must(s, os.RemoveAll(f.Folder))
			must(s, os.Rename(killed, f.Folder))
			must(s, os.Truncate(filepath.Join(f.Folder, recordFile), before.Size())) // a loss of power takes its last lines
			s.putNow(files{"a": "mended"}, "b", "c", "x", "y", "z")
			f.start()
			s.put(nil)
			f.expect(files{"a": "mended"})
			if changed := f.Changed(); len(changed) > 0 {
				s.Errorf("it takes %q for its member's", changed)
			}
		})
	}
}
