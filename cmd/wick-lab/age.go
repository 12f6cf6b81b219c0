package main

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/lab/sim"
)

const ageUsage = "fresh, with no tolls yet (the default); settled, after hours in which routers have set them; or joined, with guards and entries drawn since"

// age is the flag --age.
type age sim.Age

func (a *age) String() string { return string(*a) }
func (*age) Type() string     { return "string" }

func (a *age) Set(text string) error {
	if !slices.Contains([]sim.Age{sim.Fresh, sim.Settled, sim.Joined}, sim.Age(text)) {
		return fmt.Errorf("choose %s, %s or %s", sim.Fresh, sim.Settled, sim.Joined)
	}
	*a = age(text)
	return nil
}
