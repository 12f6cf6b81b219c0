package memnet

import (
	"testing"
	"testing/synctest"
	"time"
)

// InVirtualTime runs a test beside others, in a bubble of testing/synctest. Its clock starts at the real time, so as to agree with that of files.
func InVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	now := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		test(t)
	})
}
