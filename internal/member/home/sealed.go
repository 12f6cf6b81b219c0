package home

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/sealed"
)

// Items returns what friends keep of a state. It has each pass only under a secret of its block,
// and no other site's secret link. It takes a key operation for each item.
func (s *State) Items(network claim.Network) (items []sealed.Item) {
	endings, keys := map[string]claim.Address{"": {}}, map[claim.Address]Notice{}
	ending := func(id string) claim.Address {
		if _, known := endings[id]; !known {
			endings[id] = s.Granted[id].Address(network)
			keys[endings[id]] = s.Granted[id]
		}
		return endings[id]
	}
	for _, f := range s.Friends {
		details, _ := json.Marshal(sealedFriend{f.Addresses, f.Unconfirmed}) // these cannot fail
		items = append(items, sealed.Item{Kind: sealed.Friend, Ending: ending(friendID(f.Key)), Name: f.Name, Data: string(f.Key[:]) + string(details)})
	}
	for _, i := range s.Invitations {
		if i.given() { // without its secret, with which a stolen old disk could join
			items = append(items, sealed.Item{Kind: sealed.Invitation, Ending: ending(i.grantID()), Name: i.Name})
		}
	}
	for i := range s.Blocks {
		b := &s.Blocks[i]
		if b.Standing == GivenUp {
			if b.StayDark || b.NoSlotKeys { // which it will have when it is claimed again
				items = append(items, sealed.Item{Kind: sealed.Block, Block: b.Address, Name: b.Name, Data: b.options(func(Exposure) claim.Address { return claim.Address{1} })})
			}
			continue
		}
		within := ending(blockID(b.Address))
		add := func(kind sealed.Kind, ending claim.Address, name, data string) {
			items = append(items, sealed.Item{Kind: kind, Block: b.Address, Ending: ending, Within: within, Name: name, Data: data})
		}
		for _, service := range b.AllServices() {
			if id := serviceID(b.Address, service); s.Granted[id] != (Notice{}) { // a follower's copy has none
				text, _ := json.Marshal(service) // state.json has it
				add(sealed.Port, ending(id), string(text), openingEndings(service, id, ending))
			}
		}
		if s.Following(b.Address) != nil {
			add(sealed.Block, within, b.Name, followedBlock)
			continue
		}
		add(sealed.Block, within, b.Name, b.options(func(e Exposure) claim.Address { return ending(b.exposureID(e)) }))
		if b.Links.Public {
			add(sealed.Opening, b.openingEnding(), "", "")
		}
		for _, r := range b.Links.Readers {
			if n, ok := b.NoticeOf(r.Link.Link); ok {
				at, count := n.Address(network), binary.BigEndian.AppendUint32(nil, uint32(b.Links.Renewals()))
				add(sealed.Reader, at, r.Name, string(count)+b.sealedPass(r, at))
			}
		}
		for _, e := range s.Erasures {
			if e.Block.Block == b.Address {
				items = append(items, e.item(network, within))
			}
		}
		for _, h := range b.Holders {
			at, secret := ending(invitationID(h.Pass)), slices.Concat(h.Pass[:], h.Key[:])
			if h.Joined() { // only a newer claim retires it, under which the pass cannot be unwrapped
				sum := sha256.Sum256(slices.Concat(b.Key[:], secret))
				at = claim.Address(sum[:])
			}
			add(sealed.Holder, at, h.Name, sealed.Wrap(b.Key[:], at, secret))
		}
	}
	items = append(items, s.shortcutItems(ending)...)
	if removals := s.Choices[keysChoice]; len(removals) > 0 {
		items = append(items, s.keysItem(removals[len(removals)-1]))
	}
	for i := range items {
		if items[i].Kind != sealed.Block {
			items[i].EndingKey = keys[items[i].Ending]
		}
	}
	return slices.Concat(items, s.Recalled.Waiting, s.noticeItems(ending))
}

// openingEnding never has a notice, since only a newer claim unlists the block.
func (b *Block) openingEnding() claim.Address {
	raw := claim.Derive(sha256.Sum256(b.Claim[:]), "wick sealed opening 1")
	return claim.Address(raw[:])
}

// sealedFriend follows the key in a friend's item.
type sealedFriend struct {
	Addresses   []string `json:"a,omitempty"`
	Unconfirmed bool     `json:"u,omitempty"`
}

// friendIn reads a friend's item.
func friendIn(item sealed.Item) (key Key, details sealedFriend, ok bool) {
	err := json.Unmarshal([]byte(item.Data[copy(key[:], item.Data):]), &details)
	return key, details, err == nil
}

// sealedOptions is the data of a block's item. Releases up to 0.7 sent only the endings, and fewer of those before.
type sealedOptions struct {
	// CutOff and SlotKeys are the endings of those exposures, or zero if the block lacks them.
	CutOff, SlotKeys claim.Address
	FewerLegs        uint8
	WideLeg, Depot   bool
}

// options returns that data, without its last zeros.
func (b *Block) options(ending func(Exposure) claim.Address) string {
	o := sealedOptions{FewerLegs: uint8(DefaultLegs - b.Legs), WideLeg: b.WideLeg, Depot: b.Depot}
	if !b.StayDark {
		o.CutOff = ending(CutOff)
	}
	if !b.NoSlotKeys {
		o.SlotKeys = ending(SlotKeys)
	}
	data, _ := binary.Append(nil, binary.BigEndian, o) // its size is fixed
	const endings = 2 * claim.AddressSize
	return string(data[:endings]) + strings.TrimRight(string(data[endings:]), "\x00")
}

// optionsIn returns a block with those of its item. It lacks each of the first two exposures unless that is known to have stayed.
func optionsIn(item sealed.Item, ended func(claim.Address) bool) *Block {
	var o sealedOptions
	_, _ = binary.Decode(append([]byte(item.Data), make([]byte, binary.Size(o))...), binary.BigEndian, &o) // there are enough bytes
	lacks := func(ending claim.Address) bool { return ending == claim.Address{} || ended(ending) }
	return &Block{Address: item.Block, Legs: max(DefaultLegs-int(o.FewerLegs), 0), WideLeg: o.WideLeg, Depot: o.Depot, StayDark: lacks(o.CutOff), NoSlotKeys: lacks(o.SlotKeys)}
}

// followedBlock is the data of a block that the router serves by invitation.
const followedBlock = "\x01"

// sealedPass returns one byte for a link that its reader's name gives, which says after how many others. Any other pass is wrapped.
func (b *Block) sealedPass(r Reader, ending claim.Address) string {
	const tried = 8
	for n := range byte(tried) {
		// Without the notice key, an older disk may lack the readers' key too.
		if b.Links.NoticeKey != (Key{}) && b.Links.derived(b.Links.ReaderKey, r.Name, uint32(n)) == r.Link {
			return string([]byte{n})
		}
	}
	return sealed.Wrap(b.mainSecret(), ending, r.Link.Pass[:])
}

// unsealedLink undoes sealedPass, if the block has the same links.
func (b *Block) unsealedLink(network claim.Network, item sealed.Item, sealedPass string) (link Link, same bool) {
	if len(sealedPass) == 1 {
		link = b.Links.derived(b.Links.ReaderKey, item.Name, uint32(sealedPass[0]))
		n, _ := b.NoticeOf(link.Link) // one without a key has another address
		return link, n.Address(network) == item.Ending
	}
	link = b.Links.Main
	pass, same := sealed.Unwrap(b.mainSecret(), item.Ending, sealedPass)
	copy(link.Pass[:], pass)
	return link, same
}

func (b *Block) mainSecret() []byte {
	return slices.Concat(b.Links.Main.Secret[:], b.Links.Main.Pass[:])
}

// openingEndings joins the endings of the openings that a service has.
func openingEndings(service Service, id string, ending func(string) claim.Address) (joined string) {
	for _, opening := range openings {
		if *opening.of(&service) {
			at := ending(grantID(opening.id, id))
			joined += string(at[:])
		}
	}
	return joined
}
