package holders

import (
	"context"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/router/replica"
)

func TestARelayEndsAsSoonAsItsFileIsWithdrawn(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "another")
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		time.Sleep(2 * longestLag)
		time.AfterFunc(time.Second, func() { first.remove("a.txt") })
		began := time.Now()
		if code := second.get("/a.txt").Code; code != http.StatusNotFound || time.Since(began) >= answerWait/2 {
			t.Errorf("it gives %d after %v", code, time.Since(began))
		}
		time.Sleep(time.Second) // for the copy to finish writing
	})
}

// copiesNothing locks a follower's copy.
func (h *holder) copiesNothing() (resume func()) {
	lock := flock.New(filepath.Join(h.folder, filelist.MirrorFolder, "lock"))
	must(0, lock.Lock())
	resume = func() { lock.Close() }
	h.m.Cleanup(resume)
	return resume
}

// mislead has all further visits of a holder lead back to itself.
func (h *holder) mislead() (end func()) {
	set := func(visits int) {
		h.m.mu.Lock()
		defer h.m.mu.Unlock()
		h.misled = visits
	}
	set(math.MaxInt)
	return func() { set(0) }
}

func TestAFollowerRelaysAndCopiesThoughEveryPickLeadsBackToItself(t *testing.T) {
	long.Test(t)
	long := strings.Repeat("a long text, ", 100_000)
	for _, copies := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			second.mislead()
			if !copies {
				second.copiesNothing()
			}
			first.put(long)
			for range 40 {
				time.Sleep(time.Second / 2)
				if problem := second.describe().Problem; copies && problem != "" {
					t.Fatalf("it says %q", problem)
				}
			}
			if second.shows("a.txt") != long || (second.read("a.txt") == long) != copies {
				t.Errorf("it shows %.20q and has %.20q", second.shows("a.txt"), second.read("a.txt"))
			}
		})
	}
}

func TestARelayOutlastsTheFirstHolder(t *testing.T) {
	for name, fail := range map[string]func(first, second *holder){
		"falls silent": func(first, _ *holder) { first.silent.Store(true) },
		"hangs up": func(first, second *holder) {
			first.stop()
			second.end(func(*replica.Meeting) bool { return true })
		},
	} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second, third := first.invite(), first.invite()
			second.serves("one")
			second.copiesNothing()
			first.write("b.txt", "new")
			second.until(func() bool {
				return third.read("b.txt") != "" && second.Published().Covers(first.Holder().Edition().Latest()...)
			})
			second.until(func() bool { return len(second.view().AsFollower().Later()) == 0 }) // so it has to relay the file
			fail(first, second)
			if reply := second.get("/b.txt"); reply.Body.String() != "new" {
				t.Errorf("the first holder %s, and a reader gets %d %q", name, reply.Code, reply.Body)
			}
		})
	}
}

func TestGiftsOfTwoVersionsAreNeverJoined(t *testing.T) {
	head := &gift{Status: http.StatusOK, Version: "first", bytes: make([]byte, maxGift)}
	content := readGifts(t.Context(), head, 0, 3*maxGift, func(_ context.Context, from, size int64) *gift {
		return &gift{Status: http.StatusOK, Version: map[bool]string{true: "first", false: "second"}[from == maxGift], bytes: make([]byte, size)}
	})
	defer content.Close()
	if got, err := io.ReadAll(content); len(got) != 2*maxGift || err == nil {
		t.Errorf("it gives %d bytes and %v", len(got), err)
	}
}

func TestASmallEditIsCopiedWithoutANewConnection(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		before := second.visits.Load()
		second.keepUp(first, 3)
		if visits := second.visits.Load() - before; visits != 0 {
			t.Errorf("it has made %d", visits)
		}
	})
}

func TestReadersOfAFileThatNobodyHasDoNotWaitInTurn(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.edit("later")
		time.Sleep(longestLag)
		began := time.Now()
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() { second.get("/a.txt") })
		}
		readers.Wait()
		if took := time.Since(began); took > longestRelay {
			t.Errorf("the last is refused after %v", took)
		}
	})
}

func TestALongRelayLeavesTheMeetingToTheNews(t *testing.T) {
	play(t, func(t *testing.T) {
		long, first := strings.Repeat("a long text, ", 100_000), newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.put(long)
		time.Sleep(longestLag)
		if got, within := second.shows("a.txt"), lineOf(second.view().WithFirst()).got.Load(); got != long || within > maxGift {
			t.Errorf("a reader gets %d bytes, and the meeting has carried %d", len(got), within)
		}
	})
}

func TestAReaderOutlastsABurstOfEditsDuringARelay(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.stuck.Store(new("a.txt"))
		first.edit("later")
		time.Sleep(longestLag)
		got := make(chan string, 1)
		go func() { got <- second.get("/a.txt").Body.String() }()
		for edits := range 6 {
			time.Sleep(time.Second)
			first.edit(strings.Repeat("v", edits+1))
		}
		time.Sleep(time.Second)
		first.stuck.Store(nil)
		first.edit("the last")
		if text := <-got; text != "the last" {
			t.Errorf("it gets %q", text)
		}
	})
}

func TestAReaderThatWaitsForAnAbsentFirstHolderGetsTheFileWhenItReturns(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.edit("later")
		time.Sleep(longestLag)
		first.stop()
		got := make(chan string, 1)
		go func() { got <- second.get("/a.txt").Body.String() }()
		time.Sleep(2 * relayWait)
		first.start()
		if text := <-got; text != "later" {
			t.Errorf("it gets %q", text)
		}
	})
}

func TestAPageThatIsReplacedBetweenThePartsOfARelayIsAskedForAnew(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		earlier, later := strings.Repeat("a", 2*maxGift), strings.Repeat("b", 2*maxGift+1)
		first.edit(earlier)
		time.Sleep(longestLag)
		got := make(chan string)
		go func() { got <- second.shows("a.txt") }()
		time.Sleep(oneWay * 3 / 2) // its first part is on its way
		first.edit(later)
		if text := <-got; text != later && text != earlier {
			t.Errorf("the reader gets %.9q", text)
		}
	})
}
