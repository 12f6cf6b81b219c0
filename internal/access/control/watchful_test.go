package control

import (
	"context"
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/memnet"
)

// farSite is a router whose pings take an hour.
type farSite struct{ Router }

func (farSite) Ping(ctx context.Context, _ string) (time.Duration, error) {
	select {
	case <-time.After(time.Hour):
	case <-ctx.Done():
	}
	return time.Hour, ctx.Err()
}

func TestAPausedRouterIsToldFromASlowMesh(t *testing.T) {
	memnet.InVirtualTime(t, func(t *testing.T) {
		dir, process := t.TempDir(), memnet.New(0).Process()
		defer process.Kill()
		socket, err := ListenSocket(process, dir)
		if err != nil {
			t.Fatal(err)
		}
		ping := func(patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			_, err := NewClient(dir).On(process).Watchful().Ping(ctx, "library")
			return err
		}
		if err := ping(5 * time.Second); !errors.Is(err, context.DeadlineExceeded) || err.Error() != ErrSilent.Error() {
			t.Error("a short wait for a paused router ends with:", err)
		}
		if began, err := time.Now(), ping(time.Hour); !errors.Is(err, ErrSilent) || time.Since(began) > AnswerWait+probeEvery {
			t.Errorf("a long one ends after %v with: %v", time.Since(began), err)
		}
		go Serve(t.Context(), socket, farSite{})
		if err := ping(time.Minute); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrSilent) {
			t.Error("a short wait for the mesh ends with:", err)
		}
		if err := ping(2 * time.Hour); err != nil {
			t.Error("a long one ends with:", err)
		}
	})
}
