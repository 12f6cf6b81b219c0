package store

import "os"

// checkOwner does nothing: on Windows, new files take the rights of their directory.
func checkOwner(string) error { return nil }

// shared is false: on Windows, a file's description does not count its names.
func shared(os.FileInfo) bool { return false }

// nameless is false: on Windows, an open file keeps its name.
func nameless(os.FileInfo) bool { return false }
