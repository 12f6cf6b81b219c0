package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// offerRelease has a router offer a made-up release, and returns its program and its checksum.
func (w *world) offerRelease(r *localmesh.Router, version string) (program []byte, checksum string) {
	program = make([]byte, 5*tunnel.PiecesWanted*tunnel.PieceSize+7)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(version))).Read(program)
	folder, name := w.TempDir(), "wick-"+version+"-"+runtime.GOOS+"-"+runtime.GOARCH
	if runtime.GOOS == "windows" {
		name += ".exe"
	}
	w.check(os.WriteFile(filepath.Join(folder, name), program, 0o600))
	w.check(os.WriteFile(filepath.Join(folder, "SHA256SUMS"), fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(program), name), 0o600))
	return program, w.run(r, "release", "offer", folder)
}

func (w *world) fetchesRelease(r, friend *localmesh.Router, program []byte, checksum string) (folder string) {
	w.Helper()
	folder = filepath.Join(w.TempDir(), "new")
	got, err := os.ReadFile(w.run(r, "release", "fetch", friend.Name, folder, "--sha256", checksum))
	if err != nil || !bytes.Equal(got, program) {
		w.Fatalf("%d bytes of %d came: %v", len(got), len(program), err)
	}
	return folder
}

func TestARouterOfAnotherVersionFetchesOnlyATrueAndNewerRelease(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, friend, late := newPair(t)
		friend.Kill()
		late.Kill()
		w.check(friend.Start(w.ctx))
		inMemory(friend).Daemon.With(func(_ time.Duration, n *node.Node) { n.Tunnels().PoseAs(tunnel.Version + 1) })
		w.check(late.Start(w.ctx))
		w.check(late.Await(w.ctx, func(s control.Status) bool { return s.Friends[0].Problem == control.OtherVersion }))
		refuses := func(checksum, why string) {
			t.Helper()
			folder := filepath.Join(t.TempDir(), "new")
			_, err := late.Wick(w.ctx, "release", "fetch", friend.Name, folder, "--sha256", checksum)
			if _, gone := os.Stat(folder); err == nil || !strings.Contains(err.Error(), why) || gone == nil {
				t.Errorf("where %q was due, it says %v, and of its folder %v", why, err, gone)
			}
		}
		_, old := w.offerRelease(friend, "0.6.0")
		refuses(old, "no newer")
		program, checksum := w.offerRelease(friend, "99.0.0")
		refuses(old, "does not have the checksum")

		// Pieces are lost all the while.
		done := make(chan struct{})
		go func() {
			for cut := true; ; cut = !cut {
				select {
				case <-done:
					inMemory(late).CutOff(false)
					return
				case <-time.After(rand.N(100 * time.Millisecond)):
					inMemory(late).CutOff(cut)
				}
			}
		}()
		stop := sync.OnceFunc(func() { done <- struct{}{} })
		defer stop()
		folder := w.fetchesRelease(late, friend, program, checksum)
		stop()
		w.tells(late, checksum, "release", "offer", folder)

		stored := filepath.Join(friend.Dir, "release", fmt.Sprintf("%x", sha256.Sum256(program)))
		program[len(program)/2] ^= 1
		w.check(os.WriteFile(stored, program, 0o600))
		refuses(checksum, "altered")
		w.run(friend, "release", "withdraw")
		refuses(checksum, "offers no release")
		friend.Kill()
		refuses(checksum, "does not answer")
	})
}

func TestAReleaseGoesBesideATunnelAndKeepsToTheFriendsLimit(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, friend, asker := newPair(t)
		program, checksum := w.offerRelease(friend, "99.0.0")
		for _, limit := range []struct{ set, kept float64 }{{0, 1}, {0.4, 0.2}} {
			w.run(friend, "set", "limit_mbit", fmt.Sprint(limit.set))
			began := time.Now()
			w.fetchesRelease(asker, friend, program, checksum)
			if mbit := float64(len(program)) * 8e-6 / time.Since(began).Seconds(); mbit > limit.kept || mbit < limit.kept/3 {
				t.Errorf("with a limit of %v, it came at %.2f Mbit/s", limit.set, mbit)
			}
		}
		if status, err := asker.Status(w.ctx); err != nil || !status.Friends[0].Up || status.Friends[0].Outages > 0 {
			t.Errorf("%+v: %v", status.Friends, err)
		}
	})
}

func TestAFetchThatIsKilledWouldLeaveNoFolder(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, friend, asker := newPair(t)
		_, checksum := w.offerRelease(friend, "99.0.0")
		w.run(friend, "set", "limit_mbit", "0.2") // so that the fetch takes over ten seconds
		folder, ended := filepath.Join(t.TempDir(), "new"), make(chan error)
		go func() {
			_, err := asker.Wick(w.ctx, "release", "fetch", friend.Name, folder, "--sha256", checksum)
			ended <- err
		}()
		time.Sleep(5 * time.Second)
		if _, err := os.Stat(folder); err == nil {
			t.Error("if the command were killed now, its folder would stop the next")
		}
		w.check(<-ended)
	})
}

func TestARouterPastItsMonthlyCapSendsNoRelease(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, friend, asker := newPair(t)
		program, checksum := w.offerRelease(friend, "99.0.0")
		w.run(friend, "set", "monthly_gb", "0.00001")
		w.check(friend.Await(w.ctx, func(s control.Status) bool { return s.Volume.Capped }))
		w.fails(asker, "monthly cap", "release", "fetch", friend.Name, filepath.Join(t.TempDir(), "new"), "--sha256", checksum)
		w.run(friend, "set", "monthly_gb", "0")
		w.fetchesRelease(asker, friend, program, checksum)
	})
}
