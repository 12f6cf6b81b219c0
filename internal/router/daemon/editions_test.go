package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/holders"
)

func TestEditionsThatCouldNotBeWrittenStayOwed(t *testing.T) {
	owner := home.Owner{Network: claim.NetworkNamed("test"), State: &home.State{}, Ring: &home.Keyring{}}
	if err := owner.Mint("essays", home.AsBefore); err != nil {
		t.Fatal(err)
	}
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
