package daemon

import (
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

func TestVisitorsWaitForAProgramThatHasPaused(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0)
		listener, err := owner.Listen(t.Context(), "tcp", "library", 7)
		check(t, err)
		visitors := make([]control.Stream, backlog+20)
		for i := range visitors {
			visitors[i], err = reader.Dial(t.Context(), "tcp", host, 7)
			check(t, err)
			defer visitors[i].Abort()
		}
		go func() {
			for far, err := listener.Accept(); err == nil; far, err = listener.Accept() {
				_, _ = io.WriteString(far, "page")
				far.Close()
			}
		}()
		for i, near := range visitors {
			check(t, near.SetDeadline(time.Now().Add(time.Minute)))
			if page, err := io.ReadAll(near); string(page) != "page" {
				t.Fatalf("visitor %d got %q, %v", i, page, err)
			}
		}
	})
}
