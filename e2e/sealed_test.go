package e2e

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/member/home"
)

// shows waits until a command prints all the patterns, and returns its output.
func (w *world) shows(r *localmesh.Router, command string, patterns ...string) string {
	w.Helper()
	for {
		out, _ := r.Output(w.ctx, strings.Fields(command)...) // only the output counts
		if !slices.ContainsFunc(patterns, func(pattern string) bool { return !regexp.MustCompile(pattern).MatchString(out) }) {
			return out
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-w.ctx.Done():
			w.Fatalf("wick %s never printed %q, but:\n%s", command, patterns, out)
		}
	}
}

// snapshot copies a stopped router's directory, and returns what puts that back in its place.
func (w *world) snapshot(r *localmesh.Router) (putBack func()) {
	old := w.TempDir()
	for _, name := range []string{"config.toml", "identity.json", "state.json", "block-keys.json"} {
		if data, err := os.ReadFile(filepath.Join(r.Dir, name)); err == nil {
			w.check(os.WriteFile(filepath.Join(old, name), data, 0o600))
		}
	}
	return func() {
		w.check(os.RemoveAll(r.Dir))
		w.check(os.CopyFS(r.Dir, os.DirFS(old)))
	}
}

// loseDisk ends a router once its friends have all that it has. In virtual time it is killed, and else it is stopped, which needs no wait.
func (w *world) loseDisk(r *localmesh.Router) {
	if _, virtual := w.TB.(bubble); virtual {
		time.Sleep(45 * time.Second)
	} else if r.Signal(os.Interrupt) != nil {
		w.Skip("this system cannot stop a router")
	} else {
		<-r.Exited()
	}
	r.Kill()
}

// lastFor gives a test in virtual time longer than most have.
func (w *world) lastFor(limit time.Duration) {
	ctx, cancel := context.WithTimeout(w.Context(), limit)
	w.Cleanup(cancel)
	w.ctx = ctx
}

func bothWays(t *testing.T, test func(testing.TB)) {
	t.Run("virtual", func(t *testing.T) { inVirtualTime(t, test) })
	t.Run("real", func(t *testing.T) { test(t) })
}

func TestAnOldDiskGetsBackWhatWasAddedSince(t *testing.T) {
	long.Test(t)
	bothWays(t, func(t testing.TB) {
		w := newWorld(t, 5, [][2]int{{0, 1}, {1, 2}, {2, 3}, {1, 3}, {3, 4}})
		owner, later, reader, second := w.mesh[0], w.mesh[2], w.mesh[3], w.mesh[4]
		e := w.publishEssays(owner)
		putBack := w.snapshot(owner)

		w.check(localmesh.Befriend(w.ctx, owner, later))
		w.run(owner, "set", "first_hop_friends", w.mesh[1].Name)
		w.run(owner, "set", "limit_mbit", "50")
		w.run(owner, "set", "metrics", "127.0.0.1:0")
		w.run(owner, "serve", "essays", "81", e.folder)
		w.run(owner, "serve", "essays", "82", e.folder)
		ada, ben := w.run(owner, "link", "add", "essays", "ada"), w.run(owner, "link", "add", "essays", "ben")
		invitation := w.run(owner, "holder", "invite", "essays", "attic")
		if _, virtual := t.(bubble); virtual {
			time.Sleep(45 * time.Second) // so that friends also have what is now taken back
		}
		w.run(owner, "unserve", "essays", "82")
		w.run(owner, "link", "remove", "essays", "ben")
		w.loseDisk(owner)
		putBack()
		w.check(owner.Start(w.ctx))

		status := w.shows(owner, "status", later.Name+` +paused`, `port 81 .*, paused`, `attic .*, paused`, `wick\s+set\s+metrics`, `limit_mbit is "50" again`)
		links := w.shows(owner, "link list", `ada \(paused\) +`+ada)
		w.shows(owner, "set", `first_hop_friends = \["`+w.mesh[1].Name, `limit_mbit = 50`, `metrics = ""`)
		if strings.Contains(status, "port 82") || strings.Contains(links, " ben ") {
			t.Errorf("what was taken back has returned:\n%s\n%s", status, links)
		}
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		w.opensNothing(reader, ada, ben)
		if _, err := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+e.main+":81/lamps.txt"); err == nil || len(w.status(owner).Friends) != 1 {
			t.Error("a port or a tunnel is open without the member's word")
		}

		w.run(owner, "friend", "resume", later.Name)
		w.run(owner, "block", "resume", "essays")
		w.reads(reader, ada+":81", "lamps.txt", "On lamps")
		w.opensNothing(reader, ben)
		w.shows(owner, "friend list", later.Name+` +up`)
		w.run(second, "holder", "join", invitation, filepath.Join(t.TempDir(), "copy"))
	})
}

// The disk has nothing but the router's identity and one friend, and so has lost its blocks' keys too.
func TestAnEmptyDiskGetsBackItsFriendsAndItsBlocksParts(t *testing.T) {
	long.Test(t)
	bothWays(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		owner, reader := w.mesh[0], w.mesh[2]
		putBack := w.snapshot(owner)
		w.check(localmesh.Befriend(w.ctx, owner, reader))
		w.publishEssays(owner)
		ada := w.run(owner, "link", "add", "essays", "ada")
		keys, err := os.ReadFile(filepath.Join(owner.Dir, "block-keys.json"))
		w.check(err)
		w.loseDisk(owner)
		putBack()
		w.check(owner.Start(w.ctx))
		w.shows(owner, "status", reader.Name+` +paused`, `"wick\s+rekey\s+essays"`)

		w.check(os.WriteFile(filepath.Join(owner.Dir, "block-keys.json"), keys, 0o600)) // as the phrase would
		w.run(owner, "rekey", "essays")
		w.shows(owner, "block list", `port 80 .*, paused`)
		w.run(owner, "block", "resume", "essays")
		w.reads(reader, ada, "lamps.txt", "On lamps")
	})
}

func TestAnOldDiskThatIsRenewedGetsBackWhatWasAddedAndItsImageLearnsNoMore(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend := newPair(t)
		w.publishEssays(owner)
		putBack := w.snapshot(owner)
		oldCard := w.run(owner, "card")
		replaceCard := func(card string) {
			w.fails(friend, "exit status 3", "friend", "remove", owner.Name) // its only one
			w.run(friend, "friend", "add", owner.Name, card)
			w.check(owner.Start(w.ctx))
		}
		w.run(owner, "link", "add", "essays", "ada")
		w.loseDisk(owner)
		putBack()
		replaceCard(w.run(owner, "renew"))
		w.shows(owner, "link list", `ada \(paused\)`)

		w.run(owner, "link", "add", "essays", "ben")
		w.loseDisk(owner)
		putBack()
		replaceCard(oldCard) // even if the friend is talked into that
		if links := w.shows(owner, "link list", `ada \(paused\)`); strings.Contains(links, " ben ") {
			t.Errorf("the image has:\n%s", links)
		}
	})
}

// pagesKept returns how many pages a router has had from each friend.
func (w *world) pagesKept(r *localmesh.Router) (counts []uint64) {
	const slot = 8 + 1024
	files, _ := filepath.Glob(filepath.Join(r.Dir, "sealed", "*"))
	for _, file := range files {
		data, err := os.ReadFile(file)
		w.check(err)
		var count uint64
		for page := range slices.Chunk(data, slot) {
			count = max(count, binary.BigEndian.Uint64(page)&^(1<<63))
		}
		counts = append(counts, count)
	}
	return counts
}

func TestAnOldDiskGetsBackABatchOfReaders(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		w.publishEssays(owner)
		putBack := w.copyDisk(owner)
		w.run(owner, "link", "add", "essays", "reader-0")
		w.run(owner, "link", "remove", "essays", "reader-0") // so that its next link is not its name's first
		var links []string
		for n := range 130 {
			links = append(links, w.run(owner, "link", "add", "essays", fmt.Sprint("reader-", n)))
		}
		putBack()
		w.shows(owner, "link list", links...)
	})
}

func TestAnOldDiskGetsBackReadersWhoWereAddedSideBySide(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		w.publishEssays(owner)
		putBack := w.copyDisk(owner)
		// Such commands have all written before the first page leaves, as have these.
		owner.Kill()
		var links []string
		for n := range 60 {
			links = append(links, w.run(owner, "link", "add", "essays", fmt.Sprint(strings.Repeat("r", 55), n)))
		}
		w.check(owner.Start(w.ctx))
		links = append(links, w.run(owner, "link", "add", "essays", "last"))
		putBack()
		w.shows(owner, "link list", links...)
	})
}

// steadyPace waits until the routers' pages have slowed down, and renews the world's patience.
func (w *world) steadyPace() {
	time.Sleep(5 * time.Minute)
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	w.Cleanup(cancel)
	w.ctx = ctx
}

func TestABusyOwnerSendsItsPagesAtThePaceOfAnyRouter(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		owner, friend := w.mesh[0], w.mesh[1]
		w.publishEssays(owner)
		w.steadyPace()
		began, before := time.Now(), w.pagesKept(friend)
		for n := 0; time.Since(began) < 150*time.Second; n++ {
			w.run(owner, "link", "add", "essays", fmt.Sprint("reader", strings.Repeat("x", n%40), n))
		}
		took, counts := time.Since(began), w.pagesKept(friend)
		for i, count := range counts {
			if count -= before[i]; count < uint64(took/(4*time.Second)) || count > uint64(took/(2*time.Second))+1 {
				t.Errorf("in %v the friend has had %v pages, after %v", took, counts, before)
			}
		}
		if len(counts) != 2 {
			t.Errorf("it has the pages of %d friends", len(counts))
		}
	})
}

// unnoticedCopy is exactCopy for a whole machine, whose memory then no longer names its last editions.
func (w *world) unnoticedCopy(r *localmesh.Router) (putBack func()) {
	putFilesBack := w.exactCopy(r)
	return func() {
		putFilesBack()
		dir, err := home.Open(r.Dir)
		w.check(err)
		state, err := dir.State()
		w.check(err)
		for _, b := range state.Blocks {
			dir.RememberEdition(b.Address, "")
		}
	}
}

// exactCopy copies a running router's directory as a snapshot of the file system would, and returns what kills the router and puts that back.
func (w *world) exactCopy(r *localmesh.Router) (putBack func()) {
	old := w.TempDir()
	w.check(filepath.WalkDir(r.Dir, func(path string, entry fs.DirEntry, err error) error {
		to := filepath.Join(old, strings.TrimPrefix(path, r.Dir))
		if err != nil || entry.IsDir() {
			return cmp.Or(err, os.MkdirAll(to, 0o700))
		}
		if !entry.Type().IsRegular() || entry.Name() == "state.stamp" { // a copy's stamp gives it away, and a snapshot's does not
			return nil
		}
		data, err := os.ReadFile(path)
		return cmp.Or(err, os.WriteFile(to, data, 0o600))
	}))
	return func() {
		r.Kill()
		w.check(os.RemoveAll(r.Dir))
		w.check(os.CopyFS(r.Dir, os.DirFS(old)))
	}
}

// servesNoOldFile watches a follower that starts alone for as long as it may look for the others.
func (e *essays) servesNoOldFile(follower, reader *localmesh.Router) {
	e.Helper()
	e.check(follower.Start(e.ctx))
	for range 11 {
		ctx, cancel := context.WithTimeout(e.ctx, 3*time.Second)
		if got, err := reader.Forgetful().Get(ctx, "socks5h", "http://"+e.main+"/lamps.txt"); err == nil {
			e.Errorf("the reader gets %q", got)
		}
		<-ctx.Done()
		cancel()
	}
	if f := e.status(follower).Follows[0]; !f.OutOfDate {
		e.Errorf("the status has %+v", f)
	}
}

func TestAFollowerOnASnapshotDoesNotServeAlone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		copied := e.invite(first, second)
		w.inStep(first, second)
		time.Sleep(25 * time.Second)
		putBack := w.unnoticedCopy(second)
		e.put("lamps.txt", "Second edition")
		w.inStep(first, second)
		time.Sleep(25 * time.Second)
		first.Kill()
		second.Kill()
		w.check(second.Start(w.ctx))
		w.reads(reader, e.main, "lamps.txt", "Second edition") // a restart is no snapshot
		putBack()
		w.write(filepath.Join(copied, "lamps.txt"), "On lamps")
		e.servesNoOldFile(second, reader)
	})
}

func TestAFirstHolderOnASnapshotTellsAFollowerAgainThatItHasMissedAChange(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		w.steadyPace()
		e := w.publishEssays(first)
		e.invite(first, second)
		w.inStep(first, second)
		second.Kill()
		e.put("lamps.txt", "Second edition")
		time.Sleep(25 * time.Second)
		putBack := w.unnoticedCopy(first)
		w.check(second.Start(w.ctx))
		w.inStep(first, second)
		second.Kill()
		putBack()
		w.check(first.Start(w.ctx))
		time.Sleep(20 * time.Second)
		e.put("lamps.txt", "Third edition")
		time.Sleep(30 * time.Second)
		first.Kill()
		e.servesNoOldFile(second, reader)
	})
}

// withOnlyFriendAddedAgain returns a site's owner on a disk from before it removed its friend and added it again.
// A silent friend gives no sealed copy back.
func withOnlyFriendAddedAgain(t testing.TB, silent bool) (w *world, owner, friend *localmesh.Router, host string) {
	w, owner, friend = newPair(t)
	_, host = w.publishFolder(owner, map[string]string{"a.txt": "text"})
	putBack := w.copyDisk(owner)
	w.fails(owner, "exit status 3", "friend", "remove", friend.Name)
	w.check(localmesh.Befriend(w.ctx, owner, friend))
	time.Sleep(45 * time.Second)
	if silent {
		friend.Kill()
		w.host.(*memhost.Host).Configure = func(dir string, config *node.Config) {
			if dir == friend.Dir {
				config.Sealed = nil
			}
		}
		w.check(friend.Start(w.ctx))
	}
	putBack()
	for range 8 { // until the member's word, the friend carries nothing of the site's
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		if got, err := friend.Forgetful().Get(ctx, "socks5h", "http://"+host+"/a.txt"); err == nil {
			t.Errorf("the friend reads %q", got)
		}
		<-ctx.Done()
		cancel()
	}
	return w, owner, friend, host
}

func TestAnOldDiskKeepsTheCardOfItsOnlyFriendWhoWasAddedAgain(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend, host := withOnlyFriendAddedAgain(t, true)
		advice := regexp.MustCompile("again since, run: wick (.*)")
		command := advice.FindStringSubmatch(w.shows(owner, "status", advice.String(), "may have had a tunnel to it, and seen its address"))[1]
		if w.status(friend).Friends[0].Up {
			t.Error("the friend has a tunnel before the member has said so")
		}
		w.run(owner, strings.Fields(command)...)
		w.check(owner.AwaitReachable(w.ctx, host))
		w.reads(friend, host, "a.txt", "text")
	})
}

func TestAnOldDiskGetsBackItsOnlyFriendWhoWasAddedAgain(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend, host := withOnlyFriendAddedAgain(t, false)
		if w.status(friend).Friends[0].Up {
			t.Error("the friend has a tunnel before the member has said so")
		}
		w.run(owner, "friend", "resume", friend.Name)
		w.check(owner.AwaitReachable(w.ctx, host))
		w.reads(friend, host, "a.txt", "text")
	})
}

func TestAnOldDiskNeverTakesAProxyPasswordThatWasChanged(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		w.run(owner, "set", "proxy_password", "the lodger knows this")
		putBack := w.copyDisk(owner)
		w.run(owner, "set", "proxy_password", "only ada knows this")
		putBack()
		w.shows(owner, "status", `wick\s+set\s+proxy_password`)
		if now := w.shows(owner, "set proxy_password", `= "[A-Z0-9]{20,}"`); strings.Contains(now, "lodger") {
			t.Errorf("it has %s", now)
		}
	})
}

func TestARouterStartsAgainWhenItsDirectoryIsPutBackUnderIt(t *testing.T) {
	long.Test(t)
	for name, restore := range map[string]func(w *world, from, to string){
		"in place":  func(w *world, from, to string) { w.tool("cp", "-a", from+"/.", to) },
		"new files": func(w *world, from, to string) { w.check(os.RemoveAll(to)); w.tool("cp", "-a", from, to) },
		"state and settings": func(w *world, from, to string) {
			w.tool("cp", filepath.Join(from, "state.json"), filepath.Join(from, "config.toml"), to)
		},
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			w, owner, reader := newPair(t)
			w.lastFor(12 * time.Minute)
			e, old := w.publishEssays(owner), t.TempDir()
			owner.Kill()
			w.tool("cp", "-a", owner.Dir+"/.", old)
			w.check(owner.Start(w.ctx))
			w.run(owner, "link", "add", "essays", "dora")
			w.run(owner, "set", "monthly_gb", "500")
			restore(w, old, owner.Dir)
			time.Sleep(7 * time.Minute) // in which its pages would displace all that its friend has
			w.shows(owner, "link list", `dora \(paused\)`)
			w.shows(owner, "set monthly_gb", "= 500")
			w.reads(reader, e.main, "lamps.txt", "On lamps")
		})
	}
}

func TestARouterDoesNotStartAgainForANewModeOfItsFiles(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		w.publishEssays(owner)
		w.tool("chmod", "-R", "u+w", owner.Dir)
		w.run(owner, "link", "add", "essays", "dora")
		w.tool("touch", filepath.Join(owner.Dir, "state.json"), filepath.Join(owner.Dir, "claims.db"))
		if time.Sleep(time.Minute); strings.Contains(owner.Log(), "starts again") {
			t.Error(owner.Log())
		}
	})
}

func TestAClaimIsSavedOnlyInTheFileThatARestartFinds(t *testing.T) {
	long.Test(t)
	for name, mishap := range map[string]func(path string) error{
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"deleted": os.Remove,
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			w, owner, friend := newPair(t)
			first := w.run(owner, "claim", "essays")
			w.check(mishap(filepath.Join(friend.Dir, "claims.db")))
			second := w.run(owner, "claim", "poems", "--wait", "1m")
			time.Sleep(10 * time.Second)
			owner.Kill()
			friend.Kill()
			w.check(friend.Start(w.ctx))
			if w.knownClaim(friend, first) == (claim.Claim{}) || w.knownClaim(friend, second) == (claim.Claim{}) {
				t.Error("the friend has lost a claim")
			}
		})
	}
}

func TestAnOldDiskTellsOfEachChangeThatGivesNoNotice(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		e := w.publishEssays(owner, "--no-list")
		if disk.Volatile(t.TempDir()) {
			t.Skip("keys cannot be moved to a folder in memory")
		}
		removeKeys := func() {
			stick := t.TempDir()
			w.run(owner, "keys", "remove", filepath.Join(stick, "keys.age"), "--key-file", filepath.Join(stick, "key"))
		}
		putBack := w.copyDisk(owner)
		w.run(owner, "claim", "essays", "--depot")
		w.run(owner, "publish", e.folder, "--list")
		removeKeys()
		putBack()
		w.shows(owner, "status", `essays\s+--depot`, `essays\s+--list`, `wick\s+keys\s+remove`)
		w.run(owner, "claim", "essays", "--depot")
		w.run(owner, "publish", e.folder, "--list")
		removeKeys()
		if status := w.shows(owner, "status"); strings.Contains(status, "From a later copy") {
			t.Errorf("what is done is still shown:\n%s", status)
		}
	})
}

// The removed friend is cut off, and so lacks the notice, as one would who keeps it back.
func TestAnOldDiskNeitherServesNorReadsBesideOneFriendWhoMayHaveBeenRemoved(t *testing.T) {
	long.Test(t)
	for _, removes := range []bool{true, false} {
		inVirtualTimeAs(t, fmt.Sprint("removed ", removes), func(t testing.TB) {
			w := newWorld(t, 3, [][2]int{{0, 1}, {0, 2}})
			owner, eve, ben := w.mesh[0], w.mesh[1], w.mesh[2]
			w.lastFor(12 * time.Minute)
			ours, theirs := w.publishEssays(owner), w.publishEssays(eve)
			putBack := w.copyDisk(owner)
			if eve.Kill(); removes {
				w.run(owner, "friend", "remove", eve.Name)
			}
			w.run(owner, "set", "limit_mbit", "50")
			ben.Kill()
			putBack()
			w.check(eve.Start(w.ctx))
			for range 2 { // a restart changes nothing
				w.check(owner.Await(w.ctx, func(s control.Status) bool { return s.CaughtUp }))
				w.shows(owner, "status", `wick\s+friend\s+confirm\s+`+eve.Name)
				for reader, host := range map[*localmesh.Router]string{eve: ours.main, owner: theirs.main} {
					if _, err := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+host+"/lamps.txt"); err == nil {
						t.Fatalf("%s has read a page", reader.Name)
					}
				}
				owner.Kill()
				w.check(owner.Start(w.ctx))
			}
			if removes {
				w.check(ben.Start(w.ctx))
				w.shows(owner, "status", "the friend "+eve.Name)
				w.reads(ben, ours.main, "lamps.txt", "On lamps")
				return
			}
			w.run(owner, "friend", "confirm", eve.Name)
			w.reads(eve, ours.main, "lamps.txt", "On lamps")
			w.reads(owner, theirs.main, "lamps.txt", "On lamps")
		})
	}
}

func TestAnOldDiskServesOnceTwoFriendsHaveBeenUpInTurn(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {0, 2}})
		owner, first, second := w.mesh[0], w.mesh[1], w.mesh[2]
		e, putBack := w.publishEssays(owner), w.copyDisk(owner)
		w.run(owner, "set", "limit_mbit", "50")
		second.Kill()
		putBack()
		w.check(owner.Await(w.ctx, func(s control.Status) bool { return s.CaughtUp }))
		w.shows(owner, "status", `wick\s+friend\s+confirm`)
		first.Kill()
		w.shows(owner, "friend list", first.Name+" +down")
		w.check(second.Start(w.ctx))
		w.check(owner.AwaitReachable(w.ctx, e.main))
		w.reads(second, e.main, "lamps.txt", "On lamps")
	})
}

func TestARenewedOldDiskUnlocksItsLinksByTheWordsForItsFormerCard(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend := newPair(t)
		link, putBack := w.run(friend, "claim", "letters"), w.snapshot(owner)
		w.run(owner, "nickname", "add", "letters", link)
		words := w.run(friend, "friend", "unlock", owner.Name)
		w.loseDisk(owner)
		putBack()
		card := w.run(owner, "renew")
		w.fails(friend, "exit status 3", "friend", "remove", owner.Name) // its only one
		w.run(friend, "friend", "add", owner.Name, card)
		w.check(owner.Start(w.ctx))
		w.shows(owner, "status", `friend\s+unlock`)
		w.shows(friend, "friend unlock "+owner.Name, words)
	})
}
