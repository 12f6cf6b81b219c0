package e2e

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func (w *world) status(r *localmesh.Router) control.Status {
	w.Helper()
	status, err := r.Status(w.ctx)
	w.check(err)
	return status
}

func TestAddressChangesInMidTransfer(t *testing.T) { moveInMidTransfer(t, "127.0.0.1") }
func TestPortChangesInMidTransfer(t *testing.T)    { moveInMidTransfer(t, "") }

// moveInMidTransfer gives the owner a new port on a host, or on the one that it has.
func moveInMidTransfer(t *testing.T, host string) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newPair(t)
		d := w.beginDownload(reader, w.publish(owner))
		before := owner.Listen
		if host == "" {
			host, _, _ = net.SplitHostPort(before)
		}
		d.recovers(reader, func() { w.run(owner, "set", "listen", host+":0") })
		if after := w.status(reader).Friends[0].Address; after == before || after != w.status(owner).Listen {
			t.Errorf("the owner moved from %s, and its friend sends to %s", before, after)
		}
	})
}

func TestFriendsComeAndGoWithoutARestart(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		owner, between, reader := w.mesh[0], w.mesh[1], w.mesh[2]
		d := w.beginDownload(reader, w.publish(owner))
		w.check(localmesh.Befriend(w.ctx, owner, reader))
		d.recovers(reader, func() {
			w.run(owner, "friend", "remove", between.Name)
			w.run(reader, "friend", "remove", between.Name)
		})
		w.check(between.Await(w.ctx, func(s control.Status) bool { return !s.Friends[0].Up && !s.Friends[1].Up }))
	})
}

func TestOneRouterPerDirectory(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	if _, err := owner.Wick(w.ctx, "run"); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second run ended with %v", err)
	}
	w.fetch(reader, w.publish(owner))
}

func TestBandwidthCapHolds(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		const mbit, burst = 4, 128 << 10
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		owner, volunteer, reader := w.mesh[0], w.mesh[1], w.mesh[2]
		s := w.publish(owner, "--legs", "0")
		w.run(volunteer, "set", "limit_mbit", "4")

		begun, before := time.Now(), w.status(volunteer).Counters.SentBytes
		w.fetch(reader, s)
		sent := w.status(volunteer).Counters.SentBytes - before
		if allowed := burst + time.Since(begun).Seconds()*mbit*1e6/8; float64(sent) > allowed {
			t.Errorf("the volunteer sent %d bytes where %.0f were allowed", sent, allowed)
		}
	})
}

func TestMonthlyCapHolds(t *testing.T) {
	long.Test(t)
	// One way is through the volunteer, and the way round opens once it is capped.
	const capBytes, slack = 5e6, 1e6
	w := newWorld(t, 6, localmesh.Ring(6, 1))
	owner, volunteer, reader := w.mesh[0], w.mesh[1], w.mesh[2]
	w.run(volunteer, "set", "monthly_gb", "0.005")
	round := w.mesh[5]
	round.Kill()
	s := w.publish(owner, "--legs", "0")
	s.document = append(s.document, make([]byte, 15<<20)...) // one download is far over the cap
	opened := make(chan error, 1)
	go func() {
		capped := volunteer.Await(w.ctx, func(s control.Status) bool { return s.Volume.Capped })
		opened <- errors.Join(capped, round.Start(w.ctx))
	}()

	for i := range 2 {
		if w.fetch(reader, s); i == 0 {
			w.check(<-opened)
		}
		if volume := w.status(volunteer).Volume; !volume.Capped || volume.UsedBytes > capBytes+slack {
			t.Fatalf("with a cap of %.0f bytes: %+v", capBytes, volume)
		}
		time.Sleep(time.Second / 2) // the disk is written in the background
		volunteer.Kill()
		w.check(volunteer.Start(w.ctx))
		if volume := w.status(volunteer).Volume; !volume.Capped {
			t.Fatalf("after a crash: %+v", volume)
		}
		w.check(w.mesh.AwaitFriends(w.ctx))
	}
	w.fetch(volunteer, s) // the member's own reading goes on
}
