package store

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
)

func TestAnOldStoreOpensOnAFullDiskAndIsReplacedOnceThereIsRoom(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	dir := t.TempDir()
	path, filler := filepath.Join(dir, "claims"), filepath.Join(dir, "filler")
	sample, err := os.ReadFile("testdata/claims-v1")
	if err := errors.Join(err, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=256k"), os.WriteFile(path, sample, 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	if err := os.WriteFile(filler, make([]byte, 1<<20), 0o600); !disk.Full(err) {
		t.Fatalf("the disk is not full: %v", err)
	}
	f, err := Open(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	if index := f.Load(claim.Network{}); index.Len() != 2 {
		t.Errorf("it has %d blocks", index.Len())
	}
	f.Write(blockOf(399), record(399, 7), 0)
	for f.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if done := f.Done(); len(done) > 0 || !disk.Full(f.Err()) {
		t.Errorf("on the full disk it acknowledges %v, and says %v", done, f.Err())
	}
	if err := errors.Join(os.Remove(filler), f.Close()); err != nil {
		t.Fatal(err)
	}
	stored, err := os.ReadFile(path)
	want := claimsIn(sample)
	delete(want, claim.BlockKey{1}.Sign(claim.Network{}, 1, claim.ServingKey{1, 1})) // the cell of a beaten claim is free
	if want[record(399, 7).Claim] = true; err != nil || !maps.Equal(claimsIn(stored), want) {
		t.Errorf("it has stored %d claims of %d: %v", len(claimsIn(stored)), len(want), err)
	}
}

func claimsIn(content []byte) map[claim.Claim]bool {
	claims := map[claim.Claim]bool{}
	for r := range Records(content) {
		claims[r.Claim] = true
	}
	return claims
}
