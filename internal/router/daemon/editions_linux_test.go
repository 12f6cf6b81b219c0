package daemon

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
)

func TestEditionsTellABackupFromANewMode(t *testing.T) {
	for name, c := range map[string]struct {
		backUp, then string
		asWritten    bool
	}{
		"a new mode":            {"cp -a dir old", "chmod -R u+x dir", true},
		"a backup of links":     {"true", "cp -al dir old", true},
		"copied over":           {"cp -a dir old", "cp -a old/. dir", false},
		"one with no stamp":     {"mkdir old && echo {} > old/editions.json", "cp -a old/. dir", false},
		"replaced":              {"cp -a dir old", "rm -r dir && cp -a old dir", false},
		"replaced by the links": {"cp -al dir old", "rm -r dir && mv old dir", false},
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir()
			e := &editions{path: filepath.Join(top, "dir", "editions.json")}
			if err := os.Mkdir(filepath.Dir(e.path), 0o700); err != nil {
				t.Fatal(err)
			}
			for _, script := range []string{c.backUp, c.then} {
				if err := e.write(); err != nil {
					t.Fatal(err)
				} else if e.stamp() == "" {
					t.Skip("this file system does not say when a file was made")
				}
				time.Sleep(disk.FineTick)
				command := exec.Command("sh", "-c", script)
				command.Dir = top
				if out, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
			}
			if got := e.areAsWritten(); got != c.asWritten {
				t.Errorf("they are as written: %v", got)
			}
		})
	}
}
