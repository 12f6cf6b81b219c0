package holders

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// unplug takes a holder's folder away, and stops the other.
func (h *holder) unplug(other *holder) {
	other.stop()
	must(0, os.Rename(h.folder, filepath.Join(h.m.TempDir(), "unplugged")))
	time.Sleep(5 * time.Second)
}

// besideEither runs a test in which the first holder loses its folder, and one in which a follower does.
func besideEither(t *testing.T, test func(t *testing.T, leave func(first, second *holder))) {
	t.Run("first", func(t *testing.T) {
		play(t, func(t *testing.T) { test(t, func(first, second *holder) { first.unplug(second) }) })
	})
	t.Run("follower", func(t *testing.T) {
		play(t, func(t *testing.T) { test(t, func(first, second *holder) { second.unplug(first) }) })
	})
}

func TestAChangeFromBetweenTwoRetirementsKeepsAFollowerFromServingOldFiles(t *testing.T) {
	long.Test(t)
	besideEither(t, func(t *testing.T, leave func(first, second *holder)) {
		first, second, third := threeWithOneAway(t)
		first.rekey(second)
		first.put("later")
		time.Sleep(time.Minute)
		first.rekey(second)
		leave(first, second)
		third.start().servesOnly("later")
		if third.State().Blocks[0].Claim != first.m.claim || first.m.records() != 1 {
			t.Errorf("it lacks the claim, or the mesh was told %d times", first.m.records())
		}
	})
}

func TestAFollowerThatGetsOnlyTheNewClaimServesNoOldFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.rekey(second)
		first.put("later")
		time.Sleep(time.Minute)
		first.rekey(second)
		second.stop()
		first.noFiles.Store(true)
		for third.start(); third.State().Blocks[0].Claim != first.m.claim; {
			time.Sleep(100 * time.Millisecond)
		}
		first.stop()
		third.lacks("a.txt")
	})
}

func TestRetirementsShutOutNoFollowerWithTheSameFiles(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.rekey(second)
		for _, text := range []string{"later", "one"} {
			first.put(text)
			second.serves(text)
		}
		first.rekey(second)
		first.stop()
		second.stop()
		must(0, os.RemoveAll(second.folder))
		must(0, os.WriteFile(second.folder, nil, 0o600)) // so its copy is out of reach, and not known to be deleted
		second.start()
		third.start()
		time.Sleep(time.Minute)
		third.serves("one")
	})
}

func TestRetirementsShutOutNoFollowerThatHasCaughtUp(t *testing.T) {
	long.Test(t)
	besideEither(t, func(t *testing.T, leave func(first, second *holder)) {
		first, second, third := threeWithOneAway(t)
		first.rekey(second)
		first.put("later")
		time.Sleep(time.Minute)
		third.start().serves("later")
		third.stop()
		first.rekey(second)
		leave(first, second)
		third.start()
		time.Sleep(time.Minute)
		third.serves("later")
	})
}

func TestAFollowerThatIsShutOutLetsNoOtherIn(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		fourth := first.invite()
		fourth.serves("one")
		fourth.stop()
		first.rekey(second)
		first.put("later")
		time.Sleep(time.Minute)
		first.rekey(second)
		first.unplug(second)
		third.start().servesOnly("later")
		first.stop()
		fourth.start()
		fourth.servesOnly("later")
	})
}

func TestTheSignpostHoldsForAFurtherFolderAfterARetirement(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		further, port := t.TempDir(), home.Port{Port: 81}
		write := func(text string) { must(0, os.WriteFile(filepath.Join(further, "a.txt"), []byte(text), 0o600)) }
		write("one")
		must(0, first.Update(func(s *home.State) error {
			s.Blocks[0].Publish(home.Service{Port: port.Port, Folder: further})
			return nil
		}))
		third.start().serves("one")
		if !third.Serves(third.block(), port, third.Version) || third.read(".wick-ports/81-0/a.txt") != "one" {
			t.Fatalf("the follower is %+v", third.describe())
		}
		third.stop()
		first.rekey(second)
		write("later")
		time.Sleep(time.Minute)
		first.rekey(second)
		first.stop()
		second.stop()
		third.start().waits()
		if third.Serves(third.block(), port, third.Version) {
			t.Error("it serves the further folder")
		}
		first.noFiles.Store(true)
		first.start()
		time.Sleep(time.Minute)
		first.stop()
		reply := httptest.NewRecorder()
		third.handlers[port].ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/a.txt", nil))
		if reply.Code != http.StatusServiceUnavailable {
			t.Errorf("with the new claim it gives %d %q", reply.Code, reply.Body)
		}
	})
}

func TestEntriesThatARetiredHolderHasForgedDoNotOutlastIt(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		second.stop()
		// The thief stamps under the first holder's own run, with the count that this will use next.
		forged := must(third.Load())
		forged.Begin(forged.Edition().Latest()[0].Run)
		forged.Withdraw(edition.Path{Folder: replica.FolderAt(mainPort), Name: "a.txt"})
		victim := must(second.Load())
		must(0, victim.Merge(forged.Edition().Since(victim.Edition().Vector())))
		second.stored.edition = victim.AppendUpdate(nil, &edition.Holder{})
		first.write("b.txt", "another")
		time.Sleep(5 * time.Second)
		first.rekey()
		second.start().serves("one")
		if second.shows("b.txt") != "another" {
			t.Errorf("it has %v", siteIn(second.folder))
		}
	})
}
