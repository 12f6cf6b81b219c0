// Package long marks the lab's tests that take more than a few seconds.
package long

import "testing"

// Test skips the test under -short.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("takes long")
	}
}
