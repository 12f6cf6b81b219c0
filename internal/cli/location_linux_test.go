package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAShareThatHangsKeepsNothingFromBeingTakenBack(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	top := t.TempDir()
	m := member{t, filepath.Join(top, "wick")}
	for _, name := range []string{"nas/archive", "diary", "essays/scans"} {
		m.check(os.MkdirAll(filepath.Join(top, name), 0o700))
	}
	for _, name := range []string{"essays/signed.md", "essays/scans/signed.md"} {
		m.check(os.WriteFile(filepath.Join(top, name), []byte("---\nauthor: Ada Quill\n---\n"+name), 0o600))
	}
	m.run("init --listen 127.0.0.1:0 --proxy 127.0.0.1:0")
	m.run("claim site --wait 1ms") // no friend can save that
	endWith := func(want int, commands ...string) {
		for _, command := range commands {
			if said, status := m.run(command); status != want {
				t.Fatalf("%s: %s", command, said)
			}
		}
	}
	endWith(0, "serve site 80 nas/archive", "serve site 81 diary", "serve site 82 essays", "allow essays")
	for _, name := range []string{"nas", "essays/scans"} {
		defer time.AfterFunc(2*time.Minute, foreigndisk.Hang(t, filepath.Join(top, name))).Stop()
	}
	began := time.Now()
	if said, status := m.run("allow --undo essays/scans"); status == 0 || !strings.Contains(said, "does not answer") {
		t.Errorf("undoing in a folder that hangs, to which a file may have been moved, gives %d: %s", status, said)
	}
	endWith(exitUnsaved, "unpublish diary", "allow --undo essays/signed.md")
	dir, err := home.Open(m.dir)
	m.check(err)
	allowed, err := dir.Allowed()
	m.check(err)
	if owner, _ := m.owner(); len(owner.State.Folders()) != 2 || len(allowed.Folders) > 0 || time.Since(began) >= 2*time.Minute {
		t.Errorf("after %v it publishes %v, and allows %v", time.Since(began), owner.State.Folders(), allowed.Folders)
	}
}

func TestARestoreWaitsForAShareThatHangsBeforeItTakesTheLock(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	top := t.TempDir()
	lost, m, share := member{t, filepath.Join(top, "lost")}, member{t, filepath.Join(top, "wick")}, filepath.Join(top, "nas")
	m.check(os.Mkdir(share, 0o700))
	for _, command := range []string{"init", "publish nas --wait 1ms", "backup blocks.age --key-file key"} {
		lost.run(command)
	}
	m.run("init")
	foreigndisk.Hang(t, share)
	dir, err := home.Open(m.dir)
	m.check(err)
	cmd, ended := restoreCommand(&app{out: io.Discard, progress: io.Discard, path: m.dir}), make(chan error, 1)
	cmd.SetArgs([]string{filepath.Join(top, "blocks.age"), "--key-file", filepath.Join(top, "key"), "--resume"})
	m.check(dir.Update(func(*home.State) error {
		go func() { ended <- cmd.Execute() }()
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if _, asked := lookups.Load(share); asked {
				return nil
			}
		}
		return errors.New("the share is asked only under the lock")
	}))
	m.check(<-ended)
	if owner, _ := m.owner(); len(owner.State.Folders()) != 1 {
		t.Errorf("it publishes %v", owner.State.Folders())
	}
}

func TestAFolderThatHasGoneIsKnownByEveryWayToIt(t *testing.T) {
	disk, top := t.TempDir(), t.TempDir()
	gone := filepath.Join(disk, "archive")
	for name, target := range map[string]string{"home": disk, "site": gone, "near": "home/archive", "circle": "circle"} {
		if err := os.Symlink(target, filepath.Join(top, name)); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]bool{"home/archive": true, "site": true, "near": true, "home/other": false, "site/part": false, "circle": false} {
		if path := filepath.Join(top, name); sameFolder(path, gone) != want || sameFolder(gone, path) != want {
			t.Errorf("%s is the folder: %v", name, !want)
		}
	}
}
