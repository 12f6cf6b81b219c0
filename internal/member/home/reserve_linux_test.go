package home

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/member/config"
)

func TestAccessIsTakenAwayOnADiskThatKeepsFilling(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	top := t.TempDir()
	if err := unix.Mount("tmpfs", top, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("needs a small disk:", err)
	}
	defer func() { check(t, unix.Unmount(top, unix.MNT_DETACH)) }()
	d := must(Create(filepath.Join(top, "wick"), config.Default()))
	const friends = 12 // three times the spares
	for i := range byte(friends) {
		if err := d.Update(func(s *State) error { return s.AddFriend(string('a'+rune(i)), Key{1, i}, nil) }); err != nil {
			t.Fatal(err)
		}
	}
	filler := must(os.Create(filepath.Join(top, "filler")))
	defer filler.Close()
	for left := friends - 1; left >= 0; left-- {
		if _, err := filler.Write(make([]byte, 1<<20)); !disk.Full(err) {
			t.Fatal("the disk is not full:", err)
		}
		err := d.Update(func(s *State) error { s.Friends = s.Friends[:left]; return nil })
		if got := len(must(d.State()).Friends); err != nil || got != left {
			t.Fatalf("%d friends are left, not %d: %v", got, left, err)
		}
		if _, verdict := d.readStamp(); verdict != stampFits {
			t.Fatal("the stamp is lost")
		}
	}
}
