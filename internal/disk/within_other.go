//go:build !linux

package disk

import (
	"errors"
	"os"
)

// WriteIn is a short cut that only Linux has.
func WriteIn(*os.File, string, []byte) error { return errors.ErrUnsupported }

// RenameIfFree is a short cut that only Linux has.
func RenameIfFree(*os.File, string, *os.File, string) error { return errors.ErrUnsupported }
