//go:build !linux

package suspend

import "context"

// Watch is this machine's Watcher. It hears no warning from this system.
func Watch(_ context.Context, tell func(State)) { tell(Unwarned) }
