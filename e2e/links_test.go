package e2e

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// shutOut expects that none of the hosts reaches the site. A holder ignores them, so it can only wait a while.
func (w *world) shutOut(reader *localmesh.Router, s *site, hosts ...string) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
	defer cancel()
	visits := s.visits.Load()
	var all sync.WaitGroup
	for _, host := range hosts {
		for _, scheme := range []string{"socks5h", "http"} {
			all.Go(func() {
				if _, err := reader.Forgetful().Get(ctx, scheme, "http://"+host+"/"); err == nil {
					w.Errorf("%s answered through %s", host, scheme)
				}
			})
		}
	}
	if all.Wait(); s.visits.Load() != visits {
		w.Error("the site was visited")
	}
}

func (w *world) echoes(conn net.Conn) bool {
	_, _ = conn.Write([]byte{1}) // the read fails too
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err == nil
}

func TestRevokingALinkShutsOutThatReaderAlone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 6)
		s := w.publish(owner)
		w.run(owner, "serve", "library", "7", w.serveTCP(func(conn tcpConn) { _, _ = io.Copy(conn, conn) }))
		main, ada, ben := s.host, w.run(owner, "link", "add", "library", "ada"), w.run(owner, "link", "add", "library", "ben")
		link, err := claim.ParseLink(main)
		w.check(err)
		bare := link.Block.Host()
		fetchBy := func(hosts ...string) {
			t.Helper()
			for _, s.host = range hosts {
				w.fetch(reader, s)
			}
		}

		w.run(reader, "nickname", "add", "café", ben)
		fetchBy(main, ada, "www.café.wick")
		adas, bens := w.dial(w.forward(reader, ada, "7")), w.dial(w.forward(reader, ben, "7"))
		if !w.echoes(adas) || !w.echoes(bens) {
			t.Fatal("a reader's link does not work in a forward")
		}
		w.run(owner, "link", "remove", "library", "ada")
		if w.echoes(adas) || !w.echoes(bens) {
			t.Error("revoking must end that reader's connection, and no other")
		}
		w.shutOut(reader, s, ada, bare)

		w.run(owner, "claim", "library", "--public")
		fetchBy(bare, main, ben)
		w.run(owner, "claim", "library", "--unlisted")
		w.check(owner.AwaitReachable(w.ctx, main))
		fetchBy(main, ben)
		w.shutOut(reader, s, ada, bare)

		for _, r := range w.mesh {
			for _, host := range []string{main, ada, ben, link.ShortHost()} { // the short forms of all three share these letters
				if strings.Contains(r.Log(), host[24:40]) {
					t.Errorf("%s has logged a link", r.Name)
				}
			}
		}
	})
}
