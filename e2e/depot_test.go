package e2e

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/web/along"
)

// The owner's line takes 8 s for a crowd's pages.
func TestACrowdReadsFromADepotOnceItsOwnerHasTakenTheAdvice(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		const readers, size = 40, 50 << 10
		w, owner, _ := newRing(t, 10)
		e := w.publishEssays(owner)
		w.reads(w.mesh[5], e.main, "lamps.txt", "On lamps")
		w.run(owner, "set", "limit_mbit", "2")

		edit := func(seed byte) string {
			picture := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{seed}).Read(picture)
			e.put("lamp.jpg", string(picture))
			return string(picture)
		}
		// crowd reports whether all had their answers sooner than the line could have carried them.
		crowd := func(address string, header http.Header, want string) (quick bool) {
			var all sync.WaitGroup
			began := time.Now()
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
			return time.Since(began) < 4*time.Second
		}
		kept := func() (bytes int) {
			time.Sleep(15 * time.Second)
			for _, r := range w.mesh {
				inMemory(r).Daemon.With(func(_ time.Duration, n *node.Node) { bytes += n.Door().Depot.Bytes() })
			}
			return bytes
		}

		lamp, picture := e.main+"/lamp.jpg", edit(1)
		if crowd(lamp, http.Header{}, picture) || kept() > 0 {
			t.Error("a site has a depot by default")
		}
		status, err := owner.Output(w.ctx, "status")
		w.check(err)
		if said := strings.Join(strings.Fields(status), " "); !strings.Contains(said, "wick claim essays --depot") || !strings.Contains(said, "which pages are read") {
			t.Errorf("the status is %q", said)
		}
		w.run(owner, "claim", "essays", "--depot")
		first := kept()
		if first < size || !crowd(lamp, http.Header{}, picture) {
			t.Errorf("the crowd waits, with %d bytes in the depot", first)
		}
		page := `<!doctype html><img src="lamp.jpg">`
		e.put("lamp.html", page)
		crowd(e.main+"/lamp.html", http.Header{along.AskField: {"1"}}, page) // which a parcel would not be
		first = kept()
		if crowd(lamp, http.Header{"Cookie": {"name=ada"}}, picture) {
			t.Error("the answers to a cookie come from the depot")
		}
		crowd(lamp, http.Header{"Range": {"bytes=1000-"}}, picture[1000:])
		picture = edit(2)
		crowd(lamp, http.Header{}, picture)
		if edited := kept(); edited != first || !crowd(lamp, http.Header{}, picture) {
			t.Errorf("the depot has %d bytes after an edit, and had %d, or the crowd waits", edited, first)
		}
		w.run(owner, "claim", "essays", "--depot=false")
		if left := kept(); left > 0 {
			t.Errorf("the guard still has %d bytes", left)
		}
	})
}
