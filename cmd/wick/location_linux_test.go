package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/member/home"
)

func TestAShareThatHangsKeepsNothingFromBeingTakenBack(t *testing.T) {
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
	succeeds := func(commands ...string) {
		for _, command := range commands {
			if said, status := m.run(command); status != 0 {
				t.Fatalf("%s: %s", command, said)
			}
		}
	}
	succeeds("serve site 80 nas/archive", "serve site 81 diary", "serve site 82 essays", "allow essays")
	for _, name := range []string{"nas", "essays/scans"} {
		defer time.AfterFunc(2*time.Minute, foreigndisk.Hang(t, filepath.Join(top, name))).Stop()
	}
	began := time.Now()
	if said, status := m.run("allow --undo essays/scans"); status == 0 || !strings.Contains(said, "does not answer") {
		t.Errorf("undoing in a folder that hangs, to which a file may have been moved, gives %d: %s", status, said)
	}
	succeeds("unpublish diary", "allow --undo essays/signed.md")
	dir, err := home.Open(m.dir)
	m.check(err)
	allowed, err := dir.Allowed()
	m.check(err)
	if owner, _ := m.owner(); len(owner.State.Folders()) != 2 || len(allowed.Folders) > 0 || time.Since(began) >= 2*time.Minute {
		t.Errorf("after %v it publishes %v, and allows %v", time.Since(began), owner.State.Folders(), allowed.Folders)
	}
}
