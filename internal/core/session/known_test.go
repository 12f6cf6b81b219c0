package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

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
