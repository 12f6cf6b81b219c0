package disk

import (
	"os"
	"path/filepath"
	"syscall"
)

// Hidden reports whether the system's file manager hides a file for a mark that it has, and not for its name.
func Hidden(folder, name string) bool {
	info, err := os.Lstat(filepath.Join(folder, name))
	return err == nil && info.Sys().(*syscall.Win32FileAttributeData).FileAttributes&syscall.FILE_ATTRIBUTE_HIDDEN != 0
}
