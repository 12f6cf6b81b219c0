package e2e

import (
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

// Real processes die in the middle of a write, and have files as well as sockets. The time of a repair is judged in virtual time.
func TestLoadWhileRealRoutersAreKilled(t *testing.T) {
	long.Test(t)
	loadWhileRoutersFail(t, patience, (*world).descriptors)
}
