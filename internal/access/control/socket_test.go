package control

import (
	"context"
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestARouterWithoutASocketIsNotTakenForStopped(t *testing.T) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	unlock, err := dir.LockRouter()
	if err != nil {
		t.Fatal(err)
	}
	client := NewClient(dir.Path(""))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := client.Reload(ctx); err == nil || errors.Is(err, ErrNotRunning) {
		t.Errorf("while the lock is held: %v", err)
	}
	unlock()
	if err := client.Reload(t.Context()); !errors.Is(err, ErrNotRunning) {
		t.Errorf("once it is free: %v", err)
	}
}
