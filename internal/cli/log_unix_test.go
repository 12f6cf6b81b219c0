//go:build unix

package cli

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestARouterRunsAndStopsWhateverBecomesOfItsLog(t *testing.T) {
	long.Test(t)
	for name, spoil := range map[string]func(out, in *os.File) error{
		"closed": func(out, _ *os.File) error { return out.Close() },
		"blocked": func(_, in *os.File) error {
			err := in.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = in.Write(make([]byte, 4<<20)) // more than it holds
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := config.Default()
			settings.Listen, settings.Proxy = "127.0.0.1:0", "127.0.0.1:0"
			dir, dirErr := home.Create(t.TempDir(), settings)
			out, in, err := os.Pipe()
			if err = errors.Join(dirErr, err, spoil(out, in)); err != nil {
				t.Fatal(err)
			}
			defer out.Close()
			defer in.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			router := exec.CommandContext(ctx, "wick", "run", "--dir", dir.Path(""))
			router.Stderr = in
			if err := router.Start(); err != nil {
				t.Fatal(err)
			}
			go func() {
				for ; ctx.Err() == nil; time.Sleep(startInterval) {
					if _, err := control.NewClient(dir.Path("")).Status(ctx); err == nil {
						_ = router.Process.Signal(syscall.SIGTERM)
						return
					}
				}
			}()
			if err := router.Wait(); err != nil {
				t.Errorf("the router ended with: %v", err)
			}
		})
	}
}
