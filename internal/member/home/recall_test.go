package home

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/sealed"
)

func itemsOf(d *Dir) []sealed.Item { return must(d.State()).Items(network) }

// decisions lists whom a state lets in, and whether each is paused.
func decisions(s *State) map[string]bool {
	all := map[string]bool{}
	for _, f := range s.Friends {
		all[fmt.Sprint("friend ", f.Key[0], f.Addresses)] = f.Paused
	}
	for _, b := range s.Blocks {
		for _, service := range slices.Concat(b.Services, b.Paused) {
			all[fmt.Sprint(b.Name, " port ", service.Port, service.Folder)] = slices.Contains(b.Paused, service)
		}
		for _, r := range b.Links.Readers {
			all[fmt.Sprint(b.Name, " reader ", r.Name, r.Link.Host())] = r.Paused
		}
		for _, h := range b.Holders {
			all[fmt.Sprint(b.Name, " holder ", h.Pass, h.Key[0])] = h.Paused || h.Joined()
		}
	}
	return all
}

// decide is one random command, on a state in memory. It signs a newer claim only if it may.
func decide(t *testing.T, o Owner, random *rand.Rand, rekeys bool) {
	s, before := o.State, o.State.ledger()
	n, b := byte(1+random.IntN(4)), &s.Blocks[random.IntN(len(s.Blocks))]
	name, port := fmt.Sprint("n", n), Service{Port: uint16(n), Folder: fmt.Sprint("/", random.IntN(2)), Listed: random.IntN(2) == 0}
	switch choice := random.IntN(13); {
	case choice < 2:
		s.ConfirmFriend(Key{n}, Mesh{})
		check(t, s.AddFriend(name, Key{n}, []string{name + ":1"}))
	case choice == 2:
		s.Friends = slices.DeleteFunc(s.Friends, func(f Friend) bool { return f.Name == name })
	case choice < 5:
		b.Publish(port)
		s.ConfirmPort(b, port, true, Mesh{})
	case choice == 5:
		b.Unpublish(port)
	case choice == 6:
		must(b.AddReader(name, Mesh{}))
	case choice == 7:
		b.AddSpare(name)
	case choice == 8:
		b.RemoveReader(name)
	case choice == 9:
		_, _, _ = b.Invite(name) // it may have joined
	case choice == 10 && len(b.Holders) > 0 && !b.Holders[0].Joined():
		b.Holders[0].Key = Key{n}
	case choice == 11:
		b.Holders = slices.DeleteFunc(b.Holders, func(h Holder) bool { return h.Name == name && !h.Joined() })
	case choice == 12 && rekeys && n == 1:
		check(t, o.reclaim(b.Name, &b.Claim, AsBefore, random.IntN(2) == 0))
	}
	s.account(before, func(string) Key { return RandomKey() })
}

func twoBlocks(t testing.TB) Owner {
	o := Owner{Network: network, State: &State{Version: stateVersion}, Ring: &Keyring{}}
	check(t, o.Mint("essays", AsBefore))
	check(t, o.Mint("poems", AsBefore))
	o.State.account(ledger{}, func(string) Key { return RandomKey() })
	return o
}

func cloneOf(t testing.TB, s *State) *State {
	clone := &State{}
	check(t, json.Unmarshal(must(json.Marshal(s)), clone))
	return clone
}

// toldBy returns a mesh with the notices that a state owes.
func toldBy(s *State) Mesh {
	has := map[claim.Address]bool{}
	for _, w := range slices.Concat(s.Withdrawn, s.ledger().links) {
		has[w.Notice.Address(network)] = true
	}
	return Mesh{Network: network, Has: func(at claim.Address) bool { return has[at] }}
}

// change is Dir.Update in memory.
func (s *State) change(change func()) {
	before := s.ledger()
	change()
	s.account(before, func(string) Key { return RandomKey() })
}

func shuffled(random *rand.Rand, kept map[sealed.Item]bool) []sealed.Item {
	items := slices.SortedFunc(maps.Keys(kept), func(a, b sealed.Item) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// Friends have items from all along, and the mesh has heard of no withdrawal.
func TestARoutersOwnEarlierItemsChangeNothing(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		random, o, kept := rand.New(rand.NewPCG(seed, 3)), twoBlocks(t), map[sealed.Item]bool{}
		for step := range 60 {
			switch decide(t, o, random, true); step {
			case 40:
				o.State.change(func() { check(t, o.Forget("poems")) })
			case int(seed) * 10:
				o.State.keepFormerCopy(Key{1})
				o.State.part(1, nil)
			}
			for _, item := range o.State.Items(network) {
				kept[item] = true
			}
		}
		if s := cloneOf(t, o.State); s.recall(Key{}, shuffled(random, kept), toldBy(&State{})) {
			t.Errorf("seed %d: %v has become %v, with %+v", seed, decisions(o.State), decisions(s), s.Recalled)
		}
	}
}

func TestAnOldDiskLosesNothingThatWasAddedSince(t *testing.T) {
	long.Test(t)
	for seed := range uint64(20) {
		random, o, kept := rand.New(rand.NewPCG(seed, 4)), twoBlocks(t), map[sealed.Item]bool{}
		var old *State
		for step := range 60 {
			if step == int(seed)*2 {
				old = cloneOf(t, o.State)
			}
			decide(t, o, random, old == nil)
			for _, item := range o.State.Items(network) {
				kept[item] = true
			}
		}
		mesh := toldBy(o.State)
		old.change(func() { old.Heed(mesh) })
		had, items := decisions(old), shuffled(random, kept)
		for part := range slices.Chunk(items, len(items)/3+1) { // each from one friend
			old.change(func() { old.recall(Key{}, part, mesh) })
		}
		has, wanted := decisions(old), decisions(o.State)
		if !slices.Equal(slices.Sorted(maps.Keys(has)), slices.Sorted(maps.Keys(wanted))) {
			t.Fatalf("seed %d: it has\n%v, and not\n%v", seed, has, wanted)
		}
		for what, paused := range has {
			if _, before := had[what]; !before && !paused {
				t.Errorf("seed %d: %s has returned without the member's word", seed, what)
			}
		}
		check(t, old.check())

		// What the member then drops stays away, although no notice of the lost disk says so.
		old.change(func() {
			old.Friends = nil
			for i := range old.Blocks {
				b := &old.Blocks[i]
				b.Services, b.Paused, b.Holders = nil, nil, slices.DeleteFunc(b.Holders, func(h Holder) bool { return !h.Joined() })
				for len(b.Links.Readers) > 0 {
					b.RemoveReader(b.Links.Readers[0].Name)
				}
			}
		})
		if had := decisions(old); old.recall(Key{}, items, mesh) && !maps.Equal(had, decisions(old)) {
			t.Errorf("seed %d: %v returns a second time", seed, decisions(old))
		}
	}
}

func TestItemsHoldNothingThatLetsAnybodyIn(t *testing.T) {
	d := granting(t)
	check(t, mint(d, "poems"))
	check(t, d.Update(func(s *State) error {
		b := s.Block("poems")
		_, _, err := b.Invite("attic")
		b.AddSpare("ada")
		return err
	}))
	s := must(d.State())
	b, text := s.Block("poems"), string(must(json.Marshal(itemsOf(d))))
	secrets := [][]byte{b.Key[:], b.Links.Main.Secret[:], b.Links.Main.Pass[:], b.Links.ReaderKey[:], b.Links.NoticeKey[:], b.Links.Readers[0].Link.Pass[:], b.Holders[0].Pass[:]}
	for i, secret := range secrets {
		if strings.Contains(text, hex.EncodeToString(secret)) {
			t.Errorf("they have secret %d", i)
		}
	}
	settings := config.Default()
	settings.ProxyPassword = "five random words make one"
	if items := (Histories{}).After(settings).Items(); len(items) != 1 || bytes.Contains([]byte(items[0].Data), []byte("random")) {
		t.Errorf("the settings are %q", items)
	}
}

func TestAnOptionThatWasTakenBackDoesNotReturnWithItsPort(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, func(_ *State, b *Block) { b.Publish(Service{Port: 81, Folder: "/poems", Listed: true, ShowLink: true}) })
	stale := itemsOf(d)
	alter(t, d, func(_ *State, b *Block) { b.Services[2].Listed = false })
	must(old.Recall(Key{1}, stale, meshOf(d)))
	if paused := must(old.State()).Blocks[0].Paused; !slices.Equal(paused, []Service{{Port: 81, Folder: "/poems", ShowLink: true}}) {
		t.Errorf("it has %+v", paused)
	}
}

func TestALaterBlocksPortsAndReadersWaitForIt(t *testing.T) {
	for _, newLinks := range []bool{false, true} {
		d := granting(t)
		old := copyOf(t, d.Path(""))
		check(t, mint(d, "poems"))
		var ada claim.Link
		check(t, d.Update(func(s *State) (err error) {
			s.Block("poems").Publish(essaysShell)
			ada, err = s.Block("poems").AddReader("ada", Mesh{})
			return err
		}))
		mesh, later := meshOf(d), must(d.State()).Block("poems")
		must(old.Recall(Key{1}, itemsOf(d), mesh))
		if remarks := must(old.State()).Remarks(config.Default()); len(remarks) != 1 || !strings.Contains(remarks[0], "wick rekey poems") {
			t.Fatalf("the member is told %q", remarks)
		}
		if kept := itemsOf(old); slices.ContainsFunc(itemsOf(d), func(i sealed.Item) bool { return !i.IsNotice() && !slices.Contains(kept, i) }) {
			t.Error("friends would lose what waits")
		}
		check(t, own(old, func(o Owner) error {
			key, _ := o.Ring.Recover(mesh, &later.Claim)
			key.Name = "block-abcde"
			return o.reclaim(o.AddKey(key), &later.Claim, AsBefore, newLinks)
		}))
		must(old.Recall(Key{}, nil, mesh))
		s := must(old.State())
		b := s.Block("poems")
		if b == nil || !slices.Equal(b.Paused, []Service{essaysShell}) || len(b.Links.Readers) != 1 || !b.Links.Readers[0].Paused ||
			(b.Links.Readers[0].Link.Link == ada) == newLinks || len(s.Recalled.Waiting)+len(s.Recalled.Remarks) > 0 {
			t.Errorf("with new links %v, it has %+v and %+v", newLinks, b, s.Recalled)
		}
	}
}

func TestARenewedRouterKeepsItsFormerKeyUntilEveryFriendHasAnswered(t *testing.T) {
	d := granting(t)
	first := Key(sealed.KeyOf(d.Secret()))
	must(d.RenewIdentity())
	must(d.RenewIdentity())
	for _, friend := range []Key{{1}, {1}, {2}} {
		if must(d.State()).Recalled.Former.Key != first {
			t.Fatal("the key has gone")
		}
		must(d.Recall(friend, nil, meshOf(d)))
	}
	if former := must(d.State()).Recalled.Former; former.Key != (Key{}) || len(former.Notices) > 0 {
		t.Errorf("it keeps %+v", former)
	}
}

func TestRestrictionsReturnAtOnceAndOtherSettingsWait(t *testing.T) {
	for _, trial := range []struct{ name, old, later, want string }{
		{"limit_mbit", "0", "5", "5"},
		{"limit_mbit", "9", "0.5", "0.5"},
		{"limit_mbit", "5", "9", "5"},
		{"monthly_gb", "500", "0", "500"},
		{"uplink_mbit", "0", "20", "20"},
		{"first_hop_friends", "", "ada,ben", "ada,ben"},
		{"first_hop_friends", "ada,ben", "ben,cy", "ben"},
		{"first_hop_friends", "ada", "ben", "ben"},
		{"first_hop_friends", "ada", "", "ada"},
		{"proxy", "127.0.0.1:7466", "", ""},
		{"metrics", "", "0.0.0.0:7468", ""},
		{"listen", "127.0.0.1:1", ":2", "127.0.0.1:1"},
	} {
		d, setting := newDir(t), must(config.Find(trial.name))
		settings := must(d.Set(setting, trial.old))
		old, histories := copyOf(t, d.Path("")), Histories{}.After(settings)
		items := histories.After(must(d.Set(setting, trial.later))).Items()
		histories, _, err := old.RecallSettings(histories, settings, items)
		check(t, err)
		settings = must(old.Config())
		remarks := must(old.State()).Remarks(settings)
		if got := setting.Shown(settings); got != trial.want || len(remarks) != 1 || strings.Contains(remarks[0], "wick set "+trial.name) != (trial.want != trial.later) {
			t.Errorf("%+v: it has %q, and says %q", trial, got, remarks)
		}
		if _, again, _ := old.RecallSettings(histories.After(settings), settings, items); again || !slices.Equal(histories.After(settings).Items(), items) {
			t.Errorf("%+v: it returns again, or friends lose it", trial)
		}
		if agreed := must(old.Set(setting, trial.later)); trial.want != trial.later && len(must(old.State()).Remarks(agreed)) > 0 {
			t.Errorf("%+v: it still waits", trial)
		}
	}
}

func TestAStricterSettingReturnsUnlessTheMemberHasChosenSince(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		for since, want := range map[string]string{"": "50", "500": "500", "700": "700"} {
			d, setting := newDir(t), must(config.Find("monthly_gb"))
			set := d.Choose
			if byHand {
				set = d.Set
			}
			must(set(setting, "500")) // no router runs with this
			old := copyOf(t, d.Path(""))
			items := Histories{}.After(must(set(setting, "50"))).Chosen(must(d.State())).Items()
			if since != "" {
				must(old.Choose(setting, since))
			}
			settings := must(old.Config())
			_, _, err := old.RecallSettings(Histories{}.After(settings), settings, items)
			if got := setting.Shown(must(old.Config())); got != want || err != nil {
				t.Errorf("by hand %v, and with %q since: the cap is %s, with %v", byHand, since, got, err)
			}
		}
	}
}
