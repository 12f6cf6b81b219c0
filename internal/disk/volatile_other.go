//go:build !linux

package disk

// Volatile is false: other systems keep no ordinary folder in memory.
func Volatile(string) bool { return false }

// Same is false: it is not known here.
func Same(_, _ string) bool { return false }
