package cli

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestOfRoutersThatWriteOneBackupSideBySideOnlyOneSucceeds(t *testing.T) {
	for _, there := range []bool{false, runtime.GOOS != "windows"} {
		stick := t.TempDir()
		file := filepath.Join(stick, "blocks.age")
		if there {
			if err := os.WriteFile(file, nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		script := flock.New(stick, flock.SetFlag(os.O_RDONLY))
		_ = script.Lock() // as "flock FOLDER wick backup" does, where a folder can be locked
		defer script.Close()
		var all sync.WaitGroup
		var written atomic.Int32
		for range 8 {
			dir, err := home.Create(t.TempDir(), config.Default())
			if err != nil {
				t.Fatal(err)
			}
			cmd := backupCommand(&app{out: io.Discard, progress: io.Discard, path: dir.Path("")})
			cmd.SetArgs([]string{file, "--key-file", filepath.Join(stick, "key")})
			cmd.SilenceErrors, cmd.SilenceUsage = true, true
			all.Go(func() {
				if cmd.Execute() == nil {
					written.Add(1)
				}
			})
		}
		if all.Wait(); written.Load() != 1 {
			t.Errorf("%d routers say that the file has their phrase", written.Load())
		}
	}
}
