//go:build !linux

package disk

// SetMemo does nothing: other systems keep no ordinary folder in memory.
func SetMemo(_, _ string) {}

// Memo is empty.
func Memo(string) string { return "" }
