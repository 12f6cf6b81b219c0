package e2e

import (
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// A download waits as long as for a cut. It breaks within the time of a repair once that is over.
func TestADownloadFromAFolderOutlastsARebootOrBreaks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const outage = 3 * time.Minute
	inVirtualTimeAs(t, "its holder returns", func(t testing.TB) {
		l := newLibrary(t, 1, 4<<20)
		v, rest := l.downloadFrom(l.holders[0])
		losses["stops"](l.world, l.holders[0])
		time.Sleep(outage - 10*time.Second)
		l.check(l.holders[0].Start(t.Context()))
		l.check(v.SetDeadline(time.Now().Add(patience)))
		v.gets(l.body, rest)
	})
	inVirtualTimeAs(t, "its holder stays away", func(t testing.TB) {
		l := newLibrary(t, 1, 4<<20)
		v, rest := l.downloadFrom(l.holders[0])
		l.check(v.SetDeadline(time.Now().Add(2 * outage)))
		if took := v.breaks(l.body, rest, func() { losses["stops"](l.world, l.holders[0]) }); took > outage+repairPromise {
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
