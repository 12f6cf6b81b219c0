package memnet

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/seeded"
)

// InVirtualTime runs a test beside others, in a bubble of testing/synctest that may have a seed. Its clock starts so as to agree with that of files.
func InVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	start := seeded.Start()
	seeded.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		test(t)
	})
}
