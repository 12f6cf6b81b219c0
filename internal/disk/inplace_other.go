//go:build !linux

package disk

import "os"

// CopiesOnWriting is false, since only Btrfs lets a program choose.
func CopiesOnWriting(string) bool { return false }

// WriteInPlace does nothing.
func WriteInPlace(*os.File) {}
