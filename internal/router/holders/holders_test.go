package holders

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

func TestNoFollowerGoesBackToAnOlderEdition(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		oldDisk := first.onDisk()
		for _, text := range []string{"second", "the third"} {
			first.put(text)
			second.serves(text)
		}
		first.stop()
		third.start().serves("the third")
		second.serves("the third")

		// The first holder has lost count, and one follower misses its return.
		third.stop()
		first.stored = oldDisk
		first.put("after the restore")
		first.start()
		second.servesOnly("after the restore", "the third")
		if !second.keeps("the third") {
			t.Error("it has lost its version")
		}
		first.confirm()
		second.serves("after the restore")
		first.stop()
		third.start().serves("after the restore")
		second.serves("after the restore")
	})
}

// The first holder fails at every moment of a change in turn. Whatever one follower has by then, the other gets.
func TestFollowersAgreeWheneverTheFirstHolderFails(t *testing.T) {
	long.Test(t)
	for after := time.Duration(0); after < 7*time.Second; after += 250 * time.Millisecond {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			first.put("later")
			time.Sleep(after)
			synctest.Wait()
			first.stop()
			time.Sleep(oneWay) // in which a staged file takes its name
			has := string(must(os.ReadFile(filepath.Join(second.folder, "a.txt"))))
			third.start()
			time.Sleep(2 * longestLag)
			if got := third.shows("a.txt"); second.shows("a.txt") != has || third.read("a.txt") != has || got != has && (got != "" || has == "later") {
				t.Errorf("after %v one has %q and shows %q, and the other shows %q", after, has, second.shows("a.txt"), got)
			}
		})
	}
}

func TestAReturningFollowerDoesNotTrustOneLook(t *testing.T) {
	withAndWithoutSignposts(t, func(t *testing.T, split bool) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(split)
		first.put("later")
		second.serves("later")
		first.stop()
		third.misled = 2 * int(third.picks())
		for third.start(); !third.takesVisitors(); {
			time.Sleep(100 * time.Millisecond)
		}
		if got := third.shows("a.txt"); got != "later" {
			t.Errorf("it serves %q", got)
		}
	})
}

func TestALongAbsenceIsCheapAndEndsPromptly(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		time.Sleep(3 * time.Hour)
		second.visits.Store(0)
		time.Sleep(time.Hour)
		if visits := second.visits.Load(); visits > 2*int64(time.Hour/(10*time.Second)) {
			t.Errorf("it made %d visits in an hour", visits)
		}
		first.put("back again")
		first.start()
		second.serves("back again")
	})
}

func TestAnEmptiedCopyIsNotServedUntilItIsWholeAgain(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		first.stop()
		second.stop()
		third.stop()
		must(0, errors.Join(os.RemoveAll(second.folder), os.Mkdir(second.folder, 0o700)))
		second.start().lacks("a.txt")
		third.start().serves("one")
		second.serves("one")
	})
}

func TestOnlyTheRouterThatJoinedGetsTheServingKey(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		invitation := second.Following.Invitation()
		ask := func(link claim.Link, secret home.Key, signed claim.Claim) *home.Shared {
			ours, theirs := net.Pipe()
			defer ours.Close()
			go first.Answer(theirs, link)
			var g greeting
			var m message
			g.Key, g.Proof = prove(secret, &signed)
			// A failure leaves nothing shared.
			_ = errors.Join(send(ours, g), receive(ours, maxGreeting, &welcome{}), send(ours, message{News: replica.News{Position: &replica.Position{}}}), m.read(ours))
			return m.Shared
		}
		if ask(invitation, second.Following.Key, first.m.claim) == nil {
			t.Fatal("the follower itself gets nothing")
		}
		if ask(invitation, home.Key{1}, first.m.claim) != nil || ask(invitation, second.Following.Key, claim.Claim{1}) != nil ||
			ask(first.State().Blocks[0].Link(), second.Following.Key, first.m.claim) != nil {
			t.Error("a used invitation, a proof for another claim or the main link gets the key")
		}
	})
}

func FuzzReceive(f *testing.F) {
	var whole bytes.Buffer
	must(0, (&message{News: replica.News{Position: &replica.Position{Seen: edition.Vector{{Count: 1}}}, Differs: true}, Shared: &home.Shared{}}).write(&whole))
	f.Add(whole.Bytes())
	f.Add(frame(greeting{Proof: []byte{1}}))
	f.Fuzz(func(t *testing.T, text []byte) {
		var g greeting
		if receive(bytes.NewReader(text), maxGreeting, &g) == nil && g.proves(&claim.Claim{}) {
			t.Error("a greeting proves what nobody signed")
		}
		var m message
		if m.read(bytes.NewReader(text)) == nil && m.Position != nil {
			follower := replica.State{Config: replica.Config{Follower: home.Key{1}}}
			follower.Meet(1, replica.Peer{})
			_, _ = follower.Hear(1, &m.News) // it may refuse, and must not panic
			must(0, m.write(io.Discard))
		}
	})
}

func TestAFollowerThatIsBehindSetsNoMirrorBack(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		copied, added := t.TempDir(), "b.txt"
		first.m.setSplit(true)
		first.put("later")
		must(0, os.WriteFile(filepath.Join(first.folder, added), nil, 0o600))
		second.serves("later")
		second.mirrorGets(copied, "later", false)
		first.stop()
		second.stop()
		third.start().serves("one")
		third.mirrorGets(copied, "later", true)
		must(os.Stat(filepath.Join(copied, added)))

		// What the copy lacks is not made up of older files either.
		must(0, os.Remove(filepath.Join(copied, "a.txt")))
		if _, err := third.mirror(copied); !errors.Is(err, mirror.ErrOlder) {
			t.Errorf("got %v", err)
		}
		first.put("one") // the member's own way back is a later edition
		must(0, os.Remove(filepath.Join(first.folder, added)))
		first.start().mirrorGets(copied, "one", false)
	})
}

func TestAFollowerThatWasKilledWhileItCopiedPassesOnWhatItHas(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, copied := first.invite(), t.TempDir()
		second.serves("one")
		old := second.onDisk()
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		second.stored = old
		second.start().servesOnly("later")
		if second.read("a.txt") != "later" {
			t.Error("it has lost the later version")
		}
		first.start()
		second.serves("later")
		first.stop()
		second.mirrorGets(copied, "later", false)

		// A file that its member has removed was not dropped by the site.
		second.stop()
		must(0, os.Remove(filepath.Join(second.folder, "a.txt")))
		second.start().servesOnly("later")
		_, _ = second.mirror(copied)
		if string(must(os.ReadFile(filepath.Join(copied, "a.txt")))) != "later" {
			t.Error("the mirror has lost it")
		}
	})
}

func TestAFirstHolderOnAnOldDiskSetsNobodyBack(t *testing.T) {
	for _, before := range []string{"the invitation", "the change"} {
		play(t, func(t *testing.T) {
			first, copied := newFirst(t), t.TempDir()
			first.mirrorGets(copied, "one", false)
			state, old := first.state, first.onDisk()
			second := first.invite()
			second.serves("one")
			if before == "the change" {
				state, old = first.state, first.onDisk()
			}
			first.put("later")
			second.serves("later")
			first.mirrorGets(copied, "later", false)
			first.stop()
			first.state, first.stored = state, old
			first.put("one")
			first.start()
			for range 100 {
				time.Sleep(200 * time.Millisecond)
				if before == "the change" && first.shows("a.txt") == "one" {
					t.Fatal("it serves its old files")
				}
			}
			second.serves("later")
			first.mirrorGets(copied, "later", false)
			if first.shows("a.txt") != "later" || !first.isSetBack() {
				t.Error("it has not noticed")
			}
			first.put("written anew")
			second.serves("written anew")
			first.mirrorGets(copied, "written anew", false)
			if !first.takesVisitors() || first.isSetBack() || !second.keeps("later") {
				t.Error("it does not serve")
			}
		})
	}
}

func TestAFollowerThatLacksAFileServesTheOthersThroughout(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "another")
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		for began := time.Now(); time.Since(began) < 2*longestLag; time.Sleep(time.Second) {
			first.silent.Store(time.Since(began) > longestLag)
			if second.shows("b.txt") != "another" {
				t.Fatalf("after %v it is %+v", time.Since(began), second.describe())
			}
		}
		if second.shows("a.txt") != "" {
			t.Error("it serves a file that is too old")
		}
	})
}

func TestFollowingResumesWhenASplitHeals(t *testing.T) {
	long.Test(t)
	for _, smallerSide := range []string{"first", "second"} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			first.silent.Store(true)
			time.Sleep(3 * time.Hour)
			first.put("later")
			first.silent.Store(false)
			map[string]*holder{"first": first, "second": second}[smallerSide].Rejoined()
			second.serves("later")
		})
	}
}
