package home

import (
	"errors"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/store"
)

// touched returns a directory that is no copy, but whose state.json has since been changed by something other than wick.
func touched(t *testing.T, change func(path string) error) *Dir {
	d := copyOf(t, "testdata/v1")
	if check(t, mint(d, "diary")); d.IsCopy() {
		t.Fatal("it is a copy from the start")
	}
	for stamp := d.stateStamp(); d.stateStamp() == stamp; { // until the file system's clock has moved
		check(t, change(d.Path(store.StateFile)))
	}
	return d
}

func TestABackupThatIsCopiedOverADirectoryIsNoticed(t *testing.T) {
	if !touched(t, func(path string) error { // as cp -a does it
		written := must(os.Stat(path)).ModTime()
		return errors.Join(os.WriteFile(path, must(os.ReadFile(path)), 0o600), os.Chtimes(path, written, written))
	}).IsCopy() {
		t.Error("it passes for the original")
	}
}

func TestAStateThatACommandIsWritingIsNoCopy(t *testing.T) {
	d := touched(t, func(path string) error { return os.WriteFile(path, must(os.ReadFile(path)), 0o600) })
	unlock := must(d.Lock())
	isCopy := make(chan bool)
	go func() { isCopy <- must(Open(d.Path(""))).IsCopy() }()
	time.Sleep(100 * time.Millisecond)
	d.stampState()
	if unlock(); <-isCopy {
		t.Error("a router that starts meanwhile takes it for one")
	}
}

// A loss of power may keep the new state, and of the stamp only what was synced before.
func TestAWriteThatIsCutOffLeavesNoCopy(t *testing.T) {
	d := touched(t, func(path string) error { return os.Chmod(path, 0o600) })
	d.stampState()
	var synced []byte
	check(t, d.stamping(func() error {
		synced = must(os.ReadFile(d.Path(stampFile)))
		return d.Save(store.StateFile, &State{Version: stateVersion})
	}))
	for _, left := range [][]byte{nil, synced} { // release 0.7 left an empty one on a full disk
		if check(t, os.WriteFile(d.Path(stampFile), left, 0o600)); d.IsCopy() {
			t.Errorf("with the stamp %q, it passes for a copy", left)
		}
	}
	if !copyOf(t, d.Path("")).IsCopy() {
		t.Error("a copy of it passes for the original")
	}
}

func TestOnlyAStateThatWasWrittenAgainPutsFriendsInDoubt(t *testing.T) {
	rewrite := func(date time.Time) func(string) error {
		return func(path string) error {
			return errors.Join(os.WriteFile(path, must(os.ReadFile(path)), 0o600), os.Chtimes(path, date, date))
		}
	}
	for _, trial := range []struct {
		name   string
		change func(path string) error
		doubts bool
	}{
		{"a new mode", func(path string) error { return os.Chmod(path, 0o600) }, false},
		{"a hard link", func(path string) error { return errors.Join(os.Link(path, path+".link"), os.Remove(path+".link")) }, false},
		{"cp", rewrite(time.Now().Add(time.Minute)), true},
		{"cp -a", rewrite(time.Now().Add(-time.Hour)), true},
	} {
		d := granting(t)
		for stamp := d.stateStamp(); d.stateStamp() == stamp; { // until the file system's clock has moved
			check(t, trial.change(d.Path(store.StateFile)))
		}
		if d.stateBorn() == 0 {
			t.Skip("this file system does not say when a file was made")
		}
		restartMachine(d)
		if check(t, d.NoteCopy()); must(d.State()).Doubts() != trial.doubts {
			t.Errorf("after %s and a start of the machine, it has doubts: %v", trial.name, !trial.doubts)
		}
	}
}
