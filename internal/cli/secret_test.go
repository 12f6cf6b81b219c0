package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestOfRoutersThatWriteOneBackupSideBySideOnlyOneSucceeds(t *testing.T) {
	writeSideBySide(t, t.TempDir())
}

func writeSideBySide(t *testing.T, stick string) {
	keyFile := filepath.Join(t.TempDir(), "key")
	script := flock.New(stick, flock.SetFlag(os.O_RDONLY))
	_ = script.Lock() // as "flock FOLDER wick backup" does, where a folder can be locked
	defer script.Close()
	var routers [8]*home.Dir
	for i := range routers {
		var err error
		if routers[i], err = home.Create(t.TempDir(), config.Default()); err != nil {
			t.Fatal(err)
		}
	}
	for round := range 10 {
		file := filepath.Join(stick, fmt.Sprint(round, ".age"))
		var all sync.WaitGroup
		var written atomic.Int32
		for _, dir := range routers {
			cmd := backupCommand(&app{out: io.Discard, progress: io.Discard, path: dir.Path("")})
			cmd.SetArgs([]string{file, "--key-file", keyFile})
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
