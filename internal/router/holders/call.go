package holders

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// call has followers that look for us only rarely by now do so at once.
func (s *Site) call(ctx context.Context) {
	var back bytes.Buffer
	_ = send(&back, question{Back: true}) // a buffer cannot fail
	began := time.Now()
	for range leastLooks {
		pause(ctx, lookEvery/2, nil) // heralds must have us first, and followers may come by themselves
		b := s.router.State().BlockAt(s.block)
		if b == nil || ctx.Err() != nil {
			return
		}
		missing := slices.IndexFunc(b.Holders, func(h home.Holder) bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return h.Joined() && s.reports[h.Pass].at.Before(began)
		})
		if missing < 0 {
			return
		}
		link := claim.Link{Block: s.block, Secret: b.Links.Main.Secret, Pass: claim.Pass(b.Holders[missing].Pass)}
		var all sync.WaitGroup
		for pick := range s.picks() {
			all.Go(func() {
				if conn, err := s.router.Visit(ctx, link, pick, back.Bytes()); err == nil {
					defer conn.Close()
					defer context.AfterFunc(ctx, func() { conn.Close() })()
					_, _ = io.CopyN(io.Discard, &peer{Conn: conn}, 1) // until it hangs up
				}
			})
		}
		all.Wait()
	}
}
