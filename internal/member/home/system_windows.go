package home

import "os"

// checkOwner does nothing: on Windows, new files take the rights of their directory.
func checkOwner(string) error { return nil }

// nameless is false: on Windows, an open file keeps its name.
func nameless(os.FileInfo) bool { return false }
