package control

import "time"

// Now returns the machine's time, as the router's witnesses have corrected it.
func (s Status) Now() time.Time { return time.Now().Add(time.Duration(s.ClockBehind) * time.Second) }
