package home

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/store"
)

var copyFolder, _ = filepath.Abs("/copy")

// pair returns a first holder with a folder and a program, and a router that has joined it and taken nothing yet.
func pair() (first Owner, b *Block, second Owner) {
	first = Owner{Network: network, State: &State{}, Ring: &Keyring{}}
	_ = first.Mint("essays", AsBefore) // fails only without keys
	b = first.State.Block("essays")
	b.Publish(Service{Port: 80, Folder: "/home/ada/essays"})
	b.Publish(Service{Port: 22, Target: "127.0.0.1:2222"})
	must(b.AddReader("ada", Mesh{}))
	_, invitation, _ := b.Invite("")
	second = Owner{Network: network, State: &State{}, Ring: &Keyring{}}
	must(second.Join(invitation, "copy", copyFolder))
	return first, b, second
}

func TestAFollowerLearnsNothingOfTheFirstHoldersMachine(t *testing.T) {
	first, b, second := pair()
	text := string(must(json.Marshal(first.Share(b))))
	for _, secret := range []string{"/home", "essays", "127.0.0.1", "reader_key", string(must(b.Holders[0].Pass.MarshalText()))} {
		if strings.Contains(text, secret) {
			t.Errorf("%q is in %s", secret, text)
		}
	}
	if regexp.MustCompile(`\b2222\b`).MatchString(text) { // keys have those digits by chance
		t.Errorf("the program's port is in %s", text)
	}
	check(t, second.Take(b.Address, first.Share(b)))
	got := second.State.Block("copy")
	if !reflect.DeepEqual(got.Services, []Service{{Port: 80, Folder: copyFolder}}) || !got.Admits(b.Links.Readers[0].Link.Link) || len(second.OwnNames()) > 0 {
		t.Errorf("the follower has %+v", got)
	}
}

func TestAFollowerTakesNothingThatWouldHarmIt(t *testing.T) {
	first, b, second := pair()
	old, ada := first.Share(b), b.Links.Readers[0].Link.Link
	check(t, first.Reclaim("essays", &claim.Claim{}, AsBefore))
	check(t, second.Take(b.Address, first.Share(b)))
	other, otherBlock, _ := pair()
	before := string(must(json.Marshal(second.State)))
	for name, spoil := range map[string]func(*Shared){
		"an older claim":  func(s *Shared) { *s = old },
		"another block":   func(s *Shared) { *s = other.Share(otherBlock) },
		"a forged claim":  func(s *Shared) { s.Claim[35]++ },
		"a file outside":  func(s *Shared) { s.Offer.File = "../block-keys.json" },
		"an absolute one": func(s *Shared) { s.Offer.File = "/etc/passwd" },
		"a hidden one":    func(s *Shared) { s.Offer.File = ".wick-mirror" },
		"an escape code":  func(s *Shared) { s.Links.Readers[0].Name = "\x1b[2J" },
		"an open pass":    func(s *Shared) { s.Holders = []Holder{{Name: "all"}} },
	} {
		shared := first.Share(b)
		spoil(&shared)
		if second.Take(b.Address, shared) == nil || string(must(json.Marshal(second.State))) != before {
			t.Errorf("it took %s", name)
		}
	}

	here := second.State.Block("copy")
	here.RemoveReader("ada")
	here.Unpublish(Service{Port: 80})
	if check(t, second.Take(b.Address, first.Share(b))); here.Admits(ada) || len(here.Services) > 0 {
		t.Errorf("its member's changes were undone: %+v", here)
	}
}

func TestAFormerFirstHolderThatJoinsPausesItsPrograms(t *testing.T) {
	for _, superseded := range []bool{false, true} {
		first, b, second := pair()
		own := b.Clone()
		own.Name, own.Holders = "copy", nil
		if second.State.Blocks = []Block{own}; superseded {
			check(t, first.Reclaim("essays", &claim.Claim{}, AsBefore))
		}
		check(t, second.Take(b.Address, first.Share(b)))
		got, program := second.State.Block("copy"), Service{Port: 22, Target: "127.0.0.1:2222"}
		if slices.Contains(got.Services, program) == superseded || slices.Contains(got.Paused, program) != superseded || !slices.Contains(got.Services, Service{Port: 80, Folder: copyFolder}) {
			t.Errorf("under a newer claim (%v), it serves %v and has paused %v", superseded, got.Services, got.Paused)
		}
	}
}

func FuzzTake(f *testing.F) {
	first, b, joined := pair()
	f.Add(must(json.Marshal(first.Share(b))))
	f.Fuzz(func(t *testing.T, text []byte) {
		var shared Shared
		second := Owner{Network: network, State: &State{Follows: []Following{joined.State.Follows[0]}}}
		if json.Unmarshal(text, &shared) != nil || second.Take(b.Address, shared) != nil {
			return
		}
		var stored State
		check(t, store.Unmarshal(must(json.Marshal(second.State)), &stored))
		check(t, stored.check())
		for _, s := range stored.Blocks[0].Services {
			if s.Folder != copyFolder && filepath.Dir(s.Folder) != copyFolder && !strings.HasPrefix(s.Folder, filepath.Join(copyFolder, morePlace)) {
				t.Errorf("it publishes %+v", s)
			}
		}
	})
}
