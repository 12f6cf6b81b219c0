package home

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
)

// ErrNoKey means that signing needs a block key or seed that is not at hand.
var ErrNoKey = errors.New(`add --phrase to type your recovery phrase, or --keys FILE to name a backup`)

// An Owner changes which blocks a router holds. Its changes last only inside UpdateOwner.
type Owner struct {
	Network claim.Network
	State   *State
	Ring    *Keyring
	Lent    *Keyring // keys to sign with and not to store; may be nil
	// Claimed reports whether the mesh has a claim on an address. It is nil if the mesh was not asked.
	Claimed func(claim.Address) bool `json:"-"`
	// ClockAhead is taken off the machine's clock, to date a claim.
	ClockAhead time.Duration `json:"-"`
	// undated has a claim only just beat the newest that is known, and so lose to any rekey since.
	undated bool
}

// Mesh returns what the owner knows of the mesh.
func (o Owner) Mesh() Mesh { return Mesh{Network: o.Network, Has: o.Claimed} }

// Owner reads the member's blocks, for looking only.
func (d *Dir) Owner(network string) (owner Owner, err error) {
	owner.Network = claim.NetworkNamed(network)
	if owner.State, err = d.State(); err == nil {
		owner.Ring, err = d.Keyring()
	}
	return owner, err
}

// UpdateOwner is UpdateKeys for changes to blocks.
func (d *Dir) UpdateOwner(network string, change func(Owner) error) error {
	return d.UpdateKeys(func(state *State, ring *Keyring) error {
		return change(Owner{Network: claim.NetworkNamed(network), State: state, Ring: ring})
	})
}

// Find returns the address under a local name, whether the router has a claim on it or only its key.
func (o Owner) Find(name string) (claim.Address, bool) {
	if b := o.State.Block(name); b != nil {
		return b.Address, true
	}
	if key := o.Ring.Named(name); key != nil && o.State.BlockAt(key.Address()) == nil {
		return key.Address(), true
	}
	return claim.Address{}, false
}

// Link returns what readers of a block type. The name must be one that Find knows.
func (o Owner) Link(name string) claim.Link {
	if b := o.State.Block(name); b != nil {
		return b.Link()
	}
	return o.Ring.Named(name).Link(o.Mesh())
}

// Names returns every name that Find knows.
func (o Owner) Names() []string {
	var names []string
	for i := range o.State.Blocks {
		names = append(names, o.State.Blocks[i].Name)
	}
	for _, key := range o.Ring.Keys {
		if o.State.BlockAt(key.Address()) == nil {
			names = append(names, key.Name)
		}
	}
	return names
}

// OwnNames is Names without the blocks that the router follows and has no key for.
func (o Owner) OwnNames() []string {
	return slices.DeleteFunc(o.Names(), func(name string) bool {
		address, _ := o.Find(name)
		_, err := o.Key(name)
		return o.State.Following(address) != nil && err != nil
	})
}

// NoSuchBlock is the error for a name that is not among those in use.
func NoSuchBlock(name string, inUse []string) error {
	const mostNamed = 10
	if len(inUse) > 0 && len(inUse) <= mostNamed {
		return fmt.Errorf("you have no site named %q; your sites are: %s. \"wick claim %s\" would make a new one", name, strings.Join(inUse, ", "), naming.Quote(name))
	}
	return fmt.Errorf("you have no site named %q: \"wick site list\" shows yours, and \"wick claim %s\" makes it", name, naming.Quote(name))
}

// Listing is the member's choice of who may visit a block.
type Listing int

// The choices.
const (
	AsBefore Listing = iota // a new block is unlisted
	Public
	Unlisted
)

// Mint makes a new block under an unused name, and signs its first claim.
func (o Owner) Mint(name string, listing Listing) error {
	if o.joining(name) != nil {
		return fmt.Errorf("this router is still joining a site named %q: choose another name", name)
	}
	seed, err := o.mintingSeed()
	if err != nil {
		return err
	}
	key := mintKey(seed, o.Network)
	key.Name, key.Unlisted = name, listing != Public
	if o.Lent == nil {
		o.Ring.Keys = append(o.Ring.Keys, key)
	}
	version, serving := firstVersion(key.Serial), claim.ServingKey(RandomKey())
	if key.Unlisted {
		version |= unlistedBit
	}
	o.hold(key, claim.BlockKey(key.Key).Sign(o.Network, version, serving), serving, 0, key.Unlisted).Links.Common = key.Unlisted
	return nil
}

// Reclaim signs a claim that beats ours and newest, the best that the mesh knows, with a fresh serving key.
// Whoever signed a claim that is news to us may have shut readers out or dropped ports, so those are then paused,
// and a block that may be unlisted is taken to be.
func (o Owner) Reclaim(name string, newest *claim.Claim, listing Listing) error {
	return o.reclaim(name, newest, listing, false)
}

// Renew is Reclaim that also replaces the main link and every reader's.
func (o Owner) Renew(name string, newest *claim.Claim, listing Listing) error {
	return o.reclaim(name, newest, listing, true)
}

func (o Owner) reclaim(name string, newest *claim.Claim, listing Listing, renew bool) error {
	key, err := o.Key(name)
	if err != nil {
		return err
	}
	if err := key.Verify(o.Network); err != nil {
		return err
	}
	alwaysPublic := func(c *claim.Claim) bool { return o.alwaysPublic(&key, c) }
	best, unlisted, takeover := *newest, key.Unlisted || !alwaysPublic(newest), true
	switch b := o.State.Block(name); {
	case b == nil:
	case newest.Beats(&b.Claim):
		unlisted = !alwaysPublic(newest)
		b.Links.pause()
		if !o.State.Untried(b) {
			b.PausePorts()
		}
	default:
		best, unlisted, takeover = b.Claim, !b.Public(), b.Copied
	}
	now := time.Now().Add(-o.ClockAhead)
	if o.undated {
		now = firstDay
	}
	if renew {
		now = key.renewalTime(placeOf(&best), now)
	}
	next, ok := key.placeAfter(placeOf(&best), takeover, now)
	if !ok {
		return fmt.Errorf("somebody with the site key of %q has signed the last possible claim: claim a new site on a new router, and tell your readers", key.Name)
	}
	left, err := o.countRenewals(&key, next, renew) // also for a public block, which a claim that nobody here has seen may have unlisted
	if err != nil {
		return err
	}
	c, serving := claim.BlockKey(key.Key).SignRanked(o.Network, next.version|unlistedBit, next.rank, func() claim.ServingKey { return claim.ServingKey(RandomKey()) })
	salt := saltOf(&c)
	if !renew {
		salt = key.salt(o.Mesh(), o.State.Block(name))
	}
	b := o.hold(key, c, serving, salt, listing == Unlisted || listing == AsBefore && unlisted)
	b.Links.Left, b.Links.Common = slices.Concat(b.Links.Left, left), b.Links.Common || renew || !WasUnlisted(&best)
	if b.Public() && alwaysPublic(&best) {
		// With no legs, everyone sees who has signed this claim at this moment.
		o.State.Withdrawn = append(o.State.Withdrawn, Withdrawal{Notice: key.publicity(&b.Claim), Friend: b.Legs == 0, StayDark: b.StayDark})
	}
	return nil
}

// alwaysPublic also goes by the notices that this router has yet to give.
func (o Owner) alwaysPublic(key *BlockKey, c *claim.Claim) bool {
	return key.alwaysPublic(o.Mesh(), c) || slices.ContainsFunc(o.State.Withdrawn, func(w Withdrawal) bool { return w.Notice == key.publicity(c) })
}

// DoubtsPublicity reports whether Reclaim would unlist a block that has always been public here, because newest lacks the notice that it still is.
func (o Owner) DoubtsPublicity(name string, newest *claim.Claim) bool {
	key, err := o.Key(name)
	b := o.State.Block(name)
	return err == nil && b != nil && b.Public() && newest.Beats(&b.Claim) && o.alwaysPublic(&key, &b.Claim) && !o.alwaysPublic(&key, newest)
}

// MakePublic lets any member visit a block. The way back is Reclaim, whose newer claim stops every public copy.
func (b *Block) MakePublic() { b.Links.Public = !b.Links.Main.Bare() }

// opening returns the notice which tells a claim's other holders that one of them has made the block public.
func (b *Block) opening() Notice { return claim.Derive(b.Key, "wick made public 1", b.Claim[:]) }

// Open is MakePublic that tells the block's other holders.
func (s *State) Open(b *Block) {
	b.MakePublic()
	if b.Standing == Held {
		s.Withdrawn = append(s.Withdrawn, Withdrawal{Notice: b.opening(), Friend: b.Legs == 0, StayDark: b.StayDark})
	}
}

// OpenedIn reports whether the mesh says that a holder of the block's claim has made it public.
func (b *Block) OpenedIn(mesh Mesh) bool { return mesh.has(b.opening()) }

// Key returns the block key for a local name.
func (o Owner) Key(name string) (BlockKey, error) {
	if _, ok := o.Find(name); !ok {
		return BlockKey{}, NoSuchBlock(name, o.Names())
	}
	b := o.State.Block(name)
	if b == nil {
		return *o.Ring.Named(name), nil
	}
	key, ok := o.Ring.KeyOf(o.Network, b)
	if !ok && o.Lent != nil {
		if key, ok = o.Lent.KeyOf(o.Network, b); !ok {
			return BlockKey{}, fmt.Errorf("those keys do not own %q: %w", name, ErrNoKey)
		}
	}
	if !ok {
		return BlockKey{}, fmt.Errorf("the site key of %q is not on this router: %w", name, ErrNoKey)
	}
	key.Name = name
	return key, nil
}

// hold makes the router the only holder of a claim that it has just signed.
func (o Owner) hold(key BlockKey, c claim.Claim, serving claim.ServingKey, salt uint32, unlisted bool) *Block {
	b := o.State.Block(key.Name)
	if b == nil {
		o.State.Blocks = append(o.State.Blocks, Block{Name: key.Name, Address: key.Address(), Legs: DefaultLegs})
		b = &o.State.Blocks[len(o.State.Blocks)-1]
		b.StayDark, b.NoSlotKeys = o.State.awaitedHiding(b.Address, o.Mesh())
	}
	if o.State.awaitsInbox(b.Address) {
		b.InboxKeys = key.InboxKeys()
	}
	b.Holders = nil
	o.State.Unfollow(b.Address)
	o.State.Keep(b)
	b.Claim, b.Key, b.Copied, b.Standing = c, serving, false, Held
	if WasUnlisted(&b.Claim) {
		b.relink(key.links(o.Network, key.Renewals, salt), o.Mesh())
		b.Links.Public = !unlisted
	}
	return b
}

// NameFor returns the name that a block has here, or else an unused one close to wanted.
func (o Owner) NameFor(address claim.Address, wanted string) string {
	if b := o.State.BlockAt(address); b != nil {
		return b.Name
	}
	if key := o.Ring.At(address.Host()); key != nil {
		return key.Name
	}
	return o.UnusedName(cmp.Or(o.State.awaitedName(address), wanted))
}

// UnusedName returns wanted, with a number added if a block or a key has that name.
func (o Owner) UnusedName(wanted string) string {
	return naming.Unused(wanted, func(name string) bool {
		return o.State.Block(name) != nil || o.Ring.Named(name) != nil || o.joining(name) != nil
	})
}

// joining returns a block that the router has been invited to, and does not hold yet.
func (o Owner) joining(name string) *Following {
	return find(o.State.Follows, func(f *Following) bool { return f.Name == name && o.State.BlockAt(f.Link.Block) == nil })
}

// AddKey files a block key, and returns the block's name here.
func (o Owner) AddKey(key BlockKey) string {
	key.Name = o.NameFor(key.Address(), key.Name)
	if filed := o.Ring.At(key.Host); filed != nil {
		filed.Renewals = max(filed.Renewals, key.Renewals)
	} else {
		o.Ring.Keys = append(o.Ring.Keys, key)
	}
	return key.Name
}

// Rename changes a block's local name.
func (o Owner) Rename(name, to string) error {
	address, ok := o.Find(name)
	if !ok {
		return NoSuchBlock(name, o.Names())
	}
	if _, taken := o.Find(to); taken || o.joining(to) != nil {
		return fmt.Errorf("you already have a site named %q: choose another name", to)
	}
	if b := o.State.BlockAt(address); b != nil {
		b.Name = to
	}
	if key := o.Ring.At(address.Host()); key != nil {
		key.Name = to
	}
	if f := o.State.Following(address); f != nil {
		f.Name = to
	}
	return nil
}

// Forget removes every trace of a block. Its other holders carry on.
func (o Owner) Forget(name string) error {
	address, ok := o.Find(name)
	if f := o.joining(name); f != nil {
		address = f.Link.Block
	} else if !ok {
		return NoSuchBlock(name, o.Names())
	}
	o.State.Unfollow(address)
	o.State.stopAwaiting(address)
	o.State.Spares = slices.DeleteFunc(o.State.Spares, func(l Link) bool { return l.Block == address })
	o.State.Blocks = slices.DeleteFunc(o.State.Blocks, func(b Block) bool { return b.Address == address })
	o.Ring.Keys = slices.DeleteFunc(o.Ring.Keys, func(k BlockKey) bool { return k.Address() == address })
	return nil
}

// Verify checks every claim and key against the network.
func (o Owner) Verify() error {
	var problems []error
	for _, b := range o.State.Blocks {
		problems = append(problems, b.Verify(o.Network))
	}
	for _, key := range o.Ring.Keys {
		problems = append(problems, key.Verify(o.Network))
	}
	return cmp.Or(problems...)
}
