package engine

import "time"

// A router whose timers are contendedAbove late on average gets nothing from interrupting
// other processes, since waiting for their turns to end takes less. See journal/cold-routers.md.
const (
	contendedAbove = 8 * time.Millisecond
	contendedFor   = 10 * time.Second
)

// contention tells Options.Contended whether the router has to queue for its processor.
type contention struct {
	tell      func(bool) // may be nil
	contended bool
	until     time.Duration
}

// note takes the mean lateness of the router's alarms.
func (c *contention) note(now, lateness time.Duration) {
	if lateness > contendedAbove {
		c.until = now + contendedFor
	}
	if contended := now < c.until; contended != c.contended && c.tell != nil {
		c.contended = contended
		c.tell(contended)
	}
}
