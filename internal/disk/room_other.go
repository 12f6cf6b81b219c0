//go:build !linux && !darwin && !freebsd && !windows

package disk

import "errors"

// Room cannot tell on this system.
func Room(string) (free, total int64, err error) { return 0, 0, errors.ErrUnsupported }

// TakesFewFiles is false, since this system does not count them.
func TakesFewFiles(string) bool { return false }
