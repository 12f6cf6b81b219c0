package outbox

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"lanternwick.org/wick/internal/harness/inboxtest"
)

func TestACopyThatAnEndedSenderLeftIsRemoved(t *testing.T) {
	dir := t.TempDir()
	o, left := In(inboxtest.NewDisk(1), dir), filepath.Join(dir, "sending-1")
	if err := os.CopyFS(left, fstest.MapFS{"a.txt": {Data: []byte("A poem.")}}); err != nil {
		t.Fatal(err)
	}
	inUse, end, err := Stage(dir)
	if err != nil {
		t.Fatal(err)
	}
	o.sweep()
	if _, err := os.Stat(inUse); err != nil {
		t.Errorf("a folder in use was removed: %v", err)
	}
	end()
	o.sweep()
	if folders, _ := filepath.Glob(filepath.Join(dir, "sending-*")); folders != nil {
		t.Errorf("%q stay", folders)
	}
}
