// Package act has the rules by which a member's commands claim, rekey and restore blocks.
// It asks no router and prints nothing: the caller brings what the mesh knows, and holds the directory's lock.
package act

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A Claim is one run of claim, rekey, publish or the retirement of a holder.
type Claim struct {
	Rekey, NewLinks bool
	Retiring        string // the one holder that a rekey is to shut off, if it keeps the others
	Listing         home.Listing
	// These are nil unless the member has said something of them.
	Legs                                 *int
	StayDark, WideLeg, Depot, NoSlotKeys *bool
	Publishes                            *Publication // on the one block

	// Mesh is what the router knew before the change, and Newest has its claims on the addresses of ToBeat and ToUnlist.
	Mesh   home.Mesh
	Newest map[claim.Address]claim.Claim
	// TakenOver is given each block that the router has followed until now.
	TakenOver func(*home.Block, *home.Following)

	// Write sets the rest.
	Unsigned []string // blocks that are unlisted here, and for which it could sign no claim to shut other holders
	Undated  []string // those whose claims it has signed without news, so that they lose to any rekey
	Notes    []string // for the member
}

// ToBeat returns the addresses on which nothing can be signed without the mesh's claim.
func (c *Claim) ToBeat(owner home.Owner, names []string) (addresses []claim.Address, _ error) {
	for _, name := range names {
		address, exists := owner.Find(name)
		if !exists && !c.Rekey || !c.takesOver(owner, name) {
			continue
		}
		if _, err := owner.Key(name); err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// ToUnlist returns those of the blocks that are to be unlisted again. If the mesh cannot be asked about them, the rest goes on.
func (c *Claim) ToUnlist(owner home.Owner, names []string) (addresses []claim.Address) {
	for _, name := range names {
		if b := owner.State.Block(name); !c.takesOver(owner, name) && c.Unlists(owner, name) && !b.Public() && maySign(owner, b) {
			addresses = append(addresses, b.Address)
		}
	}
	return addresses
}

// ToShut returns those of the blocks that are public here, and are to be unlisted even if the mesh cannot be asked.
func (c *Claim) ToShut(owner home.Owner, names []string) (addresses []claim.Address) {
	for _, name := range names {
		if b := owner.State.Block(name); c.Unlists(owner, name) && b.Public() {
			addresses = append(addresses, b.Address)
		}
	}
	return addresses
}

// Write signs what the named blocks need, and returns them as they then are.
func (c *Claim) Write(owner home.Owner, names []string) (blocks []home.Block, _ error) {
	for _, name := range names {
		var followed *home.Following
		address, _ := owner.Find(name)
		if f := owner.State.Following(address); f != nil {
			followed = new(*f)
		}
		if err := c.sign(owner, name); err != nil {
			return nil, err
		}
		b := owner.State.Block(name)
		if followed != nil && owner.State.Following(b.Address) == nil {
			c.TakenOver(b, followed)
		}
		if c.Publishes != nil && c.Publishes.IsInbox() {
			if err := openInbox(owner, b, c.Publishes.Service); err != nil {
				return nil, err
			}
		}
		if err := c.choose(owner.State, b); err != nil {
			return nil, err
		}
		blocks = append(blocks, *b)
	}
	return blocks, nil
}

func (c *Claim) sign(owner home.Owner, name string) error {
	address, exists := owner.Find(name)
	switch known, asked := c.Newest[address]; {
	case !exists && !c.Rekey:
		return owner.Mint(name, c.Listing)
	case c.takesOver(owner, name) && !asked:
		return errChanged(name)
	case c.Retiring != "":
		return c.retire(owner, name, &known)
	case c.NewLinks:
		return owner.Renew(name, &known, c.Listing)
	case c.takesOver(owner, name):
		return owner.Reclaim(name, &known, c.Listing)
	case c.Unlists(owner, name):
		return c.unlist(owner, owner.State.Block(name), &known, asked)
	}
	return nil
}

// choose gives a block what the member has asked for, and confirms just that.
func (c *Claim) choose(s *home.State, b *home.Block) error {
	var exposures []home.Exposure
	if c.Legs != nil {
		b.Legs, exposures = *c.Legs, append(exposures, home.FewerLegs)
	}
	if c.WideLeg != nil {
		b.WideLeg, exposures = *c.WideLeg, append(exposures, home.WideLeg)
	}
	if c.Depot != nil {
		b.Depot, exposures = *c.Depot, append(exposures, home.Depot)
	}
	if c.StayDark != nil {
		b.StayDark, exposures = *c.StayDark, append(exposures, home.CutOff)
	}
	if c.NoSlotKeys != nil {
		b.NoSlotKeys, exposures = *c.NoSlotKeys, append(exposures, home.SlotKeys)
	}
	if c.Listing == home.Public && !b.Public() {
		if err := s.CheckFirst(b); err != nil {
			return err
		}
		s.Open(b)
	}
	s.Keep(b)
	s.ConfirmBlock(b, c.Mesh)
	for _, exposure := range exposures {
		s.ConfirmExposure(b, exposure, c.Mesh)
	}
	if c.Publishes == nil {
		return nil
	}
	notes, err := c.Publishes.On(s, b, c.Mesh)
	c.Notes = append(c.Notes, notes...)
	return err
}

func errChanged(name string) error {
	return fmt.Errorf("another command has just changed %s: run this one again", name)
}

func givenUp(owner home.Owner, name string) bool {
	b := owner.State.Block(name)
	return b != nil && b.Standing == home.GivenUp
}

// takesOver reports whether an existing block needs a claim that beats whatever the mesh has.
func (c *Claim) takesOver(owner home.Owner, name string) bool {
	return c.Rekey || owner.State.Block(name) == nil || givenUp(owner, name)
}

// Unlists reports whether a block needs a newer claim so that no copy of it stays public.
// Going public leaves no mark, so another holder may have done so although this router has not.
func (c *Claim) Unlists(owner home.Owner, name string) bool {
	b := owner.State.Block(name)
	return b != nil && b.Standing == home.Held && c.Listing == home.Unlisted
}

// ShutsOff reports whether a block is to get a claim that some or all of its other holders do not.
func (c *Claim) ShutsOff(owner home.Owner, name string) bool {
	return c.Rekey || c.Unlists(owner, name) && owner.State.Block(name).Public()
}

// maySign reports whether a block's key is at hand, and the router follows no other.
func maySign(owner home.Owner, b *home.Block) bool {
	_, err := owner.Key(b.Name)
	return err == nil && owner.State.CheckFirst(b) == nil
}

// unlist signs that claim. A block that is public here needs no news, as it must be shut at once. For any other the followers
// carry on, so no newer claim may have retired one. A holder from a backup shuts the first off only if the block is known to be open.
func (c *Claim) unlist(owner home.Owner, b *home.Block, newest *claim.Claim, asked bool) error {
	switch {
	case !b.Public():
	case newest.Beats(&b.Claim):
		b.Standing = home.Superseded // as the router is about to store
		return nil
	case !asked:
		c.Undated = append(c.Undated, b.Name)
		return owner.Shut(b)
	default:
		return owner.Reclaim(b.Name, newest, home.Unlisted)
	}
	if !asked || !maySign(owner, b) || newest.Beats(&b.Claim) || b.Copied && !b.OpenedIn(owner.Mesh()) {
		c.Unsigned = append(c.Unsigned, b.Name)
		return nil
	}
	kept, tagKey := b.Holders, b.TagKey()
	err := owner.Reclaim(b.Name, newest, home.Unlisted)
	b.Holders = kept
	if slices.ContainsFunc(kept, home.Holder.Joined) {
		b.Links.KeptTagKey = tagKey
	}
	return err
}

// retire signs a claim that all of a block's holders get but one.
func (c *Claim) retire(owner home.Owner, name string, newest *claim.Claim) error {
	b := owner.State.Block(name)
	if b == nil || b.Standing != home.Held || newest.Beats(&b.Claim) {
		return fmt.Errorf("this router no longer has the newest claim on %s: \"wick rekey %s\" takes it back, and retires every second router", name, naming.Quote(name))
	}
	kept := slices.DeleteFunc(slices.Clone(b.Holders), func(h home.Holder) bool { return h.Name == c.Retiring })
	tagKey := b.TagKey()
	err := owner.Reclaim(name, newest, home.AsBefore)
	b.Holders, b.Links.KeptTagKey = kept, tagKey
	return err
}
