package home

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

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
		var exposed []byte
		for _, e := range defaultExposures {
			var at claim.Address
			if id := b.exposureID(e); s.Granted[id] != (Notice{}) {
				at = ending(id)
			}
			exposed = append(exposed, at[:]...)
		}
		add(sealed.Block, within, b.Name, string(exposed))
		if b.Links.Public {
			add(sealed.Opening, b.openingEnding(), "", "")
		}
		for _, r := range b.Links.Readers {
			if n, ok := b.NoticeOf(r.Link.Link); ok {
				at, count := n.Address(network), binary.BigEndian.AppendUint32(nil, uint32(b.Links.Renewals()))
				add(sealed.Reader, at, r.Name, string(count)+b.sealedPass(r, at))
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

// defaultExposures are those that a new block has. The data of its item has their endings in this order, with zeros for one that it lacks.
var defaultExposures = []Exposure{CutOff, SlotKeys}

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
