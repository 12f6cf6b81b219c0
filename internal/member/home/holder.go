package home

import (
	"cmp"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/store"
)

// The router that invites others to serve a block is its first holder, and they are its followers.

// MaxHolders is how many followers a block may have. A herald has seats for few more.
const MaxHolders = 7

// MaxFolders is how many of a block's folders its followers copy. It bounds the work that a first holder can give them.
const MaxFolders = 32

// A Holder is a router that has been invited to serve a block too. Nothing here says where it is.
type Holder struct {
	Name string `json:"name"`
	Pass Pass   `json:"pass"`         // from its invitation
	Key  Key    `json:"key,omitzero"` // the public key of the router that used the invitation
	// Paused says that an unused invitation may have been withdrawn on another disk, so it is refused until the member resumes it.
	Paused bool `json:"paused,omitempty"`
}

// Joined reports whether the invitation has been used.
func (h Holder) Joined() bool { return h.Key != Key{} }

// Pass is a claim.Pass that is stored in hexadecimal.
type Pass claim.Pass

// MarshalText implements encoding.TextMarshaler.
func (p Pass) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Pass) UnmarshalText(text []byte) error { return decodeHex(p[:], text) }

// A Following says that this router keeps a block in step with its first holder.
// The block itself appears once that has answered.
type Following struct {
	Name   string `json:"name"` // that the block is to have
	Link   Link   `json:"link"` // with no pass
	Pass   Pass   `json:"pass"`
	Key    Key    `json:"key"`    // the secret half of Holder.Key
	Folder Path   `json:"folder"` // where the copy is
	Offer  Offer  `json:"offer,omitzero"`
	// Pending says that no holder has answered since the member joined. Until one does, the block stays as it was.
	Pending bool `json:"pending,omitempty"`
	// Declined are the ports whose copies the member has unpublished. While there is one, no copy comes to a further port:
	// the first holder may have moved the folder there.
	Declined []Port `json:"declined,omitempty"`
	// Forgotten are readers whom the first holder has lost with its disk.
	Forgotten []Reminder `json:"forgotten,omitempty"`
}

// An Offer is what the first holder publishes, without anything about its machine.
type Offer struct {
	Ports []Port `json:"ports,omitempty"`
	// Folder is the one on the lowest port. It is zero if only programs are published.
	Folder
	More  []Folder   `json:"more,omitempty"`
	Inbox InboxOffer `json:"inbox,omitzero"`
	// GivenUp is where the notice will be when the first holder gives the block up.
	GivenUp Link `json:"given_up,omitzero"`
	// GivenUpEcho is where it will be if the first holder has been renewed by then.
	GivenUpEcho Link `json:"given_up_echo,omitzero"`
	// StayDark says that its folders are not to be served while most of the mesh is out of reach.
	StayDark bool          `json:"stay_dark,omitempty"`
	Islands  store.Dropped `json:"avoids_islands,omitzero"`
	// NoSlotKeys says that no holder is to keep any.
	NoSlotKeys bool `json:"no_slot_keys,omitempty"`
}

// A Folder is one that followers copy.
type Folder struct {
	Files  Port   `json:"files,omitzero"`
	File   string `json:"file,omitempty"` // its name, if the folder is one file
	Listed bool   `json:"listed,omitempty"`
	// Ending is where the notice will be when the first holder no longer publishes it.
	Ending Link `json:"ending,omitzero"`
	// Echo is where it will be if the first holder has been renewed by then.
	Echo Link `json:"echo,omitzero"`
	// Was is its Ending from before the first holder was first renewed.
	Was Link `json:"was,omitzero"`
	// ListEnding and ListEcho are as Ending and Echo, for when it is no longer Listed.
	ListEnding Link `json:"list_ending,omitzero"`
	ListEcho   Link `json:"list_echo,omitzero"`
	// Closing and ListClosing end the folder and its list too. A first holder on an old disk can still give them.
	Closing     Closing `json:"closing,omitzero"`
	ListClosing Closing `json:"list_closing,omitzero"`
}

// endings returns where a notice would take the folder down.
func (f Folder) endings() []Link { return []Link{f.Ending, f.Echo, f.Closing.At, f.Closing.Echo} }

// listEndings returns where one would end its list.
func (f Folder) listEndings() []Link {
	return []Link{f.ListEnding, f.ListEcho, f.ListClosing.At, f.ListClosing.Echo}
}

// Identity stays the same for as long as the folder is published.
func (f Folder) Identity() Link { return cmp.Or(f.Was, f.Ending) }

// KnownBy reports whether a stored Identity, if there is one, is the folder's. Release 0.3.1 stored its Ending instead.
func (f Folder) KnownBy(stored Link) bool {
	return stored == Link{} || stored == f.Was || stored == f.Ending
}

// Awaited returns the addresses at which a claim would stop a follower from serving something.
func (o Offer) Awaited() []claim.Address {
	addresses := []claim.Address{o.GivenUp.Block, o.GivenUpEcho.Block, o.Inbox.Ending.Block, o.Inbox.Echo.Block}
	for _, folder := range o.Folders() {
		for _, at := range append(folder.endings(), folder.listEndings()...) {
			addresses = append(addresses, at.Block)
		}
	}
	return addresses
}

// Folders returns all that are offered, the lowest first.
func (o Offer) Folders() []Folder {
	return slices.DeleteFunc(append([]Folder{o.Folder}, o.More...), func(f Folder) bool { return f.Files == Port{} })
}

// WithMain returns the offer with the folder at a port as its main one, or with none.
func (o Offer) WithMain(port Port) Offer {
	folders := o.Folders()
	o.Folder, o.More = Folder{}, nil
	for _, f := range folders {
		if f.Files == port {
			o.Folder = f
		} else {
			o.More = append(o.More, f)
		}
	}
	return o
}

// A Port is where on a block a service is.
type Port struct {
	Port uint16 `json:"port"`
	UDP  bool   `json:"udp,omitempty"`
	Host byte   `json:"host_number,omitempty"`
}

// At returns the service's port.
func (s Service) At() Port { return Port{s.Port, s.UDP, s.Host} }

// Shared is all that holders tell each other of a block, but for its files.
type Shared struct {
	Claim   []byte   `json:"claim"`
	Key     Key      `json:"serving_key"`
	Links   Links    `json:"links,omitzero"`
	Holders []Holder `json:"holders,omitempty"`
	Offer   Offer    `json:"offer,omitzero"`
}

// Following returns how the router follows a block, or nil if it does not.
func (s *State) Following(block claim.Address) *Following {
	return find(s.Follows, func(f *Following) bool { return f.Link.Block == block })
}

// Unfollow leaves a block as it is now.
func (s *State) Unfollow(block claim.Address) {
	s.Follows = slices.DeleteFunc(s.Follows, func(f Following) bool { return f.Link.Block == block })
}

// CheckFirst refuses a change that the block's first holder would undo.
func (s *State) CheckFirst(b *Block) error {
	if s.Following(b.Address) != nil {
		return fmt.Errorf("this router follows another for %s: run this on the router that invited it", b.Name)
	}
	return nil
}

// HolderWith returns the holder who was given a link's pass, or nil. Its time does not depend on how near a guess is.
func (b *Block) HolderWith(link claim.Link) *Holder {
	return find(b.Holders, func(h *Holder) bool { return subtle.ConstantTimeCompare(h.Pass[:], link.Pass[:]) == 1 && !h.Paused })
}

// HoldersPass is for a router that has the serving key, and so is a holder whether or not this one knows of it.
func (b *Block) HoldersPass() claim.Pass {
	raw := claim.Derive(b.Key, "wick holders pass 1")
	return claim.Pass(raw[:])
}

// TagKey makes the entity tags of a block's folders. A download can go on only at a holder that has the same.
func (b *Block) TagKey() Key {
	return cmp.Or(b.Links.KeptTagKey, claim.Derive(b.Key, "wick folder tags 1"))
}

// IsHoldersPass reports whether a link has that pass.
func (b *Block) IsHoldersPass(link claim.Link) bool {
	pass := b.HoldersPass()
	return subtle.ConstantTimeCompare(pass[:], link.Pass[:]) == 1
}

// AdmitsHolder reports whether a link opens the port on which holders talk.
func (b *Block) AdmitsHolder(link claim.Link) bool {
	return b.HolderWith(link) != nil || b.IsHoldersPass(link)
}

// Uninvite withdraws an invitation that has not been used.
func (b *Block) Uninvite(pass Pass) {
	b.Holders = slices.DeleteFunc(b.Holders, func(h Holder) bool { return h.Pass == pass })
	if !b.Links.Main.Bare() {
		b.Links.Uninvited = pass
	}
}

// Invite returns the link with which one more router can join. It has only the secret's gate, so it cannot work out the common pass. An empty name is filled in.
func (b *Block) Invite(name string) (Holder, claim.Link, error) {
	named := func(name string) *Holder { return find(b.Holders, func(h *Holder) bool { return h.Name == name }) }
	name = cmp.Or(name, naming.Unused("second", func(name string) bool { return named(name) != nil }))
	switch h := named(name); {
	case b.Standing != Held:
		return Holder{}, claim.Link{}, fmt.Errorf("this router does not serve %s: first run \"wick rekey %s\"", b.Name, naming.Quote(b.Name))
	case h != nil && h.Joined():
		return Holder{}, claim.Link{}, fmt.Errorf("%q already holds %s: choose another name, or first run \"wick second-router remove %s %s\"", name, b.Name, naming.Quote(b.Name), naming.Quote(name))
	case h != nil:
		h.Paused = false
	case len(b.Holders) >= MaxHolders:
		return Holder{}, claim.Link{}, fmt.Errorf("a site has at most %d second routers, counting unused invitations: see \"wick second-router list\" and \"wick second-router remove\"", MaxHolders)
	default:
		random := RandomKey()
		b.Holders = append(b.Holders, Holder{Name: name, Pass: Pass(random[:])})
	}
	h := *named(name)
	return h, claim.Link{Block: b.Address, Secret: b.Links.Main.Secret.Gate(), Pass: claim.Pass(h.Pass)}, nil
}

// Join makes the router a follower, and returns the block's name here. Joining again changes only the folder.
func (o Owner) Join(invitation claim.Link, name, folder string) (string, error) {
	s, block := o.State, invitation.Block
	f := Following{Link: Link{claim.Link{Block: block, Secret: invitation.Secret}}, Pass: Pass(invitation.Pass), Key: RandomKey(), Folder: Path(folder), Pending: true}
	b, before := s.BlockAt(block), s.Following(block)
	if b != nil && before == nil && b.Standing == Held && (!b.Copied || len(b.Holders) > 0) {
		return "", fmt.Errorf("this is the first router of %s: use the invitation on another", b.Name)
	}
	if before != nil {
		name = before.Name
		if before.Pass == f.Pass {
			f.Key = before.Key
		}
	}
	if before != nil && before.Folder == f.Folder {
		f.Offer = before.Offer
	} else if before != nil && b != nil {
		b.Services = slices.DeleteFunc(b.Services, func(s Service) bool { return slices.Contains(before.Copies(), s) })
	}
	s.Unfollow(block)
	f.Name = o.NameFor(block, name)
	if b != nil && b.Standing == GivenUp { // it has no serving key, and gets all else anew
		s.Blocks = slices.DeleteFunc(s.Blocks, func(b Block) bool { return b.Address == block })
	}
	s.Follows = append(s.Follows, f)
	return f.Name, nil
}

// Invitation returns the link with which a follower visits the other holders.
func (f *Following) Invitation() claim.Link {
	return claim.Link{Block: f.Link.Block, Secret: f.Link.Secret, Pass: claim.Pass(f.Pass)}
}

// morePlace is where further folders' copies lie in the first one's. No site can have a name that starts with a dot.
const morePlace = ".wick-ports"

// Place returns the directory that has the copy of an offered folder.
func (f *Following) Place(of Folder) string {
	if of.Files == f.Offer.Files {
		return string(f.Folder)
	}
	return f.furtherPlace(of.Files)
}

func (f *Following) furtherPlace(port Port) string {
	return filepath.Join(string(f.Folder), morePlace, fmt.Sprintf("%d-%d", port.Port, port.Host))
}

// KeepPlaces returns an offer under which each copy stays where it lies, with its history. A new first holder does not know those places.
// It reads the disk only for a folder that the last offer lacked.
func (f *Following) KeepPlaces(offer Offer) Offer {
	has := func(folders []Folder, port Port) bool {
		return slices.ContainsFunc(folders, func(of Folder) bool { return of.Files == port })
	}
	isFurther := func(of Folder) bool {
		return has(f.Offer.More, of.Files) || of.Files != (Port{}) && slices.Contains(f.Places(), f.furtherPlace(of.Files))
	}
	if has(offer.Folders(), f.Offer.Files) {
		return offer.WithMain(f.Offer.Files)
	} else if !isFurther(offer.Folder) {
		return offer
	}
	return offer.WithMain(append(slices.DeleteFunc(offer.Folders(), isFurther), Folder{})[0].Files)
}

// Places returns where the disk has copies, also of folders that are no longer offered.
func (f *Following) Places() []string {
	places, more := []string{string(f.Folder)}, filepath.Join(string(f.Folder), morePlace)
	entries, _ := os.ReadDir(more) // most have none
	for _, entry := range entries {
		places = append(places, filepath.Join(more, entry.Name()))
	}
	return places
}

// Copy returns the service that publishes the copy of an offered folder.
func (f *Following) Copy(of Folder) Service {
	return Service{Port: of.Files.Port, Host: of.Files.Host, Folder: filepath.Join(f.Place(of), of.File), OneFile: of.File != "", Listed: of.Listed}
}

// Copies returns those of all the folders.
func (f *Following) Copies() (services []Service) {
	for _, folder := range f.Offer.Folders() {
		services = append(services, f.Copy(folder))
	}
	return services
}

// noteDeclined keeps Declined true. The block may be nil.
func (f *Following) noteDeclined(b *Block) {
	if b == nil || f.Pending {
		return
	}
	for _, service := range f.Copies() {
		switch at := slices.Index(f.Declined, service.At()); {
		case at < 0 && !slices.ContainsFunc(b.Services, service.SamePort):
			f.Declined = append(f.Declined, service.At())
		case at >= 0 && slices.Contains(b.Services, service):
			f.Declined = slices.Delete(f.Declined, at, at+1)
		}
	}
}

// heed stops serving what the mesh says the first holder has taken down. The block may be nil.
func (f *Following) heed(b *Block, mesh Mesh) {
	has := func(at Link) bool { return at != Link{} && mesh.Has(at.Block) }
	givenUp := has(f.Offer.GivenUp) || has(f.Offer.GivenUpEcho)
	ended := func(folder Folder) bool { return givenUp || slices.ContainsFunc(folder.endings(), has) }
	for _, folder := range f.Offer.Folders() {
		if b != nil && ended(folder) && slices.Contains(b.Services, f.Copy(folder)) {
			b.Unpublish(f.Copy(folder))
		}
	}
	heedList := func(folder *Folder) {
		if !slices.ContainsFunc(folder.listEndings(), has) {
			return
		}
		if b != nil {
			if at := slices.Index(b.Services, f.Copy(*folder)); at >= 0 {
				b.Services[at].Listed = false
			}
		}
		folder.Listed, folder.ListEnding, folder.ListEcho, folder.ListClosing = false, Link{}, Link{}, Closing{}
	}
	heedList(&f.Offer.Folder)
	for i := range f.Offer.More {
		heedList(&f.Offer.More[i])
	}
	f.Offer.More = slices.DeleteFunc(f.Offer.More, ended)
	if ended(f.Offer.Folder) {
		f.Offer.Folder = Folder{}
	}
	if has(f.Offer.Inbox.Ending) || has(f.Offer.Inbox.Echo) {
		f.Offer.Inbox = InboxOffer{}
	}
	if givenUp {
		f.Offer = (Offer{})
		if b != nil && b.Standing == Held {
			b.Standing = Superseded // to give it up would give a notice, which observers could pair with the first holder's
		}
	}
}

// givingUp returns the notice that stops a block's followers, for one of the block's own. That would not do, as it is also given for a block that is forgotten.
func (b *Block) givingUp(n Notice) Notice { return claim.Derive(n, "wick given up 1", b.Claim[:]) }

// leads returns the oldest notice of a block whose first holder this router is.
func (s *State) leads(b *Block) (_ Notice, ok bool) {
	n, ok := s.oldest(blockID(b.Address))
	return n, ok && s.Following(b.Address) == nil
}

// GiveUp stops serving a block, here and at its followers. An old disk may not know all of those.
func (s *State) GiveUp(b *Block) {
	if n, ok := s.leads(b); ok {
		g := Grant{Notice: n, History: History{Parted: s.Histories[blockID(b.Address)].Parted}}
		for _, n := range g.owed() {
			s.Withdrawn = append(s.Withdrawn, Withdrawal{Notice: b.givingUp(n), StayDark: b.StayDark})
		}
	}
	b.Standing = GivenUp
}

// OfferOf returns what a block's first holder publishes.
func (o Owner) OfferOf(b *Block) (offer Offer) {
	if f := o.State.Following(b.Address); f != nil {
		return f.Offer
	}
	offer.Inbox, offer.NoSlotKeys = o.inboxOffer(b), b.NoSlotKeys
	for _, service := range slices.SortedFunc(slices.Values(b.Services), func(x, y Service) int {
		return cmp.Or(cmp.Compare(x.Host, y.Host), cmp.Compare(x.Port, y.Port))
	}) {
		offer.Ports = append(offer.Ports, service.At())
		if service.Folder == "" || len(offer.More) == MaxFolders-1 {
			continue
		}
		offer.StayDark = b.StayDark
		folder := Folder{Files: service.At(), Listed: service.Listed}
		if service.OneFile {
			folder.File = filepath.Base(service.Folder)
		}
		id := serviceID(b.Address, service)
		folder.Ending, folder.Echo = o.endingsOf(id)
		if folder.Listed {
			folder.ListEnding, folder.ListEcho = o.endingsOf(grantID(listOpening, id))
		}
		if parted := o.State.Histories[id].Parted; len(parted) > 0 {
			folder.Was.Block = parted[0].Address(o.Network)
		}
		if offer.Files == (Port{}) {
			offer.Folder = folder
		} else {
			offer.More = append(offer.More, folder)
		}
	}
	return offer
}

// endingsOf returns where a grant's notice will be, and where its echo.
func (o Owner) endingsOf(id string) (ending, echo Link) {
	if notice, ok := o.State.oldest(id); ok {
		ending.Block, echo.Block = notice.Address(o.Network), o.State.Granted[id].echo().Address(o.Network)
	}
	return ending, echo
}

// Share returns what the other holders may know of a block. That leaves out the key which makes
// readers' links, and unused invitations.
func (o Owner) Share(b *Block) Shared {
	c := b.Clone()
	c.Links.ReaderKey = Key{}
	offer := o.OfferOf(b)
	if n, ok := o.State.leads(b); ok {
		offer = o.withClosings(b, n, offer)
		offer.GivenUp.Block = b.givingUp(n).Address(o.Network)
		offer.GivenUpEcho.Block = b.givingUp(o.State.Granted[blockID(b.Address)].echo()).Address(o.Network)
	}
	return Shared{c.Claim[:], Key(c.Key), c.Links, slices.DeleteFunc(c.Holders, func(h Holder) bool { return !h.Joined() }), offer}
}

var errShared = errors.New("another router has sent something that is not valid")

// Take brings a followed block into step. Whatever the other holder says, it publishes nothing but
// the copies, takes no older claim, and lets in no link that this router knows to be revoked.
func (o Owner) Take(block claim.Address, shared Shared) error {
	f, here := o.State.Following(block), o.State.BlockAt(block)
	if f == nil || here != nil && here.Standing == GivenUp {
		return errors.New("this router no longer follows the site")
	}
	b := Block{Name: f.Name, Address: block, Legs: DefaultLegs}
	if here != nil {
		b = here.Clone()
	}
	revoked, readerKey := b.Links.Revoked, b.Links.ReaderKey
	copy(b.Claim[:], shared.Claim)
	b.Key, b.Copied, b.Standing, b.Links, b.Holders = claim.ServingKey(shared.Key), true, Held, shared.Links, shared.Holders
	if here != nil && here.Links.Main == b.Links.Main {
		b.Links.ReaderKey = readerKey
		for _, link := range revoked {
			b.Links.revoke(link)
		}
		b.Links.raiseTally(here.Links.Tally)
	}
	old, served := f.Copies(), slices.Clone(b.Services)
	if f.Pending { // it would otherwise go on serving files that nothing keeps in step
		b.Services = slices.DeleteFunc(b.Services, func(s Service) bool { return s.Target == "" })
		b.Paused, b.InboxKeys, old = nil, InboxKeys{}, nil
		if here != nil && here.Claim != b.Claim { // its programs may have been dropped under the newer claim
			b.PausePorts()
		}
	}
	taken := *f
	taken.Offer, taken.Pending = shared.Offer, false
	// What this router's member has unpublished, or put in the copy's place, stays so.
	copies := taken.Copies()
	b.Services = slices.DeleteFunc(b.Services, func(s Service) bool { return slices.Contains(old, s) && !slices.Contains(copies, s) })
	for _, service := range copies {
		if (len(f.Declined) == 0 || slices.ContainsFunc(served, service.SamePort)) && !slices.Contains(old, service) && !slices.ContainsFunc(b.Services, service.SamePort) {
			b.Publish(service)
		}
	}
	if here != nil && here.Claim.Beats(&b.Claim) {
		return errShared
	} else if err := cmp.Or(shared.Offer.check(), b.Verify(o.Network)); err != nil {
		return fmt.Errorf("%w: %w", errShared, err)
	}
	taken.noteForgotten(here, &b)
	*f = taken
	if here != nil {
		*here = b
	} else {
		o.State.Blocks = append(o.State.Blocks, b)
	}
	return nil
}

func (o Offer) check() error {
	folders := o.Folders()
	if len(folders) > MaxFolders {
		return fmt.Errorf("a second router copies at most %d folders", MaxFolders)
	}
	for i, f := range folders {
		if f.File != "" && (!filepath.IsLocal(f.File) || filepath.Base(f.File) != f.File || f.File[0] == '.') || f.Files.UDP ||
			slices.ContainsFunc(folders[:i], func(other Folder) bool { return other.Files == f.Files }) {
			return fmt.Errorf("%q cannot be published on port %d", f.File, f.Files.Port)
		}
	}
	return nil
}

func (b *Block) checkHolders() error {
	if len(b.Holders) > MaxHolders {
		return fmt.Errorf("site %q has more than %d second routers", b.Name, MaxHolders)
	}
	for _, h := range b.Holders {
		if err := naming.Check("second router", h.Name); err != nil {
			return err
		}
		if h.Pass == (Pass{}) {
			return fmt.Errorf("second router %q has no pass", h.Name)
		}
	}
	return nil
}

func (f *Following) check() error {
	if !filepath.IsAbs(string(f.Folder)) || f.Key == (Key{}) {
		return fmt.Errorf("the followed site %q lacks its folder or key", f.Name)
	}
	return f.Offer.check()
}
