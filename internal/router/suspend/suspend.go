// Package suspend tells a router whether its machine could go to sleep, and when it is about to.
// A sleeping machine forgets nothing, so a router must not take keys into its sleep.
package suspend

import "context"

// A State is what is known of the machine.
type State int

// The states.
const (
	// Unwarned says that the machine could sleep at any moment, without a word.
	Unwarned State = iota
	// Awake says that it cannot sleep, or will give a warning first.
	Awake
	// Imminent is that warning. The machine waits for a few seconds, or until it has been taken.
	Imminent
)

// A Watcher tells the state at once, and then each change, until ctx ends or there can be none.
type Watcher func(ctx context.Context, tell func(State))

// Never is the Watcher of a machine that cannot sleep.
func Never(_ context.Context, tell func(State)) { tell(Awake) }
