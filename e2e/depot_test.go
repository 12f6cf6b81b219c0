package e2e

import (
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/web/along"
)

// The owner's line takes 18 s for a crowd's pages. It has one friend and no door, so all that it sends is its own.
func TestACrowdReadsFromADepotOnceItsOwnerHasTakenTheAdvice(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		const readers, size = 64, 50 << 10
		host := hostFor(t)
		host.(*memhost.Host).Configure = func(dir string, config *node.Config) {
			if filepath.Base(dir) == "r10" {
				config.Hiding.DoorShare, config.Hiding.MinDoors = 1e-9, -1
			}
		}
		w := newWorldOn(t, host, 11, append(localmesh.Ring(10, 1, 2), [2]int{0, 10}))
		owner := w.mesh[10]
		e := w.publishEssays(owner)
		w.reads(w.mesh[5], e.main, "lamps.txt", "On lamps")
		w.run(owner, "set", "limit_mbit", "2")

		edit := func(seed byte) string {
			picture := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{seed}).Read(picture)
			e.put("lamp.jpg", string(picture))
			return string(picture)
		}
		depots := func() (bytes, given int) {
			for _, r := range w.mesh {
				inMemory(r).Daemon.With(func(_ time.Duration, n *node.Node) {
					bytes, given = bytes+n.Door().Depot.Bytes(), given+n.Door().Depot.Given
				})
			}
			return bytes, given
		}
		// crowd returns how many of its answers have come from a depot. The owner must have sent the others in full, and little for those.
		crowd := func(address string, header http.Header, want string) int {
			var all sync.WaitGroup
			_, before := depots()
			sentBefore := w.status(owner).Counters.SentBytes
			for i := range readers {
				request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+address, nil)
				w.check(err)
				request.Header = header
				all.Go(func() {
					answer, err := w.mesh[1+i%9].Browser("socks5h").Do(request)
					if err != nil {
						t.Error(err)
						return
					}
					defer answer.Body.Close()
					if got, err := io.ReadAll(answer.Body); err != nil || string(got) != want {
						t.Errorf("with %v, a reader got %s, %d other bytes and %v", header, answer.Status, len(got), err)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			all.Wait()
			_, after := depots()
			given, sent := after-before, int(w.status(owner).Counters.SentBytes-sentBefore)
			if inFull := (readers - given) * len(want); sent < inFull || sent > 2*inFull+readers*size/8 {
				t.Errorf("with %v, the owner has sent %d bytes, and depots have given %d answers", header, sent, given)
			}
			return given
		}
		kept := func() int {
			time.Sleep(15 * time.Second)
			bytes, _ := depots()
			return bytes
		}

		lamp, picture := e.main+"/lamp.jpg", edit(1)
		if crowd(lamp, http.Header{}, picture) > 0 || kept() > 0 {
			t.Error("a site has a depot by default")
		}
		status, err := owner.Output(w.ctx, "status")
		w.check(err)
		if said := strings.Join(strings.Fields(status), " "); !strings.Contains(said, "wick claim essays --depot") || !strings.Contains(said, "which pages are read") {
			t.Errorf("the status is %q", said)
		}
		w.run(owner, "claim", "essays", "--depot")
		first := kept()
		if given := crowd(lamp, http.Header{}, picture); first < size || given < readers {
			t.Errorf("%d answers have come from a depot of %d bytes", given, first)
		}
		page := `<!doctype html><img src="lamp.jpg">`
		e.put("lamp.html", page)
		crowd(e.main+"/lamp.html", http.Header{along.AskField: {"1"}}, page) // which a parcel would not be
		first = kept()
		if crowd(lamp, http.Header{"Cookie": {"name=ada"}}, picture) > 0 {
			t.Error("the answers to a cookie come from the depot")
		}
		crowd(lamp, http.Header{"Range": {"bytes=1000-"}}, picture[1000:])
		crowd(lamp, http.Header{"Range": {"bytes=1000-1999"}}, picture[1000:2000])
		picture = edit(2)
		crowd(lamp, http.Header{}, picture)
		if edited := kept(); edited != first || crowd(lamp, http.Header{}, picture) < readers {
			t.Errorf("the depot has %d bytes after an edit, and had %d, or it is not used", edited, first)
		}
		w.run(owner, "claim", "essays", "--depot=false")
		if left := kept(); left > 0 {
			t.Errorf("strangers still have %d bytes", left)
		}
	})
}
