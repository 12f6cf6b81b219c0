package session

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestADownloadOutlastsALongSilenceThoughTheOtherAnswerDiffers(t *testing.T) {
	first := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", first, webAnswer("10:00:00", 2), 200<<10)
	c.run(44*second, 2)
	c.back()
	var breach error
	if c.run(15*second, 2); len(c.client.in) != len(first) {
		breach = fmt.Errorf("its own holder was back after 44 s, but the reader has %w", c.client.err)
	}
	knownbug.Expect(t, "other-holder-resets-an-answer", breach)
}

func TestARecordedHelloIsNotServedAfterAnOldDiskAndAClockThatWasSetBack(t *testing.T) {
	r := newRig()
	r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(4)
	r.clock -= 60
	r.server = r.manager(0)
	r.clock += 60
	r.serve(r.hellos[0])
	var breach error
	if r.step(4); len(r.accepted) != 1 {
		breach = fmt.Errorf("the request arrived %d times", len(r.accepted))
	}
	knownbug.Expect(t, "old-disk-and-clock-repeat-a-get", breach)
}

func TestManySlowlyAcknowledgedPagesHoldUpNobody(t *testing.T) {
	t.Parallel()
	var breach error
	for _, v := range pagesAmongSlowReaders(60, slowestRate/2) {
		if v.bytes == 0 || v.took > 2*time.Second {
			breach = fmt.Errorf("a page had %d bytes after %v", v.bytes, v.took)
		}
	}
	knownbug.Expect(t, "slow-readers-hold-up-others", breach)
}
