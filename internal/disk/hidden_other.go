//go:build !windows && !darwin

package disk

// Hidden is false, since this system hides a file only for its name.
func Hidden(_, _ string) bool { return false }
