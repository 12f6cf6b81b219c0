package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

var loadKills = flag.Int("load-kills", 3, "how many routers are killed and restarted under load")

// Readers fetch, upload and hang up rudely while other routers are killed one
// at a time. Nothing may fail, change, arrive twice or be left open.
func TestLoadWhileRoutersFail(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		loadWhileRoutersFail(t, repairPromise, func(_ *world, r *localmesh.Router) int { return inMemory(r).Sockets() })
	})
}

// loadWhileRoutersFail gives each connection a time limit. open counts what a router has open.
func loadWhileRoutersFail(t testing.TB, limit time.Duration, open func(*world, *localmesh.Router) int) {
	const clients = 24
	w, owner, reader := newRing(t, 10)
	s := w.publish(owner)
	var uploaded sync.Map
	w.run(owner, "serve", "library", "81", w.serveTCP(func(conn tcpConn) {
		if upload, err := io.ReadAll(conn); err == nil {
			if _, again := uploaded.Swap(string(upload[:min(len(upload), 16)]), true); again {
				t.Error("an upload arrived twice")
			}
			_, _ = conn.Write(upload)
		}
	}))
	uploads := w.forward(reader, s.host, "81")
	before := []int{open(w, owner), open(w, reader)}

	fetch := func(ctx context.Context, scheme string) error {
		got, err := reader.Get(ctx, scheme, "http://"+s.host+"/")
		if err == nil && !bytes.Equal(got, s.document) {
			return fmt.Errorf("%d bytes that are not the document", len(got))
		}
		return err
	}
	upload := func(ctx context.Context, text []byte) error {
		conn, err := reader.DialLocal(ctx, "tcp", uploads)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		_, _ = conn.Write(text) // a failure shows below
		_ = conn.(tcpConn).CloseWrite()
		if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, text) {
			return fmt.Errorf("%d of %d bytes came back: %w", len(got), len(text), err)
		}
		return nil
	}

	var working sync.WaitGroup
	var done atomic.Int64
	load, enough := context.WithCancel(w.ctx)
	for client := range clients {
		source := rand.NewChaCha8([32]byte{byte(client)})
		working.Go(func() {
			for random := rand.New(source); load.Err() == nil; done.Add(1) {
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				ctx, cancel := context.WithTimeout(w.ctx, limit)
				var err error
				switch kind := random.IntN(4); kind {
				case 0, 1:
					err = fetch(ctx, []string{"socks5h", "http"}[kind])
				case 2:
					text := make([]byte, 16+random.IntN(200_000))
					_, _ = source.Read(text)
					err = upload(ctx, text)
				case 3:
					time.AfterFunc(time.Duration(random.IntN(200))*time.Millisecond, cancel)
					_ = fetch(ctx, "socks5h")
				}
				if cancel(); err != nil {
					t.Errorf("client %d: %v", client, err)
				}
			}
		})
	}
	defer working.Wait()
	defer enough()
	for i := range *loadKills {
		victim := w.mesh[[]int{1, 7, 3, 9, 4, 6, 2, 8}[i%8]]
		time.Sleep(time.Second)
		victim.Kill()
		time.Sleep(2 * time.Second)
		w.check(victim.Start(w.ctx))
		w.check(w.mesh.AwaitFriends(w.ctx))
	}
	enough()
	working.Wait()
	t.Logf("%d connections", done.Load())

	for i, r := range []*localmesh.Router{owner, reader} {
		for open(w, r) > before[i] {
			w.check(w.ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
}
