package home

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/sealed"
	"lanternwick.org/wick/internal/member/store"
)

// State is what the member has told the router to do. Commands change it; it holds no block key.
type State struct {
	Version       int            `json:"version"`
	Friends       []Friend       `json:"friends,omitempty"`
	Blocks        []Block        `json:"blocks,omitempty"`
	Follows       []Following    `json:"follows,omitempty"`
	Forwards      []Forward      `json:"forwards,omitempty"`
	Nicknames     []Nickname     `json:"nicknames,omitempty"`
	Batches       []Batch        `json:"batches,omitempty"`
	Invitations   []Invitation   `json:"invitations,omitempty"`
	Subscriptions []Subscription `json:"subscriptions,omitempty"`
	// Shelved are the folders that have an agreement and are not published.
	Shelved []Path `json:"shelved,omitempty"`
	// Granted and Histories have the notices of each Grant, and Withdrawn those that the mesh should have. Update keeps all three.
	Granted   map[string]Notice  `json:"granted,omitempty"`
	Histories map[string]History `json:"histories,omitempty"`
	Withdrawn []Withdrawal       `json:"withdrawn,omitempty"`
	Losses    []Loss             `json:"losses,omitempty"`
	Recalled  Recalled           `json:"recalled,omitzero"`
	// Paper is the public key of a phrase that has never been on this disk, if there is one.
	Paper Key `json:"paper,omitzero"`
	// FormerWords are those that this router would have printed for friends who have been removed.
	FormerWords []FormerWords `json:"former_words,omitempty"`
	// Erasures are the latest that were not delivered at once.
	Erasures []Erasure `json:"erasures,omitempty"`
	// Twins has the notices that grants have had on other disks, by their ids.
	Twins map[string][]Twin `json:"twins,omitempty"`
	// Choices has those of each setting that a command has changed.
	Choices map[string]sealed.Choices `json:"choices,omitempty"`
	// TakenOver and Unscreened are only read, and mean nothing.
	Unscreened []Path     `json:"unscreened,omitempty"`
	TakenOver  []Link     `json:"taken_over,omitempty"`
	Awakened   []Awakened `json:"awakened,omitempty"`
	Undated    []Undated  `json:"undated,omitempty"`
	// Served has the hashes of those claims from backups that the router has served while they were the newest.
	Served []Key `json:"served,omitempty"`
	// Spares are the spare links that were made since the router last caught up. A revocation of their reader's other link is older than they are.
	Spares []Link `json:"spares,omitempty"`
	// Upgrading says that the grants come from a release that had none, and that FinishUpgrade has yet to run.
	Upgrading bool `json:"upgrading,omitempty"`
	// JustUpgraded says that they do, and that the router has not caught up since.
	JustUpgraded bool `json:"just_upgraded,omitempty"`
	// PutBack says that the state is known to be a copy, and that its router has not caught up since. Only a change finds that out.
	PutBack bool `json:"put_back,omitempty"`
	// Replaced is PutBack where it is certain, as a new owner or mode passes for a copy too.
	Replaced bool `json:"replaced,omitempty"`
	// Unchecked says that the state may be a snapshot, and that its router has not caught up since. Only a change finds that out.
	Unchecked bool `json:"unchecked,omitempty"`
	// JustRenewed says that the router has not caught up since it was renewed.
	JustRenewed bool `json:"just_renewed,omitempty"`

	heard map[string]bool // the grants that Heed has ended, by their ids
}

// A Friend is a router that we keep a tunnel to.
type Friend struct {
	Name      string        `json:"name"`
	ID        tunnel.PeerID `json:"id"` // fixed while the friend stays; used again after a removal
	Key       Key           `json:"key"`
	Addresses []string      `json:"addresses,omitempty"` // HOST:PORT, where HOST may be a DNS name
	// Paused says that the member may have removed the friend on another disk, so there is no tunnel until they say otherwise.
	Paused bool `json:"paused,omitempty"`
	// Unconfirmed says that the friend came by an invitation, and that the member has yet to compare their check words.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Doubted says that the directory is a copy, and that neither another friend nor the member has shown that this one is still a friend.
	Doubted bool `json:"doubted,omitempty"`
	// Custody is the public key of the words that the friend's router prints for this one.
	Custody Key `json:"custody,omitzero"`
}

// A Forward passes TCP connections or UDP datagrams from a local address to a service in the mesh.
type Forward struct {
	Listen string `json:"listen"`
	Host   string `json:"host"` // a block's full host name, never a nickname
	Port   uint16 `json:"port"`
	UDP    bool   `json:"udp,omitempty"`
	// SSH says that the member has let it carry ssh.
	SSH bool `json:"ssh,omitempty"`
}

// A Nickname lets NAME.wick stand for a block's host name on this router.
type Nickname struct {
	Name string `json:"name"`
	Host string `json:"host"`
}

// State reads the current state.
func (d *Dir) State() (*State, error) {
	state := &State{}
	if err := d.load(store.StateFile, state, stateVersion); err != nil {
		return nil, err
	}
	state.TakenOver, state.Unscreened = nil, nil
	state.presumeServed()
	// An older release's grants have no notices, and every copy of its directory must come to the same ones.
	state.account(ledger{}, func(id string) Key { return claim.Derive(d.secret, "wick first grant 1", []byte(id)) })
	state.Upgrading = state.Upgrading || state.Version < 4 && len(state.Granted) > 0 && !d.stamped()
	state.JustUpgraded = state.JustUpgraded || state.Upgrading
	state.Version = stateVersion // earlier versions only lack fields
	if err := state.check(); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", d.Path(store.StateFile), err)
	}
	return state, nil
}

func (s *State) check() error {
	var taken [tunnel.MaxPeers]bool
	for _, id := range s.peerIDs() {
		if id < 0 || id >= tunnel.MaxPeers || taken[id] {
			return fmt.Errorf("a friend or an invitation has the id %d, which is taken or out of range", id)
		}
		taken[id] = true
	}
	for i := range s.Blocks {
		if err := s.Blocks[i].check(); err != nil {
			return err
		}
	}
	for i := range s.Follows {
		if err := s.Follows[i].check(); err != nil {
			return err
		}
	}
	return nil
}

// Friend returns the friend with a name, or nil.
func (s *State) Friend(name string) *Friend {
	return find(s.Friends, func(f *Friend) bool { return f.Name == name })
}

// Peers returns the friends who are not paused.
func (s *State) Peers() []Friend {
	return slices.DeleteFunc(slices.Clone(s.Friends), func(f Friend) bool { return f.Paused })
}

// Block returns the block with a local name, or nil.
func (s *State) Block(name string) *Block {
	return find(s.Blocks, func(b *Block) bool { return b.Name == name })
}

// BlockAt returns the block with an address, or nil.
func (s *State) BlockAt(address claim.Address) *Block {
	return find(s.Blocks, func(b *Block) bool { return b.Address == address })
}

func find[T any](items []T, matches func(*T) bool) *T {
	for i := range items {
		if matches(&items[i]) {
			return &items[i]
		}
	}
	return nil
}

func (s *State) friendWith(key Key) *Friend {
	return find(s.Friends, func(f *Friend) bool { return f.Key == key })
}

// AddFriend adds a friend in place of any invitation for that name, or gives new addresses to the one with that name and key.
func (s *State) AddFriend(name string, key Key, addresses []string) error {
	if same := s.friendWith(key); same != nil {
		if same.Name != name {
			return fmt.Errorf("that card is already your friend %q: use that name to update it", same.Name)
		}
		same.Addresses, same.Paused, same.Doubted = addresses, false, false
		return nil
	}
	if s.Friend(name) != nil {
		return fmt.Errorf("your friend %q has another key: choose another name, or first run: wick friend remove %s", name, naming.Quote(name))
	}
	s.RemoveFriend(name)
	id, err := s.freeID()
	if err == nil {
		s.Friends = append(s.Friends, Friend{Name: name, ID: id, Key: key, Addresses: addresses})
	}
	return err
}

// Resolve returns the link that a host name or NICKNAME.wick stands for.
// Its errors are those of claim.ParseLink.
func (s *State) Resolve(host string) (claim.Link, error) {
	link, err := claim.ParseLink(host)
	if err == nil || errors.Is(err, claim.ErrNotMesh) {
		return link, err
	}
	labels := strings.Split(strings.TrimSuffix(strings.TrimSpace(host), "."), ".")
	name, _ := CleanNickname(labels[len(labels)-2]) // no nickname is empty
	if nickname := find(s.Nicknames, func(n *Nickname) bool { return n.Name == name }); nickname != nil {
		return claim.ParseLink(nickname.Host)
	}
	if errors.Is(err, claim.ErrHostForm) {
		err = fmt.Errorf("you have no such nickname, and %w", err)
	}
	return link, err
}
