package depotdisk

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/disk"
)

func TestPiecesLastUntilTheyAreRemovedOrTheRouterStops(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "depot")
	if err := os.MkdirAll(filepath.Join(folder, "left"), 0o700); err != nil {
		t.Fatal(err)
	}
	d, free := Open(folder, func(f func()) { f() }), int64(leastFree)
	d.Free = func() (int64, error) { return free, nil }
	write := func(number uint64, text string) (ok bool) {
		d.Write(number, []byte(text), func(written bool) { ok = written })
		d.jobs.Wait()
		return ok
	}
	read := func(number uint64) (text string) {
		d.jobs.Wait()
		d.Read(number, func(data []byte) { text = string(data) })
		d.jobs.Wait()
		return text
	}
	if !write(1, "one") || !write(2, "two") || read(1) != "one" {
		t.Fatal("a piece has not been kept")
	}
	d.Remove(1)
	if free--; read(1) != "" || write(3, "three") {
		t.Error("a piece has stayed, or one has taken the member's last room")
	}
	if files, _ := os.ReadDir(folder); len(files) != 1 {
		t.Errorf("the folder has %v", files)
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	d.Run(ctx)
	if _, err := os.Stat(folder); !disk.Absent(err) {
		t.Errorf("the folder is still there: %v", err)
	}
}
