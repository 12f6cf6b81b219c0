package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/member/card"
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
	copied        string      // the friend's copy of the site, if it has one
	makeRoom      func()      // ends a full disk of the owner's
}

func newTakingBack(t testing.TB) *takingBack {
	w, owner, friend := newPair(t)
	b := &takingBack{owner: owner, friend: friend, makeRoom: func() {}}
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

// filled splits a command, and fills in its placeholders.
func filled(command string, fill func(string) string) []string {
	args := strings.Fields(command)
	for i := range args {
		args[i] = fill(args[i])
	}
	return args
}

// grantedBy has the command that must come first, for some that take something back.
var grantedBy = map[string]string{
	"friend remove absent":              "friend add absent CARD",
	"nickname remove verse":             "nickname add verse MAIN",
	"unfollow MAIN":                     "follow MAIN",
	"forward remove LOCAL":              "forward add LOCAL MAIN:80",
	"claim essays --unlisted --wait 1m": "claim essays --public",
	"claim essays --legs 2":             "claim essays --legs 1",
	"allow --undo --name Quill FOLDER":  "allow --name Quill FOLDER",
	"unserve letters 80":                "inbox OTHER --as letters",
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

// A mishap begins just before a command.
type mishap struct {
	name     string
	succeeds bool
	begin    func(*takingBack)
}

var mishaps = []mishap{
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

// A takeBack is a command, and where the grant that it ends can be seen.
type takeBack struct{ command, where, grant string }

var takeBacks = []takeBack{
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
	{"friend remove absent", "friend list", "absent"},
	{"nickname remove verse", "nickname list", "verse"},
	{"unfollow MAIN", "follow", "MAIN"},
	{"forward remove LOCAL", "forward list", "MAIN"},
	{"claim essays --unlisted --wait 1m", "link list", "(public)"},
	{"claim essays --legs 2", "state.json", `"legs": 1`},
	{"publish FOLDER --no-list", "state.json", `"listed": true`},
	{"allow --undo --name Quill FOLDER", "allowed.json", "Quill"},
	{"unserve letters 80", "site list", "OTHER"},
	{"outbox --cancel NUMBER", "outbox", "signed.md"},
}

func TestACommandSucceedsOnlyOnceAnOldDiskCannotUndoIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for row, c := range takeBacks {
		for column, fault := range mishaps {
			if !long.SkipHeavy() || row%len(mishaps) == column {
				inVirtualTimeAs(t, c.command+"/"+fault.name, func(t testing.TB) { c.play(t, fault) })
			}
		}
	}
}

func (c takeBack) play(t testing.TB, fault mishap) {
	absent, err := card.Card{Network: "local", Key: node.TunnelKey([32]byte{1}).Public()}.Encode()
	if err != nil {
		t.Fatal(err)
	}
	b := newTakingBack(t)
	number := ""
	if c.where == "outbox" {
		away := b.run(b.friend, "claim", "away")
		b.run(b.friend, "site", "give-up", "away")
		b.owner.Kill() // so that it does not try for long
		b.fails(b.owner, "waits in the outbox", "send", "--allow", filepath.Join(b.folder, "signed.md"), away)
		number = strings.Fields(b.sees(c.where))[0]
	}
	fill := strings.NewReplacer("NUMBER", number, "FOLDER", b.folder, "OTHER", t.TempDir(), "MAIN", b.main, "LOCAL", b.host.Address(), "CARD", absent).Replace
	if first, ok := grantedBy[c.command]; ok {
		b.run(b.owner, filled(first, fill)...)
	}
	granted := func() bool { return strings.Contains(b.sees(c.where), fill(c.grant)) }
	putBack := b.copyDisk(b.owner)
	if !granted() {
		t.Fatalf("there is nothing to take back in:\n%s", b.sees(c.where))
	}
	args := filled(c.command, fill)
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
		if c.grant == "(public)" { // the command has said that its claim is not saved, and the status shows that apart
			b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.Blocks[0].Saved }))
		}
	}
	b.makeRoom()
	putBack()
	b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.CaughtUp }))
	queued, _ := outbox.In(inbox.Machine, b.owner.Dir).List() // one that is not read stays, and fails the test
	for _, e := range queued {
		if err := inMemory(b.owner).Daemon.Deliver(b.ctx, e.ID.String()); err == nil || !strings.Contains(err.Error(), "you had cancelled") {
			t.Error("the next try ends with:", err)
		}
	}
	if time.Sleep(time.Second); granted() && (c.grant != "(public)" || !b.status(b.owner).Blocks[0].Superseded) { // a newer claim unlists
		t.Errorf("the old disk has undone it:\n%s", b.sees(c.where))
	}
}

// mend ends every fault, and waits until the router has told the mesh by itself.
func (b *takingBack) mend() {
	b.stalled.Store(false)
	b.makeRoom()
	for _, r := range b.mesh {
		r.Kill()
		b.check(r.Start(b.ctx))
	}
	b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.CaughtUp && s.AllUntold() == 0 }))
}

func TestARekeySucceedsOnlyOnceAnOldDiskCannotUndoIt(t *testing.T) {
	long.Test(t)
	for _, command := range []string{"rekey essays", "rekey essays --new-links", "second-router remove essays r1"} {
		t.Run(command, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				b, args := newTakingBack(t), strings.Fields(command)
				b.invite(b.owner, b.friend)
				putBack := b.copyDisk(b.owner)
				for _, r := range []*localmesh.Router{b.friend, b.owner} {
					r.Kill()
					time.Sleep(15 * time.Second)
					b.fails(b.owner, "nothing was signed", args...)
				}
				b.mend()
				b.stalled.Store(true)
				time.AfterFunc(30*time.Second, b.owner.Process.Kill)
				b.fails(b.owner, "exit status 3", args...)
				b.mend()
				b.run(b.owner, "claim", "essays")
				putBack()
				b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
			})
		})
	}
}

// A setting travels in the sealed copy, so its command succeeds without a friend: see TestACommandSaysAtOnceThatWhatItAddsIsOnlyOnThisDisk.
func TestAStricterSettingReachesAFriendAfterAnyMishap(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, fault := range mishaps {
		inVirtualTimeAs(t, fault.name, func(t testing.TB) { setDuring(t, fault) })
	}
}

func setDuring(t testing.TB, fault mishap) {
	b := newTakingBack(t)
	putBack := b.copyDisk(b.owner)
	fault.begin(b)
	b.run(b.owner, "set", "limit_mbit", "50")
	time.Sleep(5 * time.Second) // for the kill
	b.mend()
	time.Sleep(45 * time.Second) // for two pages
	putBack()
	b.shows(b.owner, "set limit_mbit", "= 50")
}
