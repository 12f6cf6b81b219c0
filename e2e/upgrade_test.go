//go:build earlier

package e2e

import (
	"context"
	"errors"
	"flag"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
)

var (
	earlier = flag.String("earlier", "", "the wick `programs` of earlier releases to upgrade from, with commas between them")
	samples = flag.String("samples", "", "a `folder` in which to keep what those have stored")
)

// upgradable is this machine, with a program that can be replaced.
type upgradable struct{ localmesh.Real }

// Address has a port, since early releases draw another at each start.
func (upgradable) Address() string { return localmesh.FreeAddress() }

// identities returns each file under a folder, which must stay the same file if it is neither moved nor fetched again.
func (w *world) identities(folder string) map[string]fs.FileInfo {
	all := map[string]fs.FileInfo{}
	w.check(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".txt") {
			all[path], err = entry.Info()
		}
		return err
	}))
	return all
}

// The first follower is in step at the upgrade. The second and the mirror have missed an edit, an undo and a deletion.
// It needs the programs of those releases: go test ./e2e -tags earlier -run EarlierReleases -earlier PROGRAM,PROGRAM
func TestEarlierReleasesUpgradeInPlace(t *testing.T) {
	for program := range strings.FieldsFuncSeq(*earlier, func(r rune) bool { return r == ',' }) {
		t.Run(filepath.Base(program), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			host, top := &upgradable{localmesh.Real(program)}, t.TempDir()
			if *samples != "" {
				top = filepath.Join(*samples, filepath.Base(program))
			}
			mesh, err := localmesh.New(ctx, host, top, 6, localmesh.Ring(6, 1, 2))
			w := &world{TB: t, ctx: ctx, host: host, mesh: mesh}
			w.check(err)
			defer mesh.Kill()
			w.check(mesh.AwaitFriends(ctx))
			first, steady, late, reader := mesh[0], mesh[1], mesh[2], mesh[3]
			_, err = launch.Output(launch.Command(ctx, program, "--dir", first.Dir, "holder", "list"))
			copies := err == nil
			t.Logf("it has followers and mirrors: %v", copies)

			e := &essays{world: w, folder: filepath.Join(top, "essays")}
			want := map[string]string{"lamps.txt": "On lamps", "old/wicks.txt": "On wicks", "oil.txt": "On oil", "draft.txt": "Not yet"}
			change := func(name, text string) {
				if want[name] = text; text == "" {
					w.check(os.Remove(filepath.Join(e.folder, name)))
				} else {
					e.put(name, text)
				}
			}
			for name, text := range want {
				e.put(name, text)
			}
			w.run(first, "claim", "essays")
			w.run(first, "serve", "essays", "80", e.folder)
			e.main = hostIn(w.run(first, "claim", "essays"))
			w.check(first.AwaitReachable(ctx, e.main))
			w.reads(reader, e.main, "oil.txt", "On oil")
			mirrored := filepath.Join(top, "mirror")
			if copies {
				w.write(filepath.Join(top, "pictures", "moth.txt"), "A moth")
				w.run(first, "serve", "essays", "81", filepath.Join(top, "pictures"))
				for _, r := range []*localmesh.Router{steady, late} {
					w.run(r, "holder", "join", w.run(first, "holder", "invite", "essays", r.Name), filepath.Join(top, "copy-"+r.Name))
				}
				change("oil.txt", "On oil, revised")
				w.awaitText(filepath.Join(top, "copy-r2", "oil.txt"), want["oil.txt"])
				w.inStep(first, steady, late)
				w.run(reader, "mirror", e.main, mirrored)
				w.stopInOrder(late)
				change("oil.txt", "On oil")
				change("draft.txt", "")
				change("lamps.txt", "On lamps, again")
				w.awaitText(filepath.Join(top, "copy-r1", "lamps.txt"), want["lamps.txt"])
				w.inStep(first, steady)
			}
			for _, r := range mesh {
				w.stopInOrder(r)
			}
			if *samples != "" {
				return
			}

			before := w.identities(top)
			_, noStock := os.Stat(filepath.Join(first.Dir, "folder-stock"))
			pictures := filepath.Join(top, "pictures")
			if copies { // as if its disk were not mounted
				w.check(errors.Join(os.Rename(pictures, pictures+"-away"), os.Mkdir(pictures, 0o700)))
			}
			host.Real = localmesh.Real(wick(t))
			w.check(mesh.Each(func(r *localmesh.Router) error { return r.Start(ctx) }))
			w.check(first.AwaitReachable(ctx, e.main))
			if copies {
				time.Sleep(15 * time.Second)
				if noStock == nil {
					w.reads(reader, e.main+":81", "moth.txt", "A moth")
				}
				w.check(errors.Join(os.Remove(pictures), os.Rename(pictures+"-away", pictures)))
				w.inStep(first, steady, late)
				if noStock != nil { // nothing shows whether the file that one follower has was deleted or lost
					w.fails(reader, "draft.txt: the site cannot", "mirror", "--delete", e.main, mirrored)
					w.run(first, "confirm", e.folder)
					w.inStep(first, steady, late)
				}
				w.run(reader, "mirror", "--delete", e.main, mirrored)
			}
			after := w.identities(top)
			for path, was := range before {
				kept := after[path] != nil && os.SameFile(was, after[path])
				name, _ := filepath.Rel(top, path)
				if lagged := strings.HasPrefix(name, "copy-r2") || strings.HasPrefix(name, "mirror"); lagged && slices.Contains([]string{"oil.txt", "draft.txt", "lamps.txt"}, filepath.Base(path)) {
					for now := range maps.Values(after) {
						kept = kept || os.SameFile(was, now) // in the bin
					}
				}
				if !kept {
					t.Errorf("%s is lost, or was fetched again", name)
				}
			}
			for _, r := range []*localmesh.Router{first, steady, late} {
				status, err := r.Status(ctx)
				old, _ := filepath.Glob(filepath.Join(r.Dir, "editions.*"))
				if stock, _ := filepath.Glob(filepath.Join(r.Dir, "folder-stock")); err != nil || len(status.Problems)+len(old)+len(stock) > 0 {
					t.Errorf("%s has %q, and keeps %v %v: %v", r.Name, status.Problems, old, stock, err)
				}
			}
			for name, text := range want {
				w.reads(reader, e.main, name, text)
			}
			if !copies {
				return
			}
			w.stopInOrder(first)
			w.stopInOrder(steady)
			w.check(late.Await(ctx, func(s control.Status) bool { return s.Follows[0].Serving }))
			for name, text := range want {
				w.reads(reader, e.main, name, text)
				if got, _ := os.ReadFile(filepath.Join(mirrored, name)); string(got) != text {
					t.Errorf("the mirror's %s is %q", name, got)
				}
			}
			w.reads(reader, e.main+":81", "moth.txt", "A moth")
		})
	}
}

func (w *world) stopInOrder(r *localmesh.Router) {
	if r.Process != nil {
		w.check(r.Signal(os.Interrupt))
		<-r.Exited()
		r.Process = nil
	}
}

func (w *world) awaitText(path, text string) {
	w.Helper()
	w.check(w.mesh[0].Await(w.ctx, func(control.Status) bool {
		got, _ := os.ReadFile(path)
		return string(got) == text
	}))
}
