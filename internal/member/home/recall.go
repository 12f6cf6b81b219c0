package home

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/sealed"
)

// Recalled is what a router has made of the sealed copies at its friends: journal/sealed-copies.md.
// It stays empty on a disk that was never put back or renewed.
type Recalled struct {
	// Seen has the endings of the items from other disks that have been dealt with. None returns a second time.
	Seen []Link `json:"seen,omitempty"`
	// Waiting are the items of blocks that are not on this router, or not with those links.
	Waiting []sealed.Item `json:"waiting,omitempty"`
	Remarks []Remark      `json:"remarks,omitempty"`
	Former  FormerCopy    `json:"former,omitzero"`
}

// A Remark tells the member of something that has not simply returned paused. It is shown for as long as a Loss.
type Remark struct {
	Text string `json:"text"`
	At   Moment `json:"at"`
	// Absent is a block whose return ends the remark.
	Absent Link `json:"absent,omitzero"`
	// Setting is one whose next change ends it, from the value Here.
	Setting string `json:"setting,omitempty"`
	Here    string `json:"here,omitempty"`
	// Until is the id of a grant, name or address that ends it: see State.fulfils.
	Until string `json:"until,omitempty"`
}

// A FormerCopy is the sealed copy from before a renewal, until every friend has been asked for it.
type FormerCopy struct {
	Key Key `json:"key"`
	// Notices were those of the router's grants then. Their items are no news.
	Notices []Notice `json:"notices,omitempty"`
	Asked   []Key    `json:"asked,omitempty"`
}

// keepFormerCopy comes before a renewal. A router that has not run since the last one has no copy under its present key.
func (s *State) keepFormerCopy(secret Key) {
	former := &s.Recalled.Former
	if !s.JustRenewed || former.Key == (Key{}) {
		*former = FormerCopy{Key: Key(sealed.KeyOf(secret))}
	}
	for _, g := range s.Grants() {
		former.Notices = append(former.Notices, g.own()...)
	}
}

// Recall takes in the items that a friend has given back, and reports whether the state has changed. The router must
// have heeded the mesh. With no items and no friend, it only looks again at those that are waiting.
func (d *Dir) Recall(from Key, items []sealed.Item, mesh Mesh) (changed bool, _ error) {
	state, err := d.State()
	if err != nil || !state.recall(from, items, mesh) {
		return false, err
	}
	return true, d.Update(func(s *State) error { s.recall(from, items, mesh); return nil })
}

// A recollection is one pass over some items.
type recollection struct {
	*State
	mesh Mesh
	// own has the endings that this disk has given out or dealt with, and withdrawn those whose notices it owes.
	own, withdrawn map[claim.Address]bool
	renewals       map[claim.Address]int // the latest among each block's waiting readers
	learnt         bool
}

func (s *State) recall(from Key, items []sealed.Item, mesh Mesh) (changed bool) {
	r := recollection{State: s, mesh: mesh, own: map[claim.Address]bool{}, withdrawn: map[claim.Address]bool{}}
	if len(items) > 0 {
		for _, item := range s.Items(mesh.Network) {
			r.own[item.Ending] = true
		}
	}
	waiting, twins := s.Recalled.Waiting, r.takeTwins(items)
	items = slices.DeleteFunc(slices.Clone(items), func(item sealed.Item) bool {
		return !hasEnding(item) || item.IsNotice() || r.own[item.Ending] || r.ended(item.Ending)
	})
	if len(items)+len(waiting) > 0 {
		r.learnOwn()
	}
	s.Recalled.Waiting, r.renewals = nil, map[claim.Address]int{}
	for _, item := range waiting {
		if renewals, _ := splitReader(item); item.Kind == sealed.Reader {
			r.renewals[item.Block] = max(r.renewals[item.Block], renewals)
		}
	}
	for _, item := range waiting {
		r.take(item, true)
	}
	changed = twins || len(s.Recalled.Waiting) != len(waiting)
	for _, item := range items {
		if !r.own[item.Ending] && r.take(item, false) {
			r.own[item.Ending], changed = true, true
		}
	}
	return s.noteAsked(from) || changed
}

// hasEnding leaves out the items that only Compare and RecallSettings can put in order.
func hasEnding(item sealed.Item) bool { return item.Ending != claim.Address{} }

// learnOwn takes a key operation for each notice that the router has ever had, so it runs only if there may be news.
func (r *recollection) learnOwn() {
	if r.learnt {
		return
	}
	r.learnt = true
	notices := slices.Clone(r.Recalled.Former.Notices)
	for _, g := range r.Grants() {
		notices = append(notices, g.Former...)
	}
	for _, n := range notices {
		r.own[n.Address(r.mesh.Network)] = true
	}
	for _, seen := range r.Recalled.Seen {
		r.own[seen.Block] = true
	}
	for _, w := range slices.Concat(r.Withdrawn, r.ledger().links) {
		r.withdrawn[w.Notice.Address(r.mesh.Network)] = true
	}
}

func (r *recollection) ended(at claim.Address) bool {
	return at != claim.Address{} && (r.withdrawn[at] || r.mesh.Has(at))
}

func (s *State) noteAsked(friend Key) bool {
	former := &s.Recalled.Former
	if former.Key == (Key{}) || friend == (Key{}) || slices.Contains(former.Asked, friend) {
		return false
	}
	former.Asked = append(former.Asked, friend)
	if !slices.ContainsFunc(s.Friends, func(f Friend) bool { return !slices.Contains(former.Asked, f.Key) }) {
		*former = FormerCopy{}
	}
	return true
}

// What becomes of an item.
type fate int

const (
	outdated fate = iota // it will be so whenever it comes
	waits
	taken
)

// take deals with an item that this disk has not made, and reports whether that has left a trace.
func (r *recollection) take(item sealed.Item, waited bool) bool {
	outcome := taken
	switch b := r.BlockAt(item.Block); {
	case r.ended(item.Ending) || r.ended(item.Within):
		outcome = outdated
	case item.Kind == sealed.Friend:
		r.takeFriend(item)
	case isShortcut(item):
		outcome = r.takeShortcut(item, waited)
	case item.Kind == sealed.Invitation:
		r.remark(Remark{Text: fmt.Sprintf("A later invitation for %s does not work on this disk. Make another with \"wick invite %s\".", item.Name, naming.Quote(item.Name))})
	case item.Kind == sealed.Opening && (b == nil || b.Public() || item.Ending != b.openingEnding()):
		outcome = outdated
	case item.Kind == sealed.Opening:
		r.remark(Remark{Text: fmt.Sprintf("Making %s public waits for your word: wick claim %s --public", b.Name, naming.Quote(b.Name))})
	case b == nil && (item.Kind == sealed.Holder || !waited && r.own[item.Within] && !r.awaits(item.Block)):
		outcome = outdated // a rekey will shut the holder off, or the member has forgotten the block here
	case b == nil:
		outcome = waits
		if item.Kind == sealed.Block && !waited {
			r.remarkAbsent(item)
		}
	case item.Kind == sealed.Port:
		r.takePort(b, item)
	case r.Following(b.Address) != nil: // its first holder decides the rest
	case item.Kind == sealed.Erasure:
		r.takeErasure(b, item)
	case item.Kind == sealed.Reader:
		outcome = r.takeReader(b, item, waited)
	case item.Kind == sealed.Holder:
		outcome = r.takeHolder(b, item)
	}
	switch outcome {
	case waits:
		r.Recalled.Waiting = append(r.Recalled.Waiting, item)
	case taken:
		r.see(item)
	case outdated:
	}
	return outcome != outdated
}

func (s *State) see(item sealed.Item) {
	s.Recalled.Seen = append(s.Recalled.Seen, Link{claim.Link{Block: item.Ending}})
}

// awaits reports whether a block's own item is waiting.
func (s *State) awaits(block claim.Address) bool { return s.awaitedName(block) != "" }

// awaitedName returns the name that a block had on a later disk, or "".
func (s *State) awaitedName(block claim.Address) string {
	if item := find(s.Recalled.Waiting, func(i *sealed.Item) bool { return i.Kind == sealed.Block && i.Block == block }); item != nil {
		return item.Name
	}
	return ""
}

// awaitedNames returns those of the member's own blocks that a later disk had, and this one lacks.
func (s *State) awaitedNames() (names []string) {
	for _, item := range s.Recalled.Waiting {
		if item.Kind == sealed.Block && item.Data != followedBlock {
			names = append(names, item.Name)
		}
	}
	return names
}

// awaitedHiding returns the options that hid a block better on a later disk, if it is awaited.
func (s *State) awaitedHiding(block claim.Address, mesh Mesh) (stayDark, noSlotKeys bool) {
	for _, item := range s.Recalled.Waiting {
		if item.Kind == sealed.Block && item.Block == block {
			later := optionsIn(item, func(at claim.Address) bool { return mesh.Has == nil || mesh.Has(at) })
			stayDark, noSlotKeys = stayDark || later.StayDark, noSlotKeys || later.NoSlotKeys
		}
	}
	return stayDark, noSlotKeys
}

// awaitsInbox reports whether a block had an inbox on a later disk.
func (s *State) awaitsInbox(block claim.Address) bool {
	return slices.ContainsFunc(s.Recalled.Waiting, func(i sealed.Item) bool {
		var service Service
		return i.Kind == sealed.Port && i.Block == block && json.Unmarshal([]byte(i.Name), &service) == nil && service.IsInbox()
	})
}

// stopAwaiting is for a block that the member forgets.
func (s *State) stopAwaiting(block claim.Address) {
	s.Recalled.Waiting = slices.DeleteFunc(s.Recalled.Waiting, func(item sealed.Item) bool {
		if item.Block == block {
			s.see(item)
		}
		return item.Block == block
	})
}

func (s *State) remark(r Remark) {
	r.At = momentOf(time.Now())
	s.Recalled.Remarks = append(slices.DeleteFunc(s.Recalled.Remarks, func(old Remark) bool {
		return old.Text == r.Text || r.Setting != "" && old.Setting == r.Setting
	}), r)
}

// keepRemarks drops those that need not be shown any more.
func (s *State) keepRemarks(now time.Time) {
	s.Recalled.Remarks = slices.DeleteFunc(s.Recalled.Remarks, func(r Remark) bool {
		return r.At < momentOf(now.Add(-lossShown)) || strings.HasPrefix(r.Text, linksAwait) && !slices.ContainsFunc(s.Recalled.Waiting, isShortcut) ||
			r.Until != "" && s.fulfils(r.Until) || r.Absent != Link{} && (!s.awaits(r.Absent.Block) || s.BlockAt(r.Absent.Block) != nil)
	})
}

func (s *State) remarkAbsent(block sealed.Item) {
	text := fmt.Sprintf("The site %s is not on this router. \"wick keys recover\" and \"wick rekey %s\" bring it back with its ports and readers.", block.Name, naming.Quote(block.Name))
	if block.Data == followedBlock {
		text = fmt.Sprintf("This router no longer follows %s. Ask its first router to invite it again.", block.Name)
	}
	s.remark(Remark{Text: text, Absent: Link{claim.Link{Block: block.Block}}})
}

func (r *recollection) takeFriend(item sealed.Item) {
	key, details, ok := friendIn(item)
	if !ok {
		return
	}
	if r.addTwin(friendID(key), Twin{Notice: item.EndingKey}); r.friendWith(key) != nil {
		return
	}
	name := r.unusedFriendName(item.Name)
	if err := r.AddFriend(name, key, details.Addresses); err != nil {
		r.remark(Remark{Text: fmt.Sprintf("The friend %s has not returned, since %v.", item.Name, err)})
		return
	}
	f := r.Friend(name)
	f.Paused, f.Unconfirmed = true, details.Unconfirmed
}

// serviceIn reads a port's item, less the openings that have ended.
func (r *recollection) serviceIn(item sealed.Item) (service Service, ok bool) {
	if json.Unmarshal([]byte(item.Name), &service) != nil || service.malformed() {
		return service, false
	}
	endings := item.Data
	for _, opening := range openings {
		if open := opening.of(&service); *open {
			var at claim.Address
			endings = endings[copy(at[:], endings):]
			*open = !r.ended(at)
		}
	}
	return service, true
}

// takePort leaves a published port alone, which the member may just have asked for. A paused one gives way.
func (r *recollection) takePort(b *Block, item sealed.Item) {
	service, ok := r.serviceIn(item)
	if !ok {
		return
	}
	r.addTwin(serviceID(b.Address, service), Twin{Notice: item.EndingKey})
	switch here := find(b.AllServices(), func(s *Service) bool { return s.SamePort(service) }); {
	case service.IsInbox() && b.InboxKeys == (InboxKeys{}):
		r.remark(Remark{Text: fmt.Sprintf("The inbox of %s has not returned, since it needs the site's key. Run \"wick inbox %s --as %s\".",
			b.Name, naming.Quote(string(service.Inbox.Folder)), naming.Quote(b.Name))})
	case here != nil && here.manner() == service.manner():
	case here == nil || slices.Contains(b.Paused, *here):
		b.Paused = append(slices.DeleteFunc(b.Paused, service.SamePort), service)
	case serviceID(b.Address, *here) == serviceID(b.Address, service):
		r.remark(Remark{Text: fmt.Sprintf("%s had %q with other options, but keeps those that this disk has.", b.Name, describePort(service))})
	default:
		r.remark(Remark{Text: fmt.Sprintf("%s had %q, but keeps what this disk has on that port.", b.Name, describePort(service))})
	}
}

func splitReader(item sealed.Item) (renewals int, wrapped string) {
	var count [4]byte
	wrapped = item.Data[copy(count[:], item.Data):]
	return int(binary.BigEndian.Uint32(count[:])), wrapped
}

// mayBeRevoked reports whether a reader with older links may have been revoked under later ones, where those who stayed have items of their own.
func (r *recollection) mayBeRevoked(b *Block, name string, renewals int) bool {
	return renewals < r.renewals[b.Address] || b.revokedIn(r.mesh, b.Links.derived(b.Links.ReaderKey, name, 0))
}

// takeReader goes by the name alone only for an item that has waited. Any other with older links may be this disk's own.
func (r *recollection) takeReader(b *Block, item sealed.Item, waited bool) fate {
	renewals, wrapped := splitReader(item)
	link, same := b.unsealedLink(r.mesh.Network, item, wrapped)
	switch {
	case naming.Check("reader", item.Name) != nil:
		return outdated
	case !same && renewals > b.Links.Renewals(), link.Bare(): // for the rekey that brings those links
		return waits
	case !same && (!waited || r.mayBeRevoked(b, item.Name, renewals)), same && (slices.Contains(b.Links.Revoked, link) || b.revokedIn(r.mesh, link)):
		return outdated
	case same && b.Links.readerWith(link) == nil:
		b.Links.Readers = append(b.Links.Readers, Reader{Name: item.Name, Link: link, Paused: true})
	case !same && b.Links.reader(item.Name) == nil:
		b.issue(item.Name, r.mesh)
		b.Links.reader(item.Name).Paused = true
	}
	return taken
}

// takeHolder pauses no follower that has joined, since it has the serving key whatever this router says.
func (r *recollection) takeHolder(b *Block, item sealed.Item) fate {
	secret, same := sealed.Unwrap(b.Key[:], item.Ending, item.Data)
	if !same || len(secret) != len(Pass{})+len(Key{}) || naming.Check("second router", item.Name) != nil {
		return outdated
	}
	h := Holder{Pass: Pass(secret), Key: Key(secret[len(Pass{}):])}
	r.addTwin(invitationID(h.Pass), Twin{Notice: item.EndingKey})
	switch here := find(b.Holders, func(other *Holder) bool { return other.Pass == h.Pass }); {
	case here != nil:
		here.Key = cmp.Or(here.Key, h.Key)
		here.Paused = here.Paused && !here.Joined()
	case len(b.Holders) >= MaxHolders:
		r.remark(Remark{Text: fmt.Sprintf("The second router %s of %s has not returned, since a site has at most %d.", item.Name, b.Name, MaxHolders)})
	default:
		h.Name = naming.Unused(item.Name, func(name string) bool {
			return slices.ContainsFunc(b.Holders, func(other Holder) bool { return other.Name == name })
		})
		h.Paused = !h.Joined()
		b.Holders = append(b.Holders, h)
	}
	return taken
}
