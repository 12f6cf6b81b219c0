//go:build !linux

package disk

import (
	"errors"
	"os"
)

// Local is only known on Linux.
func Local(*os.File) bool { return false }

// SyncAll is only for Local files.
func SyncAll(*os.File) error { return errors.ErrUnsupported }
