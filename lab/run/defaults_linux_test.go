package run

import (
	"fmt"
	"reflect"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/lab/shape"
)

// The lab writes its blocks of time 0 itself, so they are compared with one that wick claim makes.
func TestRealRoutersHaveMembersDefaults(t *testing.T) {
	long.Test(t)
	w := ring(1000)
	w.UnknownUplinks = true
	m := newMachine(optionsFor(t, w, "wick"))
	m.plan()
	var err error
	if m.shaper, err = shape.Start(shape.Config{Workload: w, Placement: m.placed}); err != nil {
		t.Fatal(err)
	}
	defer m.shaper.Close()
	m.port = 7465 // on which nothing will listen
	r := m.routers[1]
	if err := r.provision(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	dir, err := home.Open(r.dir)
	if err != nil {
		t.Fatal(err)
	}
	want := config.Default()
	want.Network, want.Listen, want.Proxy = networkName, r.address().String(), r.address().String()
	if got, err := dir.Config(); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the settings are %+v (%v), want %+v", got, err, want)
	}

	unsaved := r.wick(t.Context(), "claim", "own") // no router runs
	labs, members := r.heldBlock(1), r.state().Block("own")
	if members == nil {
		t.Fatal(unsaved)
	}
	choices := func(b home.Block) home.Block {
		var none home.Block
		b.Name, b.Address, b.Claim, b.Key, b.Services, b.Links = "", none.Address, none.Claim, none.Key, nil, none.Links
		return b
	}
	unlisted := func(b *home.Block) bool { return !reflect.ValueOf(b.Secret()).IsZero() }
	if got, want := choices(*labs), choices(*members); !reflect.DeepEqual(got, want) || unlisted(labs) != unlisted(members) {
		t.Errorf("the lab's block is %+v, and a member's %+v, or only one is unlisted", got, want)
	}
}
