//go:build !linux

package engine

// AwaitTurns does nothing, since only Linux offers the choice.
func AwaitTurns(bool) {}
