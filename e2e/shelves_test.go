package e2e

import (
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
)

func TestACrowdReadsAFolderFromShelves(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		const readers, size = 36, 50 << 10
		w, owner, _ := newRing(t, 10)
		e := w.publishEssays(owner)
		w.reads(w.mesh[5], e.main, "lamps.txt", "On lamps")
		w.run(owner, "set", "limit_mbit", "2")
		w.run(owner, "set", "shelves", "both")

		edit := func(seed byte) string {
			picture := make([]byte, size+int(seed))
			_, _ = rand.NewChaCha8([32]byte{seed}).Read(picture)
			e.put("lamp.jpg", string(picture))
			return string(picture)
		}
		// crowd returns how many bytes all shelves hold afterwards.
		crowd := func(header http.Header, want string) (shelved int) {
			var all sync.WaitGroup
			for i := range readers {
				request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+e.main+"/lamp.jpg", nil)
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
				time.Sleep(40 * time.Millisecond)
			}
			all.Wait()
			for _, r := range w.mesh {
				inMemory(r).Daemon.With(func(_ time.Duration, n *node.Node) { shelved += n.Door().Shelf.Bytes() })
			}
			return shelved
		}

		picture := edit(1)
		if shelved := crowd(http.Header{"Cookie": {"name=ada"}}, picture); shelved > 0 {
			t.Errorf("%d bytes of the answers to a cookie are on shelves", shelved)
		}
		first := crowd(http.Header{}, picture)
		picture = edit(2)
		edited := crowd(http.Header{}, picture)
		part := crowd(http.Header{"Range": {"bytes=1000-"}}, picture[1000:])
		if first == 0 || edited == first || part == edited {
			t.Errorf("shelves held %d bytes, %d after an edit, and %d after a range", first, edited, part)
		}
	})
}
