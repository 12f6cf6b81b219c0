package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/memhost"
)

// A stallingStore finishes no write while it is stalled.
type stallingStore struct {
	directory.Store
	stalled *atomic.Bool
}

func (s stallingStore) Done() []directory.Result {
	if s.stalled.Load() {
		return nil
	}
	return s.Store.Done()
}

// A takingBack is an owner who has granted one of everything, and has one friend.
type takingBack struct {
	*essays
	owner, friend *localmesh.Router
	stalled       atomic.Bool // the friend's disk
}

func newTakingBack(t testing.TB) *takingBack {
	w, owner, friend := newPair(t)
	b := &takingBack{owner: owner, friend: friend}
	friend.Kill()
	w.host.(*memhost.Host).Configure = func(dir string, config *node.Config) {
		if dir == friend.Dir {
			config.Store = stallingStore{config.Store, &b.stalled}
		}
	}
	w.check(friend.Start(w.ctx))
	b.essays = w.publishEssays(owner)
	b.put("signed.md", "---\nauthor: Ada Quill\n---\ntext")
	w.run(owner, "allow", b.folder)
	w.run(owner, "link", "add", "essays", "ada")
	w.run(owner, "second-router", "invite", "essays", "attic")
	w.run(owner, "invite", "guest", "--at", owner.Listen)
	return b
}

// sees returns what a command prints, or a file of the owner's directory.
func (b *takingBack) sees(where string) string {
	if strings.HasSuffix(where, ".json") {
		text, _ := os.ReadFile(filepath.Join(b.owner.Dir, where)) // the test first sees that it has the grant
		return string(text)
	}
	out, err := b.owner.Output(b.ctx, strings.Fields(where)...)
	b.check(err)
	return out
}

func TestACommandSucceedsOnlyOnceAnOldDiskCannotUndoIt(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name     string
		succeeds bool
		begin    func(*takingBack)
	}{
		{"a slow friend", true, func(b *takingBack) {
			b.stalled.Store(true)
			time.AfterFunc(40*time.Second, func() { b.stalled.Store(false) })
		}},
		{"a friend's full disk", false, func(b *takingBack) { b.stalled.Store(true) }},
		{"no friend", false, func(b *takingBack) { b.friend.Kill() }},
		{"a stopped router", false, func(b *takingBack) { b.owner.Kill() }},
		{"a kill", false, func(b *takingBack) {
			b.stalled.Store(true)
			time.AfterFunc(3*time.Second, b.owner.Process.Kill)
		}},
	}
	for row, c := range []struct{ command, where, grant string }{
		{"link remove essays ada", "link list", " ada "},
		{"link remove essays main", "link list", "MAIN"},
		{"unserve essays 80", "site list", "port 80"},
		{"unpublish FOLDER", "site list", "port 80"},
		{"serve essays 80 OTHER", "site list", "FOLDER"},
		{"publish OTHER --as essays", "site list", "FOLDER"},
		{"allow --undo FOLDER", "allowed.json", "signed.md"},
		{"second-router remove essays attic", "second-router list", "attic"},
		{"friend remove guest", "friend list", "guest"},
		{"site give-up essays", "state.json", `"held"`},
		{"site forget essays", "state.json", `"held"`},
	} {
		for column, fault := range faults {
			if testing.Short() && row%len(faults) != column {
				continue
			}
			t.Run(c.command+"/"+fault.name, func(t *testing.T) {
				inVirtualTime(t, func(t testing.TB) {
					b := newTakingBack(t)
					fill := strings.NewReplacer("FOLDER", b.folder, "OTHER", t.TempDir(), "MAIN", b.main).Replace
					granted := func() bool { return strings.Contains(b.sees(c.where), fill(c.grant)) }
					putBack := b.copyDisk(b.owner)
					if !granted() {
						t.Fatalf("there is nothing to take back in:\n%s", b.sees(c.where))
					}
					args := strings.Fields(c.command)
					for i := range args {
						args[i] = fill(args[i])
					}
					if fault.begin(b); fault.succeeds {
						if b.run(b.owner, args...); b.stalled.Load() {
							t.Error("it succeeded before the friend had stored anything")
						}
					} else {
						b.fails(b.owner, "exit status 3", args...)
					}
					if granted() {
						t.Error("it does not hold here")
					}
					if !fault.succeeds {
						b.mend()
					}
					putBack()
					b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.CaughtUp }))
					if time.Sleep(time.Second); granted() {
						t.Errorf("the old disk has undone it:\n%s", b.sees(c.where))
					}
				})
			})
		}
	}
}

// mend ends every fault, and waits until the router has told the mesh by itself.
func (b *takingBack) mend() {
	b.stalled.Store(false)
	for _, r := range b.mesh {
		r.Kill()
		b.check(r.Start(b.ctx))
	}
	b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.CaughtUp && s.AllUntold() == 0 }))
}
