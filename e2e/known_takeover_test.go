package e2e

import (
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestADownloadFromAFolderBreaksSoonIfItsOnlyHolderStops(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		l := newLibrary(t, 1, 4<<20)
		v, rest := l.downloadFrom(l.holders[0])
		if took := v.breaks(l.body, rest, func() { losses["stops"](l.world, l.holders[0]) }); took > repairPromise {
			t.Errorf("it took %v", took)
		}
	})
}

func TestASlowAnswerWithoutALengthIsTakenOver(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		body := film(1, 160<<10)
		c := newCinema(t, 2, func(s showing) {
			defer s.Close()
			_, _ = io.WriteString(s, "HTTP/1.1 200 OK\r\n\r\n")
			for piece := range slices.Chunk(body, 2<<10) {
				if _, err := s.Write(piece); err != nil {
					return
				}
				time.Sleep(time.Second)
			}
		})
		v := c.view(c.reader, c.host)
		v.ask("/film")
		rest := v.begin(120 << 10)
		c.asked()[0].Kill()
		var got []byte
		if got, breach = rest(); breach == nil && !slices.Equal(got, body) {
			t.Errorf("%d of %d bytes pass for the whole", len(got), len(body))
		}
	})
	knownbug.Expect(t, "feeds-are-not-taken-over", breach)
}
