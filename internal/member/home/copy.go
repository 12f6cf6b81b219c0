package home

import (
	"cmp"
	"slices"
)

// A copy of a block, as a backup brings it, may be stale or meant for another machine.
// What it would publish stays paused unless that can be ruled out.

// Pause stops all of a block's services and readers' links until Resume.
func (b *Block) Pause() {
	b.PausePorts()
	for i := range b.Paused {
		b.Paused[i].Insist = false // that was said of another machine's program
	}
	b.Links.pause()
}

// PausePorts stops all of a block's services until Resume.
func (b *Block) PausePorts() { b.Paused, b.Services = slices.Concat(b.Paused, b.Services), nil }

// Hide takes back every choice that makes a block's owner easier to find, or tells its guard more. Resume does not bring those back.
func (b *Block) Hide() { b.Legs, b.WideLeg, b.Depot = DefaultLegs, false, false }

// Resume publishes every paused service, reader's link and invitation.
func (b *Block) Resume() {
	b.Services, b.Paused = b.AllServices(), nil
	for i := range b.Links.Readers {
		b.Links.Readers[i].Paused = false
	}
	for i := range b.Holders {
		b.Holders[i].Paused = false
	}
}

// HasPaused reports whether Resume would change anything.
func (b *Block) HasPaused() bool {
	return len(b.Paused) > 0 || slices.ContainsFunc(b.Links.Readers, func(r Reader) bool { return r.Paused }) ||
		slices.ContainsFunc(b.Holders, func(h Holder) bool { return h.Paused })
}

// Follow takes back from a copy what the original has unpublished, revoked or hidden since.
func (b *Block) Follow(original *Block) {
	b.Legs, b.StayDark, b.WideLeg = original.Legs, original.StayDark, b.WideLeg && original.WideLeg
	b.Depot, b.NoSlotKeys = b.Depot && original.Depot, b.NoSlotKeys || original.NoSlotKeys
	b.pauseBut(original.Services)
	for _, link := range original.Links.Revoked {
		if link.Secret == b.Links.Main.Secret {
			b.Links.revoke(link)
		}
	}
	for i := range b.Links.Readers {
		r := &b.Links.Readers[i]
		r.Paused = r.Paused || original.ReaderOf(r.Link.Link) == ""
	}
}

// pauseBut pauses every service but those that are known to be wanted.
func (b *Block) pauseBut(wanted []Service) {
	for _, service := range slices.Clone(b.Services) {
		if !slices.Contains(wanted, service) {
			b.pausePort(service)
		}
	}
}

// pausePort pauses whatever is published on a service's port.
func (b *Block) pausePort(port Service) {
	if at := slices.IndexFunc(b.Services, port.SamePort); at >= 0 {
		b.Paused = append(b.Paused, b.Services[at])
		b.Services = slices.Delete(b.Services, at, at+1)
	}
}

// ResumeAs is Resume that leaves a port paused unless a copy of the block which is up to date has it.
func (b *Block) ResumeAs(recent *Block) {
	wanted := slices.Concat(b.Services, recent.Services, recent.Paused)
	b.Resume()
	b.pauseBut(wanted)
}

// Clone returns a copy that shares nothing with b.
func (b *Block) Clone() Block {
	c := *b
	c.Services, c.Paused = slices.Clone(b.Services), slices.Clone(b.Paused)
	c.Links.Readers, c.Links.Revoked = slices.Clone(b.Links.Readers), slices.Clone(b.Links.Revoked)
	c.Links.Ended, c.Holders = slices.Clone(b.Links.Ended), slices.Clone(b.Holders)
	c.Links.Left, c.GaveNoList = slices.Clone(b.Links.Left), slices.Clone(b.GaveNoList)
	return c
}

// AddBlock makes the router a holder of another's claim, and returns the block as it stands here.
// Of a block that is already here it keeps the better claim, and publishes no further port.
// The ports that it had under a worse claim may have been dropped since, so they are paused unless the other publishes them.
func (o Owner) AddBlock(other Block) *Block {
	other.Copied, other.Holders = true, nil // they follow the router that invited them
	b := o.State.BlockAt(other.Address)
	if b == nil {
		other.Name = o.NameFor(other.Address, other.Name)
		o.State.Blocks = append(o.State.Blocks, other)
		return &o.State.Blocks[len(o.State.Blocks)-1]
	}
	tagKey := b.Links.KeptTagKey // which goes with the claim
	// If it has joined with release 0.3.1, a follower has no count of renewals, and only its claim says that its links are the later.
	uncounted := o.State.Following(b.Address) != nil && !b.Links.Main.Bare() && b.Links.Renewals() == 0
	if !uncounted || other.Links.Renewals() == 0 || other.Links.Main == b.Links.Main || !b.Claim.Beats(&other.Claim) {
		b.Links.merge(other.Links)
	}
	switch {
	case other.Claim.Beats(&b.Claim):
		b.Claim, b.Key, b.Copied, b.Standing = other.Claim, other.Key, true, other.Standing
		tagKey = other.Links.KeptTagKey
		if o.State.Following(b.Address) == nil {
			b.Holders = nil // that claim may have retired some
			b.pauseBut(other.Services)
		}
		b.Links.Public = !b.Links.Main.Bare() && other.Public()
	case other.Claim == b.Claim: // under one claim, a block can only have gone from unlisted to public
		b.Links.Public = b.Links.Public || other.Links.Public
		tagKey = cmp.Or(tagKey, other.Links.KeptTagKey)
	}
	b.Links.KeptTagKey, b.InboxKeys = tagKey, cmp.Or(b.InboxKeys, other.InboxKeys)
	for _, service := range other.AllServices() {
		if !slices.ContainsFunc(b.AllServices(), service.SamePort) {
			b.Paused = append(b.Paused, service)
		}
	}
	return b
}
