package session

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// readSteadily reads long downloads at so many bytes a second each, in pieces as large as a socket takes at once.
// It returns how many broke, and the most that the reader has buffered.
func readSteadily(downloads, rate, seconds int) (broken, buffered int) {
	w, piece := newSite(), make([]byte, 128_000)
	gap := len(piece) * second / rate
	streams := make([]*Stream, downloads)
	for n := range streams {
		streams[n] = w.dial()
		_, _ = streams[n].Write([]byte{255, 255})
	}
	for step := range seconds * second {
		for n, s := range streams {
			if (step+n)%gap == 0 {
				_, _ = s.Read(piece)
			}
		}
		w.step(1)
		buffered = max(buffered, w.reader.buffered)
	}
	for _, s := range streams {
		if s.Err() != nil {
			broken++
		}
	}
	return broken, buffered
}

func TestAsManyDownloadsAsAHolderHasRoomForGoOnIfTheyAreReadSteadily(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	if broken, _ := readSteadily(450, 10_000, 90); broken > 0 {
		t.Errorf("%d downloads were reset", broken)
	}
}

// A router's budget leaves 64 MiB beyond what it takes when idle, and the collector needs room beside what is in use.
func TestSlowDownloadsLeaveTheirReadersRouterRoomInItsBudget(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	broken, buffered := readSteadily(200, 8_000, 60)
	if broken > 0 {
		t.Fatalf("%d downloads were reset", broken)
	}
	var breach error
	if buffered > 64<<20 {
		breach = fmt.Errorf("its buffers alone have %d MiB", buffered>>20)
	}
	knownbug.Expect(t, "slow-downloads-fill-the-readers-router", breach)
}
