package session

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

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
