//go:build !linux

package browser

// hideAddressChanges has nothing to do, since only Linux lets a parent do that.
func hideAddressChanges(int) (done bool) { return true }
