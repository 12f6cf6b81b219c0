package outbox

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/inboxtest"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/server"
)

func add(o Outbox, host, text string) (Entry, error) {
	s, err := o.Begin()
	if err != nil {
		return Entry{}, err
	}
	defer s.End()
	return addIn(s, host, text)
}

func addIn(s *Sending, host, text string) (Entry, error) {
	return s.Add(host, "a.txt", io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), func(*io.SectionReader) error { return nil })
}

func TestAFullDiskLeavesAFileWhollyInTheOutboxOrOut(t *testing.T) {
	for step, failed := 1, true; failed; step++ {
		on := inboxtest.NewDisk(1)
		on.FillAt(step)
		o := In(on, t.TempDir())
		_, err := add(o, "host", "text")
		failed = on.Failed()
		on.CutPower()
		files, _ := os.ReadDir(o.path)
		entries, unread := o.List()
		if unread != nil || len(files) != len(entries) || (err == nil) != (len(entries) == 1) {
			t.Errorf("full at step %d: %v, and the outbox has %v: %v", step, err, files, unread)
		}
	}
}

func TestOnlyTheSameFileForTheSameInboxIsARepeat(t *testing.T) {
	o := In(inboxtest.NewDisk(1), t.TempDir())
	for _, sent := range [][2]string{{"host", "text"}, {"host", "text"}, {"host", "test"}, {"other", "text"}} {
		if _, err := add(o, sent[0], sent[1]); err != nil {
			t.Fatal(err)
		}
	}
	if entries, err := o.List(); len(entries) != 3 {
		t.Errorf("got %v, %v", entries, err)
	}
}

func TestCommandsThatOverlapMakeOneDelivery(t *testing.T) {
	o := In(inboxtest.NewDisk(1), t.TempDir())
	var together sync.WaitGroup
	for range 8 {
		together.Go(func() { _, _ = add(o, "host", "text") })
	}
	together.Wait()
	entries, err := o.List()
	if len(entries) != 1 {
		t.Fatalf("got %v, %v", entries, err)
	}
	quick, _ := o.Begin()
	slow, _ := o.Begin()
	quick.Told(entries[0])
	quick.End()
	if e, err := addIn(slow, "host", "text"); err != nil || e.ID != entries[0].ID {
		t.Errorf("a command that began before the other ended sends anew: %v", err)
	}
	again, err := add(o, "host", "text")
	slow.End()
	if left, _ := o.List(); err != nil || again.ID == entries[0].ID || len(left) != 1 || left[0].ID != again.ID {
		t.Errorf("a file that is sent again on purpose leaves %v: %v", left, err)
	}
}

// A hostileMesh leads to an inbox that hangs up on every attempt.
type hostileMesh struct {
	offline  atomic.Bool
	attempts atomic.Int64
}

func (m *hostileMesh) Online() bool { return !m.offline.Load() }

func (m *hostileMesh) Claim(context.Context, string) (claim.Claim, error) { return claim.Claim{}, nil }

func (m *hostileMesh) Cancelled(context.Context, inbox.ID) (bool, error) { return false, nil }

func (m *hostileMesh) Dial(context.Context, string) (net.Conn, error) {
	m.attempts.Add(1)
	near, far := net.Pipe()
	return near, far.Close()
}

func TestAnInboxCannotWatchASenderByRefusing(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		o, mesh := In(inboxtest.NewDisk(1), t.TempDir()), &hostileMesh{}
		e, err := add(o, "host", "text")
		if err != nil {
			t.Fatal(err)
		}
		var reported atomic.Bool
		mesh.offline.Store(true)
		courier := NewCourier(t.Context(), o, mesh)
		go courier.Run(rand.New(rand.NewPCG(1, 1)), func(err error) { reported.Store(errors.Is(err, errRefused)) })
		time.Sleep(time.Hour)
		if n := mesh.attempts.Load(); n > 0 {
			t.Errorf("%d attempts wait for a friend to come up", n)
		}
		mesh.offline.Store(false)
		time.Sleep(3 * 24 * time.Hour)
		if n := mesh.attempts.Load(); n <= freeAttempts || n > 20 || !reported.Load() {
			t.Errorf("the inbox has seen %d attempts in three days; reported: %t", n, reported.Load())
		}
		began := time.Now()
		if err := courier.Deliver(t.Context(), e.ID); err == nil || time.Since(began) > Patience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		if err := errors.Join(o.Remove(e.ID), os.Remove(o.path)); err != nil {
			t.Errorf("a trace remains: %v", err)
		}
	})
}

func TestADamagedEntryIsKeptAndNamed(t *testing.T) {
	o := In(inbox.Machine, t.TempDir())
	e, _ := add(o, "host", "text")
	_ = os.WriteFile(o.pathOf(e.ID), []byte(`{"version":2}`+"\n"), 0o600)
	if entries, err := o.List(); len(entries) > 0 || err == nil || !strings.Contains(err.Error(), o.pathOf(e.ID)) {
		t.Errorf("got %v, %v", entries, err)
	}
}

// The wait from some moment until the next retry must not show whether the router has come online at that moment.
func TestRetriesDoNotShowWhenARouterCameOnline(t *testing.T) {
	const samples = 2000
	random := rand.New(rand.NewPCG(1, 1))
	for _, age := range []time.Duration{10 * time.Minute, 2 * time.Hour, 48 * time.Hour} {
		var e Entry
		waits := func(start time.Duration, chance func(*rand.Rand) time.Duration) (all []time.Duration) {
			for range samples {
				at := start + chance(random)
				for at < age || !e.due(e.Queued.Add(at), random) {
					at += nextChance(random)
				}
				all = append(all, at-age)
			}
			slices.Sort(all)
			return all
		}
		// distance is that of Kolmogorov and Smirnov. Equal distributions stay under 0.062 in 999 of 1,000 draws.
		distance := func(a, b []time.Duration) (most float64) {
			for i, wait := range a {
				j, _ := slices.BinarySearch(b, wait)
				most = max(most, math.Abs(float64(i-j))/samples)
			}
			return most
		}
		long := waits(age-10*time.Minute, nextChance)
		if d := distance(waits(age, nextChance), long); d > 0.062 || long[samples/2] < min(age/16, 30*time.Minute) {
			t.Errorf("at the age of %v: a distance of %.3f, and a median wait of %v", age, d, long[samples/2])
		}
		if atStart := waits(age, func(*rand.Rand) time.Duration { return 0 }); age < time.Hour && distance(atStart, long) <= 0.062 {
			t.Error("a router that looks at its outbox when it starts passes too")
		}
	}
}

func TestACommandStopsWaitingForWhatIsTakenOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := In(inboxtest.NewDisk(1), t.TempDir())
		e, err := add(o, "host", "text")
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(againAfter+time.Second, func() { _ = o.Remove(e.ID) }) // or the wait is too long
		began := time.Now()
		if err := NewCourier(t.Context(), o, &hostileMesh{}).Deliver(t.Context(), e.ID); !errors.Is(err, errGone) || time.Since(began) > Patience/2 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAnAttemptUnderWayDeliversNothingOnceItsEntryIsTakenOut(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			o, received, key := In(inboxtest.NewDisk(1), t.TempDir()), t.TempDir(), home.BlockKey{Key: home.Key{1}}
			e, err := add(o, "host", "text")
			if err = errors.Join(err, inbox.Prepare(received)); err != nil {
				t.Fatal(err)
			}
			terms := inbox.Terms{InboxLimits: home.InboxLimits{Largest: 100, Room: 1000}, InboxKeys: key.InboxKeys()}
			var unremoved error
			err = o.send(t.Context(), e, inbox.Target{Claim: claim.BlockKey(key.Key).Sign(claim.Network{}, 1, claim.ServingKey{2}), Moved: func() {}, Dial: func(ctx context.Context) (net.Conn, error) {
				if cancelled {
					unremoved = o.Remove(e.ID) // which Windows refuses while it is open
				}
				near, far := net.Pipe()
				go server.ServeHTTP(ctx, far, &inbox.Handler{Store: inbox.NewFolder(inboxtest.NewDisk(1), received, t.TempDir()), Terms: terms})
				return near, nil
			}})
			synctest.Wait()
			if _, absent := os.Stat(filepath.Join(received, "a.txt")); unremoved == nil && ((err != nil) != cancelled || (absent != nil) != cancelled) {
				t.Errorf("cancelled: %t; got %v, and at the inbox %v", cancelled, err, absent)
			}
		})
	}
}
