// Package suspend tells a router whether its machine could go to sleep, and when it is about to.
// A sleeping machine forgets nothing, so a router must not take keys into its sleep.
package suspend

import (
	"context"

	"lanternwick.org/wick/internal/core/slotkey"
)

// A State is what is known of the machine.
type State = slotkey.Sleep

// The states.
const (
	Unwarned = slotkey.Unwarned
	Awake    = slotkey.Awake
	// Imminent has the machine wait for a few seconds, or until the warning has been taken.
	Imminent = slotkey.Imminent
)

// A Watcher tells the state at once, and then each change, until ctx ends or there can be none.
type Watcher func(ctx context.Context, tell func(State))

// Never is the Watcher of a machine that cannot sleep.
func Never(_ context.Context, tell func(State)) { tell(Awake) }
