package sim

import (
	"reflect"
	"testing"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/lab/workload/worktest"
)

func TestSimulatedRoutersHaveMembersDefaults(t *testing.T) {
	w, defaults := worktest.Funnel(), config.Default()
	w.UnknownUplinks = true
	want, started := node.Policy{}, 0
	s := New(w, Options{Workers: 1, Configure: func(_ *Router, c *node.Config) {
		if started++; !reflect.DeepEqual(c.Hiding, want) || c.UplinkKbit != defaults.UplinkKbit() {
			t.Errorf("a router has the policy %+v, and an uplink of %d kbit/s", c.Hiding, c.UplinkKbit)
		}
	}})
	if s.RunUntil(bootSpread); started != len(w.Routers) {
		t.Errorf("%d routers started", started)
	}
	if h := s.blocks[0].first; h.Legs != home.DefaultLegs || h.WideLeg || h.StayDark || h.Depot != nil || h.Admits == nil {
		t.Errorf("a block is held as %+v", h)
	}
}
