package plan

import (
	"reflect"
	"slices"
	"testing"
)

func TestEverySeedGivesAPlanThatCanBePlayed(t *testing.T) {
	for seed := range uint64(300) {
		routers := MinRouters + int(seed%5)*int(seed%20)
		p, err := New("full", seed, routers)
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := New("full", seed, routers); !reflect.DeepEqual(p, again) {
			t.Fatalf("seed %d gives two plans", seed)
		}
		for r := range routers {
			if n := len(p.Friends(r)); n < 3 || n > maxFriends {
				t.Errorf("seed %d: router %d has %d friends", seed, r, n)
			}
		}
		down, cuts, askedAlone := map[int]bool{}, map[[2]int]int{}, map[int]bool{}
		for _, s := range p.Steps {
			cuts[[2]int{s.Router, s.Other}] += map[Action]int{Cut: 1, Mend: -1}[s.Do]
			switch alone := !slices.ContainsFunc(p.Friends(s.Router), func(f int) bool { return cuts[[2]int{s.Router, f}] == 0 }); {
			case alone && s.Do == Visit:
				askedAlone[p.Legs[s.Other]] = true
			case alone && s.Do == Rekey:
				t.Errorf("seed %d: router %d has no friend to save its rekey", seed, s.Router)
			}
			needsDown := s.Do == Start || CopyDisk <= s.Do && s.Do <= WrongClock
			if s.Do != Cut && s.Do != Mend && s.Do != Claim && down[s.Router] != needsDown {
				t.Errorf("seed %d: %+v finds the router in the wrong state", seed, s)
			}
			down[s.Router] = s.Do == Kill || s.Do == Stop || down[s.Router] && s.Do != Start
		}
		if !askedAlone[0] || !askedAlone[2] {
			t.Errorf("seed %d: routers that are alone are asked for blocks with legs %v", seed, askedAlone)
		}
	}
}

func TestOnlyAnOutsidePlanMayLeaveNoRouterAlone(t *testing.T) {
	for name, aims := range map[string]bool{"full": true, "short": true, "outside": false} {
		if p, err := New(name, 1, 0); err != nil || slices.Contains(p.Aims, "alone") != aims {
			t.Errorf("plan %s has the wrong aims: %v", name, err)
		}
	}
}

func TestAShortFormHasTheSameStepsSooner(t *testing.T) {
	whole, _ := New("followers", 1, 0)
	short, _ := New("followers", 1, 0)
	if short.Shorten(whole.Length*2) == nil || short.Shorten(whole.Length/2) != nil || short.Length != whole.Length/2 {
		t.Fatalf("%v has become %v", whole.Length, short.Length)
	}
	for i, step := range whole.Steps {
		if step.At /= 2; short.Steps[i] != step {
			t.Errorf("%+v should be %+v", short.Steps[i], step)
		}
	}
}

// A cut would excuse two releases that cannot talk.
func TestNoLinkIsCutDuringAnUpgrade(t *testing.T) {
	for _, name := range []string{"upgrade", "upgrade-first", "upgrade-followers"} {
		p, err := New(name, 1, 0)
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(p.Steps, func(s Step) bool { return s.Do == Cut }) {
			t.Errorf("%s cuts a link", name)
		}
	}
}
