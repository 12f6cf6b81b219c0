package session

import (
	"errors"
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

// Whoever has recorded a hello, and later seizes the holder, can try each of its links in turn.
func TestASeizedHolderCannotTellWhichLinkARecordedHelloUsed(t *testing.T) {
	r := newRig()
	used := claim.Link{Pass: claim.Pass{7}}
	r.reader.Dial(used, Service{}, nil)
	r.step(4)
	seized := r.holder
	seized.Admits = func(link claim.Link) bool { return link == used }
	var breach error
	if seized.WouldAdmit(r.hellos[0]) {
		breach = errors.New("the serving key shows the link")
	}
	knownbug.Expect(t, "seizure-reads-link-and-path", breach)
}

func TestAClosedPortBehindFollowersIsKnownWithinThreeRoundTrips(t *testing.T) {
	r := newRig()
	s := dialClosedPort(r, 7, 1)
	var breach error
	if r.step(10); s.Err() == nil {
		breach = errors.New("the reader is still asking")
	}
	knownbug.Expect(t, "followers-delay-a-closed-port", breach)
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
