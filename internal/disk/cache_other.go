//go:build !linux

package disk

import "os"

// DropCache does nothing: only Linux offers a way.
func DropCache(*os.File) {}
