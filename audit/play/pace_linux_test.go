package play

import (
	"io"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/audit/plan"
)

func TestOnlyBytesNearTheEndPutOffADownloadsEnd(t *testing.T) {
	for _, c := range []struct {
		what, bytes string
		age         time.Duration
		putOff      bool
	}{
		{"bytes come as the client is about to leave", "more", drainLimit, true},
		{"none come", "", drainLimit, false},
		{"they have trickled for an hour", "more", time.Hour, false},
		{"they come long before", "more", -time.Hour, false},
	} {
		m := &machine{plan: &plan.Plan{}}
		m.zero = m.clock.now() - c.age
		patience := time.AfterFunc(time.Hour, func() {})
		patience.Stop()
		if _, err := io.ReadAll(m.awaited(strings.NewReader(c.bytes), m.zero, patience)); err != nil || patience.Stop() != c.putOff {
			t.Errorf("%s: the end is put off: %v, with the error %v", c.what, !c.putOff, err)
		}
	}
}
