// Package long sorts tests by what they cost, so that "go test -short ./..." takes minutes on a small machine.
//
// An unmarked test runs everywhere. A long one takes over a third of a second or so. A heavy one is also left out
// of the checks that run the tests again under the race detector or with 32 bits, and of ".ci/run quick".
package long

import (
	"os"
	"testing"
)

// skipHeavy names the environment variable that leaves out the heavy tests alone.
const skipHeavy = "WICK_SKIP_HEAVY"

// Test marks a long test. It skips the test under -short.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("takes long")
	}
}

// Heavy marks a heavy test. It skips the test if heavy work is to be left out.
func Heavy(t testing.TB) {
	t.Helper()
	if SkipHeavy() {
		t.Skip("takes long")
	}
}

// SkipHeavy reports whether heavy work is to be left out, for a test of which only a part is heavy.
func SkipHeavy() bool { return testing.Short() || os.Getenv(skipHeavy) != "" }
