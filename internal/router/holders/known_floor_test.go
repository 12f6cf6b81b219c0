package holders

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFollowerThatAFloorShutsOutPassesItOn(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second, third, rekey := threeWithKeys(t)
		fourth := first.invite()
		fourth.serves("one")
		fourth.stop()
		rekey()
		first.put("later")
		time.Sleep(time.Minute)
		rekey()
		first.unplug(second)
		third.start().waits()
		first.stop()
		fourth.start()
		if time.Sleep(time.Minute); fourth.takesVisitors() && fourth.read("a.txt") != "later" {
			breach = fmt.Errorf("it serves %q", fourth.read("a.txt"))
		}
	})
	knownbug.Expect(t, "stale-follower-passes-no-floor", breach)
}

// A furtherFolder is on port 81 of its holder, and starts and stops with that.
type furtherFolder struct {
	*holder
	site    *Site
	path    string
	handler *folder.Handler
	kept    Stored // the mesh's lock guards it
}

func (f *furtherFolder) Files(claim.Address, home.Port) Files { return hampered{f.handler, f.holder} }

func (f *furtherFolder) start(ctx context.Context, config Config) {
	config.Router, config.More, config.Source = f, true, f.path
	config.Folder.Files.Port++
	config.Folder.Ending.Block[0]++
	config.Keep = func(e Stored) error {
		f.m.mu.Lock()
		defer f.m.mu.Unlock()
		f.kept = e
		return nil
	}
	if config.Following == nil {
		config.Seal[2]++
	} else {
		following := *config.Following
		following.Folder, following.Offer = home.Path(f.path), home.Offer{Folder: config.Folder}
		config.Following = &following
	}
	f.m.mu.Lock()
	kept := f.kept
	f.m.mu.Unlock()
	f.site = New(config, kept)
	f.handler = &folder.Handler{Path: f.path, Stop: ctx.Done(), Editions: f.site, Listed: true}
	if config.Following != nil {
		f.handler.Copy = f.site.Copy()
	}
	go f.site.Run(ctx)
}

func (f *furtherFolder) write(text string) {
	must(0, os.WriteFile(filepath.Join(f.path, "a.txt"), []byte(text), 0o600))
}

func (f *furtherFolder) has() string {
	text, _ := os.ReadFile(filepath.Join(f.path, "a.txt"))
	return string(text)
}

func TestAFloorOfAFurtherFolderComesWithTheClaim(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second, third, rekey := threeWithKeys(t)
		first.stop()
		second.stop()
		time.Sleep(time.Minute) // for their last requests
		for _, h := range []*holder{first, second, third} {
			h.further = &furtherFolder{holder: h, path: t.TempDir()}
		}
		first.further.write("one")
		first.start()
		second.start()
		if third.start().serves("one"); !third.further.site.takesVisitors() || third.further.has() != "one" {
			t.Fatalf("the further folder is %+v", third.further.site.describe())
		}
		third.stop()
		rekey()
		first.put("later")
		first.further.write("later")
		if time.Sleep(time.Minute); first.m.records() != 2 {
			t.Fatalf("the mesh was told %d times", first.m.records())
		}
		rekey()
		second.stop()
		first.noFiles.Store(true)
		for third.start(); third.State().Blocks[0].Claim != first.m.claim; {
			time.Sleep(100 * time.Millisecond)
		}
		first.stop()
		if third.waits(); third.further.site.takesVisitors() && third.further.has() != "later" {
			breach = fmt.Errorf("it serves %q", third.further.has())
		}
	})
	knownbug.Unsteady(t, "further-folder-misses-passed-floor", breach)
}
