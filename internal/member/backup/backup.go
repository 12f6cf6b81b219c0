// Package backup moves a member's blocks between routers, as JSON inside an age file.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"
	"filippo.io/age/armor"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/member/store"
)

const (
	kind    = "wick backup"
	version = 7        // 1 lacks links and the origin, 2 the keys of links, 3 their eras and tag keys, 4 inboxes, 5 salts, tallies and whose the seeds are, and 6 Undated
	maxSize = 64 << 20 // about 80,000 blocks
)

// Errors from Open.
var (
	ErrNotBackup = errors.New(`this is not a file made by "wick backup"`)
	ErrWrongKey  = errors.New("the passphrase or key does not open this backup")
)

// Backup is what a backup holds. The router's identity and friends are no part of it,
// so restoring one never makes two routers the same.
type Backup struct {
	Kind      string          `json:"kind"`
	Version   int             `json:"version"`
	Network   string          `json:"network"`
	Origin    Origin          `json:"origin,omitzero"`
	Seeds     []phrase.Seed   `json:"seeds,omitempty"`
	Keys      []home.BlockKey `json:"keys,omitempty"`
	Blocks    []home.Block    `json:"blocks,omitempty"`
	Nicknames []home.Nickname `json:"nicknames,omitempty"`
	// Removed and Own are the Keyring's. They say that the Seeds may be somebody else's.
	Removed bool     `json:"removed,omitempty"`
	Own     home.Key `json:"own,omitzero"`
	// Followed names the blocks that the router served by invitation. Only a new invitation brings those back.
	Followed []string `json:"followed,omitempty"`
	// Undated marks the claims that must not reach the mesh before their router has news.
	Undated []home.Undated `json:"undated,omitempty"`
}

// Of collects a backup. With names it holds just those blocks, and no seed, which would own all the others.
func Of(network string, state *home.State, ring *home.Keyring, names []string) (*Backup, error) {
	b := &Backup{Kind: kind, Version: version, Network: network}
	owner := home.Owner{Network: claim.NetworkNamed(network), State: state, Ring: ring}
	if len(names) == 0 {
		names, b.Seeds, b.Nicknames = owner.OwnNames(), ring.Seeds, state.Nicknames
		b.Removed, b.Own = ring.Removed, ring.Own
		for _, f := range state.Follows {
			b.Followed = append(b.Followed, f.Name)
		}
	}
	for _, name := range names {
		switch key, err := owner.Key(name); {
		case err == nil:
			b.Keys = append(b.Keys, key)
		case !errors.Is(err, home.ErrNoKey):
			return nil, err
		}
		if block := state.Block(name); block != nil {
			kept := block.Clone()
			kept.Holders = slices.DeleteFunc(kept.Holders, func(h home.Holder) bool { return h.Paused }) // the format has no such invitation
			b.Blocks = append(b.Blocks, kept)
			if undated := state.Withheld(block); undated != nil {
				b.Undated = append(b.Undated, *undated)
			}
		}
	}
	if len(b.Undated) == 0 {
		b.Version = 6 // which release 0.7.0 can restore
	}
	return b, b.verify()
}

// Keyring returns the backup's seeds and block keys.
func (b *Backup) Keyring() *home.Keyring {
	return &home.Keyring{Seeds: b.Seeds, Keys: b.Keys, Removed: b.Removed, Own: b.Own}
}

// Restored tells what became of one block.
type Restored struct {
	Name, NameInBackup, Host string
	Block                    *home.Block // nil if the backup has only its key
}

// Restore adds the backup to a router, and takes nothing away from it but revoked links. Vet comes first.
func (b *Backup) Restore(owner home.Owner) []Restored {
	var restored []Restored
	owner.AddSeeds(b.Keyring())
	for _, block := range b.Blocks {
		had := owner.State.BlockAt(block.Address)
		isNew := had == nil || had.Claim != block.Claim
		here := owner.AddBlock(block.Clone()).Clone()
		if undated := (&home.State{Undated: b.Undated}).Withheld(&here); undated != nil && isNew && here.Claim == block.Claim {
			owner.State.Undated = append(owner.State.Undated, *undated)
		}
		restored = append(restored, Restored{here.Name, block.Name, here.Host(), &here})
	}
	for _, key := range b.Keys {
		if name := owner.AddKey(key); owner.State.Block(name) == nil {
			restored = append(restored, Restored{name, key.Name, owner.Link(name).Host(), nil})
		}
	}
	for _, nickname := range b.Nicknames {
		if !slices.ContainsFunc(owner.State.Nicknames, func(n home.Nickname) bool { return n.Name == nickname.Name }) {
			owner.State.Nicknames = append(owner.State.Nicknames, nickname)
		}
	}
	return restored
}

// Seal encrypts the backup.
func (b *Backup) Seal(recipients ...age.Recipient) ([]byte, error) {
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipients...)
	if err != nil {
		return nil, err
	}
	err = errors.Join(json.NewEncoder(w).Encode(b), w.Close())
	return sealed.Bytes(), err
}

// Open decrypts and checks a backup, in age's binary or armoured form.
// It asks for identities only once the file looks like a backup.
func Open(file io.Reader, identities func() ([]age.Identity, error)) (*Backup, error) {
	const ageHeader = "age-encryption.org/"
	buffered := bufio.NewReader(file)
	start, err := buffered.Peek(len(armor.Header))
	switch file = buffered; {
	case string(start) == armor.Header:
		file = armor.NewReader(buffered)
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case !bytes.HasPrefix(start, []byte(ageHeader)):
		return nil, ErrNotBackup
	}
	keys, err := identities()
	if err != nil {
		return nil, err
	}
	var plain []byte
	if file, err = age.Decrypt(io.LimitReader(file, 2*maxSize), keys...); err == nil {
		plain, err = io.ReadAll(io.LimitReader(file, maxSize+1))
	}
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, ErrWrongKey
	} else if err != nil {
		return nil, fmt.Errorf("the backup is damaged or cut short (%w): use another copy", err)
	}
	return decode(plain)
}

func decode(plain []byte) (*Backup, error) {
	if len(plain) > maxSize {
		return nil, ErrNotBackup
	}
	var header struct {
		Kind    string
		Version int
	}
	_ = json.Unmarshal(plain, &header) // whatever fails here has no kind
	b := &Backup{}
	err := store.Unmarshal(plain, b)
	switch {
	case header.Kind != kind:
		return nil, ErrNotBackup
	case header.Version < 1 || header.Version > version:
		return nil, fmt.Errorf("the backup has format version %d and this wick reads version %d: upgrade wick", header.Version, version)
	case err == nil:
		err = b.verify()
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w", err)
	}
	return b, nil
}

func (b *Backup) verify() error {
	network := claim.NetworkNamed(b.Network)
	problems := []error{naming.Check("network", b.Network)}
	for _, key := range b.Keys {
		problems = append(problems, naming.Check("site", key.Name), key.Verify(network))
	}
	for _, block := range b.Blocks {
		problems = append(problems, naming.Check("site", block.Name), block.Verify(network))
	}
	for _, name := range b.Followed {
		problems = append(problems, naming.Check("site", name))
	}
	for _, nickname := range b.Nicknames {
		_, hostErr := claim.ParseLink(nickname.Host)
		_, nameErr := home.CleanNickname(nickname.Name)
		problems = append(problems, hostErr, nameErr)
	}
	return cmp.Or(problems...)
}
