package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/holders"
)

func TestEditionsThatCouldNotBeWrittenStayOwed(t *testing.T) {
	owner := home.Owner{Network: claim.NetworkNamed("test"), State: &home.State{}, Ring: &home.Keyring{}}
	if err := owner.Mint("essays", home.AsBefore); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) { keepOnceTheFolderIsBack(t, owner) }) // in virtual time, no real disk is too slow
}

func keepOnceTheFolderIsBack(t *testing.T, owner home.Owner) {
	folder, name := filepath.Join(t.TempDir(), "away"), owner.State.Blocks[0].Address.Host()
	e := &editions{path: filepath.Join(folder, "editions.json")}
	var stored holders.Stored
	stored.Copied = 2
	if e.keep(name, stored, owner.State) == nil {
		t.Fatal("it has written into a folder that is not there")
	}
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	var again editions
	if err := e.keep(name, stored, owner.State); err != nil || again.load(e.path) != nil || again.of(name) != stored {
		t.Errorf("the file has %+v, %v", again.of(name), err)
	}
}

func TestEditionsWaitForNoDiskThatHangs(t *testing.T) {
	owner := home.Owner{Network: claim.NetworkNamed("test"), State: &home.State{}, Ring: &home.Keyring{}}
	if err := owner.Mint("essays", home.AsBefore); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		e, name, thaw := &editions{path: filepath.Join(t.TempDir(), "editions.json")}, owner.State.Blocks[0].Address.Host(), make(chan struct{})
		_ = e.saver.Save(func() error { <-thaw; return nil }) // a write that hangs
		var stored holders.Stored
		stored.Copied = 2
		if err := e.keep(name, stored, owner.State); !errors.Is(err, disk.ErrSlow) || e.of(name) != stored {
			t.Errorf("it has %+v, %v", e.of(name), err)
		}
		close(thaw)
		synctest.Wait()
		var again editions
		if err := again.load(e.path); err != nil || again.of(name) != stored {
			t.Errorf("the file has %+v, %v", again.of(name), err)
		}
	})
}
