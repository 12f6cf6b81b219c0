//go:build !linux

package daemon

// AwaitTurns does nothing, since only Linux offers the choice.
func AwaitTurns(bool) {}
