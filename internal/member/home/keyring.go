package home

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/member/store"
)

// Keyring holds the secrets that own blocks. A running router never reads it.
type Keyring struct {
	Version int `json:"version"`
	// Removed says that the member keeps the keys elsewhere, so no new seed may be made here, and no new block comes from
	// the Seeds, which may be somebody else's.
	Removed bool          `json:"removed,omitempty"`
	Seeds   []phrase.Seed `json:"seeds,omitempty"` // new blocks come from the first
	Keys    []BlockKey    `json:"keys,omitempty"`
	// Own identifies the seed from which new blocks came until it was Removed. Version 2 did not store that.
	Own Key `json:"own,omitzero"`
	// Typed says that the member has just typed the one seed, and so has it on paper.
	Typed bool `json:"-"`
}

// A BlockKey can sign claims on one block.
type BlockKey struct {
	Name   string `json:"name"`
	Host   string `json:"host"`
	Serial uint64 `json:"serial"`
	Key    Key    `json:"key"`
	// Unlisted is how to claim the block if no claim on it is known.
	Unlisted bool `json:"unlisted,omitempty"`
	// Renewals is the last count of renewals that the block is known to have had.
	Renewals int `json:"renewals,omitempty"`
}

func deriveKey(seed phrase.Seed, network claim.Network, serial uint64) BlockKey {
	key := claim.Derive(sha256.Sum256(seed[:]), "wick block key 1", network[:], binary.BigEndian.AppendUint64(nil, serial))
	return BlockKey{Host: claim.BlockKey(key).Address(network).Host(), Serial: serial, Key: key}
}

// Address returns the key's block.
func (k *BlockKey) Address() claim.Address {
	address, _ := claim.ParseHost(k.Host) // checked on reading
	return address
}

// Link returns what readers of the block type, or only its address if the mesh was not asked.
func (k *BlockKey) Link(mesh Mesh) claim.Link {
	if !k.Unlisted || mesh.Has == nil { // only the mesh knows which main links are revoked
		return claim.Link{Block: k.Address()}
	}
	b := Block{Address: k.Address(), Links: k.linkKeys(mesh.Network, k.Renewals, k.salt(mesh, nil))}
	b.advanceMain(mesh)
	return b.Link()
}

// Verify checks that the key owns the host it is filed under.
func (k *BlockKey) Verify(network claim.Network) error {
	if claim.BlockKey(k.Key).Address(network).Host() != k.Host || k.Serial>>serialBits != 0 || k.Renewals < 0 || k.Renewals > lastCount {
		return fmt.Errorf("the site key of %q is damaged or belongs to another network", k.Name)
	}
	return nil
}

// Keyring reads the block keys that are on this router.
func (d *Dir) Keyring() (*Keyring, error) {
	ring := &Keyring{}
	if err := d.load(store.KeysFile, ring, keysVersion); err != nil {
		return nil, err
	}
	ring.Version = keysVersion // earlier versions only lack fields
	for _, key := range ring.Keys {
		if _, err := claim.ParseHost(key.Host); err != nil {
			return nil, fmt.Errorf("%s is damaged: site %q: %w", d.Path(store.KeysFile), key.Name, err)
		}
	}
	return ring, nil
}

// EnsureSeed makes the first seed, unless there is one or the member keeps it elsewhere.
func (r *Keyring) EnsureSeed() {
	if len(r.Seeds) == 0 && !r.Removed {
		r.Seeds = make([]phrase.Seed, 1)
		_, _ = rand.Read(r.Seeds[0][:]) // documented never to fail
	}
}

// AddSeed keeps a seed behind the others.
func (r *Keyring) AddSeed(seed phrase.Seed) {
	if !slices.Contains(r.Seeds, seed) {
		r.Seeds = append(r.Seeds, seed)
	}
}

// AddSeed keeps a seed that came from a backup or from paper. Keys that were removed count as back only if it is the member's own.
func (o Owner) AddSeed(seed phrase.Seed) {
	if r := o.Ring; r.Removed && o.isOwn(seed) {
		r.Removed, r.Own, r.Seeds = false, Key{}, append([]phrase.Seed{seed}, slices.DeleteFunc(r.Seeds, func(other phrase.Seed) bool { return other == seed })...)
	}
	o.Ring.AddSeed(seed)
}

// AddSeeds keeps those of a backup. If its router made no new block from them, neither does one that has no seed yet.
func (o Owner) AddSeeds(from *Keyring) {
	if r := o.Ring; from.Removed && len(from.Seeds) > 0 && len(r.Seeds) == 0 && !r.Removed {
		r.Removed, r.Own = true, from.Own
	}
	for _, seed := range from.Seeds {
		o.AddSeed(seed)
	}
}

// mintingSeed returns the seed from which a new block comes, and makes the first if need be.
func (o Owner) mintingSeed() (none phrase.Seed, _ error) {
	source, where := o.Lent, "in that file"
	if source == nil {
		source, where = o.Ring, "on this router"
		source.EnsureSeed()
	} else if own := slices.IndexFunc(source.Seeds, o.isOwn); own >= 0 && o.Ring.Removed {
		return source.Seeds[own], nil
	}
	if len(source.Seeds) == 0 {
		return none, fmt.Errorf("a new site needs your keys, which are not %s: %w. If you have no phrase, \"wick keys remove --new\" makes one", where, ErrNoKey)
	} else if source.Removed || o.Ring.Own != (Key{}) && !source.Typed {
		return none, fmt.Errorf("a new site needs your keys, and those %s may be somebody else's: %w", where, ErrNoKey)
	}
	return source.Seeds[0], nil
}

// isOwn goes by the blocks that this router has signed for, if the removal has left no mark.
func (o Owner) isOwn(seed phrase.Seed) bool {
	if o.Ring.Own != (Key{}) {
		return o.Ring.Own == markOf(seed)
	}
	signed := slices.DeleteFunc(slices.Clone(o.State.Blocks), func(b Block) bool { return b.Copied || o.State.Following(b.Address) != nil })
	if made := slices.DeleteFunc(slices.Clone(signed), func(b Block) bool { return !isFirst(&b.Claim) }); len(made) > 0 {
		signed = made // the others may have been taken over from somebody else
	}
	paper := Keyring{Seeds: []phrase.Seed{seed}}
	return len(signed) > 0 && len(paper.Unowned(o.Network, signed)) == 0
}

func markOf(seed phrase.Seed) Key { return claim.Derive(sha256.Sum256(seed[:]), "wick own seed 1") }

// emptied returns what a removal leaves of the ring. A member who has never had a seed keeps none elsewhere.
func (r *Keyring) emptied() Keyring {
	left := Keyring{Version: keysVersion, Removed: r.Removed || len(r.Seeds) > 0, Own: r.Own}
	if !r.Removed && len(r.Seeds) > 0 {
		left.Own = markOf(r.Seeds[0])
	}
	return left
}

// Named returns the key filed under a local name, or nil.
func (r *Keyring) Named(name string) *BlockKey {
	return find(r.Keys, func(k *BlockKey) bool { return k.Name == name })
}

// At returns the key filed under a host name, or nil.
func (r *Keyring) At(host string) *BlockKey {
	return find(r.Keys, func(k *BlockKey) bool { return k.Host == host })
}

// Derives returns the key of a claim's block, if it comes from one of the seeds.
func (r *Keyring) Derives(network claim.Network, c *claim.Claim) (BlockKey, bool) {
	key, ok := r.derives(network, c.Address(network).Host(), serialOf(c))
	key.Unlisted = ok && WasUnlisted(c)
	return key, ok
}

// Covers reports whether one of the seeds can bring a key back.
func (r *Keyring) Covers(network claim.Network, key BlockKey) bool {
	_, ok := r.derives(network, key.Host, key.Serial)
	return ok
}

func (r *Keyring) derives(network claim.Network, host string, serial uint64) (BlockKey, bool) {
	for _, seed := range r.Seeds {
		if key := deriveKey(seed, network, serial); key.Host == host {
			return key, true
		}
	}
	return BlockKey{}, false
}

// KeyOf returns the key that can sign a newer claim on a block.
func (r *Keyring) KeyOf(network claim.Network, b *Block) (BlockKey, bool) {
	if key := r.At(b.Address.Host()); key != nil {
		return *key, true
	}
	return r.Derives(network, &b.Claim)
}

func mintKey(seed phrase.Seed, network claim.Network) BlockKey {
	random := RandomKey()
	return deriveKey(seed, network, binary.BigEndian.Uint64(random[:])>>(64-serialBits))
}

// Unowned names the blocks whose keys the ring neither has nor derives.
func (r *Keyring) Unowned(network claim.Network, blocks []Block) (names []string) {
	for i := range blocks {
		if _, ok := r.KeyOf(network, &blocks[i]); !ok {
			names = append(names, blocks[i].Name)
		}
	}
	return names
}

// BeyondPhrases names the blocks and keys that none of some seeds brings back.
func (o Owner) BeyondPhrases(seeds ...phrase.Seed) []string {
	paper := &Keyring{Seeds: seeds}
	names := paper.Unowned(o.Network, o.State.Blocks)
	for _, key := range o.Ring.Keys {
		if o.State.BlockAt(key.Address()) == nil && !paper.Covers(o.Network, key) {
			names = append(names, key.Name)
		}
	}
	return names
}

// Unproven names the blocks of a later disk, if no key here shows that this disk had its phrase. That may then be another.
func (o Owner) Unproven() []string {
	if len(o.Ring.Seeds) > 0 && slices.ContainsFunc(o.Ring.Keys, func(k BlockKey) bool { return o.State.awaits(k.Address()) }) {
		return nil
	}
	return o.State.awaitedNames()
}

// EnsureSeed stores the first seed of a router that has no block yet, so that a copy of it covers those to come.
// Beside blocks from elsewhere, or from a later disk, it makes none, which the member would take for theirs.
func (d *Dir) EnsureSeed() error {
	if ring, err := d.Keyring(); err != nil || len(ring.Seeds) > 0 || ring.Removed {
		return err
	}
	return d.UpdateKeys(func(state *State, ring *Keyring) error {
		if len(state.Blocks)+len(ring.Keys)+len(state.awaitedNames()) == 0 {
			ring.EnsureSeed()
		}
		return nil
	})
}
