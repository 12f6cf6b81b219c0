package holders

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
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
		second.serves("the third")
		first.confirm()
		second.serves("after the restore")
		first.stop()
		third.start().serves("after the restore")
		second.serves("after the restore")
	})
}

// The first holder fails at every moment of a change in turn. Whatever one follower has by then, the other gets.
func TestFollowersAgreeWheneverTheFirstHolderFails(t *testing.T) {
	for after := time.Duration(0); after < 7*time.Second; after += 250 * time.Millisecond {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			first.put("later")
			time.Sleep(after)
			synctest.Wait()
			first.stop()
			has := string(must(os.ReadFile(filepath.Join(second.folder, "a.txt"))))
			third.start().serves(has)
			second.serves(has)
		})
	}
}

func TestFilesArePassedOnEvenIfTheirNumberNeverCame(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.onlyFiles.Store(true)
		time.Sleep(time.Second)
		first.put("later")
		second.serves("later")
		first.stop()
		third.start().serves("later")
	})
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
		if got := must(os.ReadFile(filepath.Join(third.folder, "a.txt"))); string(got) != "later" {
			t.Errorf("it serves %q", got)
		}
	})
}

func TestALongAbsenceIsCheapAndEndsPromptly(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		time.Sleep(3 * time.Hour)
		second.visits.Store(0)
		time.Sleep(time.Hour)
		if visits := second.visits.Load(); visits > 2*60 {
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
		second.start()
		if time.Sleep(time.Minute); second.takesVisitors() {
			t.Error("it serves an empty folder")
		}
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
			go Answer(t.Context(), first, theirs, link)
			var q question
			var a answer
			q.Key, q.Proof = prove(secret, &signed)
			_ = errors.Join(send(ours, q), receive(ours, maxAnswer, &a)) // a failure leaves nothing shared
			return a.Shared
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
	for _, message := range []any{question{Proof: []byte{1}}, answer{Shared: &home.Shared{}}} {
		var text bytes.Buffer
		must(0, send(&text, message))
		f.Add(text.Bytes())
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var q question
		if receive(bytes.NewReader(text), maxQuestion, &q) == nil && q.proves(&claim.Claim{}) {
			t.Error("a question proves what nobody signed")
		}
		var a answer
		if receive(bytes.NewReader(text), maxAnswer, &a) == nil {
			must(0, send(new(bytes.Buffer), a))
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
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, copied := first.invite(), t.TempDir()
		second.serves("one")
		stored := second.onDisk()
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		second.stored = stored
		second.start().serves("later")
		second.mirrorGets(copied, "later", false)

		// A file that its member has removed was not dropped by the site.
		second.stop()
		must(0, os.Remove(filepath.Join(second.folder, "a.txt")))
		second.start().serves("")
		if _, err := second.mirror(copied); err == nil || string(must(os.ReadFile(filepath.Join(copied, "a.txt")))) != "later" {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFirstHolderOnAnOldDiskSetsNobodyBack(t *testing.T) {
	for _, before := range []string{"the invitation", "the change"} {
		play(t, func(t *testing.T) {
			first, copied := newFirst(t), t.TempDir()
			first.mirrorGets(copied, "one", false)
			state, stored := first.state, first.onDisk()
			second := first.invite()
			if second.serves("one"); before == "the change" {
				state, stored = first.state, first.onDisk()
			}
			first.put("later")
			second.serves("later")
			first.mirrorGets(copied, "later", false)
			first.stop()
			first.state, first.stored = state, stored
			first.put("one")
			first.start()
			leads := func() bool { return first.Leads(&first.State().Blocks[0]) }
			for range 100 {
				if time.Sleep(200 * time.Millisecond); before == "the change" && leads() {
					t.Fatal("it serves its old files")
				}
			}
			second.serves("later")
			if first.mirrorGets(copied, "later", true); leads() || !first.isSetBack() {
				t.Error("it has not noticed")
			}
			first.put("written anew")
			second.serves("later")
			first.confirm()
			second.serves("written anew")
			if first.mirrorGets(copied, "written anew", false); !leads() {
				t.Error("it does not serve")
			}
		})
	}
}

func TestAFollowerThatIsBehindSoonStepsIn(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		if time.Sleep(longestLag); second.takesVisitors() {
			t.Fatal("it serves files that are too old")
		}
		first.silent.Store(true)
		if time.Sleep(6 * time.Second); !second.takesVisitors() {
			t.Error("it leaves readers to a holder that is gone")
		}
	})
}

func TestFollowingResumesWhenASplitHeals(t *testing.T) {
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

func FuzzUnseal(f *testing.F) {
	genuine := span{2, 4, "tag"}
	f.Add(genuine.seal(home.Key{1}))
	f.Add(genuine.seal(home.Key{2}))
	f.Fuzz(func(t *testing.T, text string) {
		if got, ok := unseal(home.Key{1}, text); ok && got != genuine {
			t.Errorf("%q gives %v", text, got)
		}
	})
}
