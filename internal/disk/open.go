package disk

import "os"

// OpenIn is root.OpenFile for files of any size. A file that it creates is as open as the user's others.
func OpenIn(root *os.Root, name string, flag int) (*os.File, error) {
	return root.OpenFile(name, flag|anySize, 0o666)
}
