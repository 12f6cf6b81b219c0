//go:build !linux

package disk

import "os"

// WatchMapped does nothing: only Linux offers a way.
func WatchMapped(*os.File, int64, int64) {}
