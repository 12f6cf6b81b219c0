package home

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/sealed"
)

// Some changes end no grant, and so leave an item's ending as it was: a new name or address, a confirmation, or an option that gives more.
// An old disk finds them by comparing itself with the items of pages whose marks it has never had.

// Compare takes in the items that only a later disk can have sent, the newest first, and reports whether the state has changed.
func (d *Dir) Compare(later []sealed.Item, mesh Mesh) (changed bool, _ error) {
	if len(later) == 0 {
		return false, nil
	}
	state, err := d.State()
	if err != nil || !state.compare(later, mesh) {
		return false, err
	}
	return true, d.Update(func(s *State) error { s.compare(later, mesh); return nil })
}

// compare applies what hides more or only confirms a key, and leaves a remark for the rest.
func (s *State) compare(later []sealed.Item, mesh Mesh) (changed bool) {
	r := recollection{State: s, mesh: mesh, own: map[claim.Address]bool{}, withdrawn: map[claim.Address]bool{}}
	r.learnOwn()
	before, _ := json.Marshal(s) // state.json has it
	compared := map[sealed.Item]bool{}
	for _, item := range later {
		subject := sealed.Item{Kind: item.Kind, Block: item.Block}
		if item.Kind != sealed.Block {
			subject.Ending = item.Ending
		}
		if compared[subject] || r.ended(item.Ending) || r.ended(item.Within) {
			continue
		}
		compared[subject] = true
		switch b := s.BlockAt(item.Block); {
		case item.Kind == sealed.Friend:
			s.compareFriend(item)
		case item.Kind == sealed.KeysRemoved:
			s.compareKeys(item)
		case b == nil:
		case item.Kind == sealed.Block:
			r.compareBlock(b, item)
		case item.Kind == sealed.Port:
			r.comparePort(b, item)
		}
	}
	after, _ := json.Marshal(s)
	return !slices.Equal(before, after)
}

func (s *State) compareFriend(item sealed.Item) {
	key, details, ok := friendIn(item)
	f := s.friendWith(key)
	if !ok || f == nil {
		return
	}
	f.Unconfirmed = f.Unconfirmed && details.Unconfirmed
	if !slices.Equal(f.Addresses, details.Addresses) {
		s.remark(Remark{Until: addressesID(key, details.Addresses), Text: fmt.Sprintf("The friend %s had other addresses (%s). Give their present card to \"wick friend add %s\".",
			f.Name, strings.Join(details.Addresses, ", "), naming.Quote(f.Name))})
	}
}

func (r *recollection) compareBlock(b *Block, item sealed.Item) {
	if item.Name != b.Name {
		r.remark(Remark{Until: nameID(b.Address, item.Name), Text: fmt.Sprintf("A later name waits for your word: wick site rename %s %s", naming.Quote(b.Name), naming.Quote(item.Name))})
	}
	if item.Data == followedBlock || r.Following(b.Address) != nil {
		return
	}
	later := optionsIn(item, r.ended)
	waits := func(wider bool, id, flag string) {
		if wider && hasEnding(item) {
			r.remark(Remark{Until: id, Text: fmt.Sprintf("A later option waits for your word: wick claim %s %s", naming.Quote(b.Name), flag)})
		}
	}
	// Within this disk's own grant of the block, notices have said all that is to hide, and the member may have chosen again since.
	unheard := b.Standing == GivenUp || hasEnding(item) && !r.own[item.Ending] && item.Ending != r.Granted[blockID(b.Address)].Address(r.mesh.Network)
	hides := func(here *bool, wanted bool, e Exposure) {
		if waits(*here && !wanted, b.exposureID(e), fmt.Sprintf("--%s=false", e)); wanted && !*here && unheard {
			*here = true
			r.remark(Remark{Text: fmt.Sprintf("%s has --%s again.", b.Name, e)})
		}
	}
	hides(&b.StayDark, later.StayDark, CutOff)
	hides(&b.NoSlotKeys, later.NoSlotKeys, SlotKeys)
	waits(later.Legs < b.Legs, later.exposureID(FewerLegs), fmt.Sprintf("--legs %d", later.Legs))
	waits(later.WideLeg && !b.WideLeg, b.exposureID(WideLeg), "--wide-leg")
	waits(later.Depot && !b.Depot, b.exposureID(Depot), "--depot")
}

func (r *recollection) comparePort(b *Block, item sealed.Item) {
	later, ok := r.serviceIn(item)
	if !ok || !later.Listed || !slices.ContainsFunc(b.AllServices(), func(here Service) bool { return !here.Listed && here.manner() == later.manner() }) {
		return
	}
	r.remark(Remark{Until: grantID(listOpening, serviceID(b.Address, later)),
		Text: fmt.Sprintf("A later option waits for your word: wick publish %s --as %s --list", naming.Quote(later.Folder), naming.Quote(b.Name))})
}

func addressesID(friend Key, addresses []string) string {
	return grantID("addresses", friend[:], strings.Join(addresses, " "))
}

func nameID(block claim.Address, name string) string { return grantID("name", block.Host(), name) }

// fulfils reports whether the state has the grant, name or addresses with an id.
func (s *State) fulfils(id string) bool {
	_, granted := s.Granted[id]
	return granted || slices.ContainsFunc(s.Blocks, func(b Block) bool { return nameID(b.Address, b.Name) == id }) ||
		slices.ContainsFunc(s.Friends, func(f Friend) bool { return addressesID(f.Key, f.Addresses) == id })
}

// KeysAgain is the remark of a disk from before "wick keys remove".
const KeysAgain = `Your keys were taken off this router, but this disk has them again. Run "wick keys remove".`

// keysChoice is the name under which State.Choices has a random number for each removal of the keys.
const keysChoice = "keys"

// noteKeysRemoved has the sealed copy tell earlier disks, which no notice could relieve of a secret.
func (s *State) noteKeysRemoved() {
	s.choose(keysChoice)
	s.Recalled.Remarks = slices.DeleteFunc(s.Recalled.Remarks, func(r Remark) bool { return r.Text == KeysAgain })
}

// keysItem also has enough of the Paper to tell it from another.
func (s *State) keysItem(removal uint32) sealed.Item {
	item := sealed.Item{Kind: sealed.KeysRemoved, Name: fmt.Sprint(removal)}
	if s.Paper != (Key{}) {
		item.Data = string(s.Paper[:4])
	}
	return item
}

// compareKeys takes no Paper from an item, since a thief of the disk could have made that.
func (s *State) compareKeys(item sealed.Item) {
	if slices.ContainsFunc(s.Choices[keysChoice], func(removal uint32) bool { return s.keysItem(removal).Name == item.Name }) {
		return
	}
	s.remark(Remark{Text: KeysAgain})
	if s.Paper != (Key{}) && item.Data != s.keysItem(0).Data {
		s.Paper = Key{}
		s.remark(Remark{Text: "You have replaced the phrase that this disk knew, so it now locks other sites' secret links for your friends' words."})
	}
}
