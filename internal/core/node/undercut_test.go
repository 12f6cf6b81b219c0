package node_test

import (
	"testing"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestARouterThatUndercutsHasShorterRoutes(t *testing.T) {
	long.Test(t)
	lengths := func(undercut bool) (sum int) {
		m := nodemesh.New(t, 6, 1)
		m.Routers[0].Adjust = func(c *node.Config) { c.Hiding.Undercut = undercut }
		m.Start()
		for _, d := range m.Routers[0].Node.Census().Reachable() {
			sum += d.Distance
		}
		return sum
	}
	if honest, hostile := lengths(false), lengths(true); hostile >= honest {
		t.Errorf("its routes add up to %d, and an honest router's to %d", hostile, honest)
	}
}
