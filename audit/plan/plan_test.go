package plan

import (
	"reflect"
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
		down := map[int]bool{}
		for _, s := range p.Steps {
			needsDown := s.Do == Start || CopyDisk <= s.Do && s.Do <= WrongClock
			if s.Do != Cut && s.Do != Mend && s.Do != Claim && down[s.Router] != needsDown {
				t.Errorf("seed %d: %+v finds the router in the wrong state", seed, s)
			}
			down[s.Router] = s.Do == Kill || s.Do == Stop || down[s.Router] && s.Do != Start
		}
	}
}
