//go:build unix

package e2e

import (
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestConnectionsSurviveASleep(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, sleeper := range map[string]int{"owner": 0, "reader": 3} {
		t.Run(name, func(t *testing.T) {
			w, owner, reader := newRing(t, 6)
			d := w.beginDownload(reader, w.publish(owner))
			w.check(w.mesh[sleeper].Signal(syscall.SIGSTOP))
			time.Sleep(5 * time.Second) // long enough for all its friends to give it up
			d.recovers(reader, func() { w.check(w.mesh[sleeper].Signal(syscall.SIGCONT)) })
		})
	}
}
