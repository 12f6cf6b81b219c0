//go:build !linux

package disk

import "time"

// SetMemo does nothing: other systems keep no ordinary folder in memory.
func SetMemo(_, _ string) {}

// Memo is empty.
func Memo(string) string { return "" }

// Booted is zero, since it serves only beside a memo.
func Booted() time.Time { return time.Time{} }
