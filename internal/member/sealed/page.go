// Package sealed is the copy of a member's decisions that friends keep and cannot read, so that an old disk
// gets back what was added since. It has no disk, clock or network: docs/protocol/sealed.md.
package sealed

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// PageSize lets a page travel in one packet on most paths.
	PageSize = 1024
	// ShortSize has room for what most commands add. Pages must be frequent, since commands wait for them, and so most are short.
	ShortSize = 384
	longEvery = 4 // of the pages for one of several friends
	// Pages is how many a friend keeps. Each new one displaces the oldest.
	Pages = 128

	pageVersion = 2
	firstHead   = 1 + 8 + 8 // version 1 had no ceiling
	pageHead    = firstHead + 4
	overhead    = chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead + pageHead // the rest of a page is for items
	itemHead    = 1 + 3*claim.AddressSize + 2 + 2
)

// A Page is some items, padded to PageSize or ShortSize and encrypted. It starts with its Nonce.
type Page []byte

// A Nonce is random, so it also tells one page from all others.
type Nonce [chacha20poly1305.NonceSizeX]byte

// Nonce returns the page's.
func (p Page) Nonce() Nonce { return Nonce(p) }

// A Kind says what an item stands for.
type Kind byte

// The kinds. Zero starts a page's padding.
const (
	Friend Kind = iota + 1
	Block
	Port
	Reader
	Holder
	Setting
	Invitation
	Notice
	// PartedNotice is a Notice that a router with another identity may have too.
	PartedNotice
	Nickname
	Subscription
	Forward
	// Opening says that a claim's block has been made public.
	Opening
	// KeysRemoved says that the member has taken the keys off the router.
	KeysRemoved
	// Erasure is an order that a second router had yet to get.
	Erasure
)

// An Item is one decision of the member. It stands by itself, since any page may be lost.
type Item struct {
	Kind  Kind
	Block claim.Address // that it is a part of, if any
	// Ending is where the mesh will have a notice once the member has taken it back, and Within is that of its block.
	Ending, Within claim.Address
	Name, Data     string
	// EndingKey is the notice of the Ending, or zero. It travels with the item, so that whatever returns can be taken back.
	EndingKey [32]byte
}

// withEndingKey is added to the kind of an item that starts with its EndingKey.
const withEndingKey Kind = 1 << 7

// IsNotice reports whether the item is no decision, but only a notice for one.
func (i Item) IsNotice() bool { return i.Kind == Notice || i.Kind == PartedNotice }

func (i Item) endingKey() []byte {
	if i.EndingKey == [32]byte{} {
		return nil
	}
	return i.EndingKey[:]
}

func (i Item) size() int { return itemHead + len(i.endingKey()) + len(i.Name) + len(i.Data) }

// likeLast takes the place of a kind in a page. The item has only its Ending and Name, and is otherwise the one before, as most readers are.
const likeLast = 1<<7 - 1

func (i Item) isLike(last Item) bool {
	last.Ending, last.Name = i.Ending, i.Name
	return i == last && len(i.Name) <= math.MaxUint8
}

// sizeAfter returns the room that an item takes in a page.
func (i Item) sizeAfter(last Item) int {
	if i.isLike(last) {
		return 1 + claim.AddressSize + 1 + len(i.Name)
	}
	return i.size()
}

func (i Item) appendAfter(last Item, b *cryptobyte.Builder) {
	if !i.isLike(last) {
		i.append(b)
		return
	}
	b.AddUint8(likeLast)
	b.AddBytes(i.Ending[:])
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(i.Name)) })
}

// readNext replaces an item of a page with the one that follows it.
func (i *Item) readNext(s *cryptobyte.String) bool {
	if i.Kind == 0 || s.Empty() || (*s)[0] != likeLast {
		*i = Item{}
		return i.read(s)
	}
	var name cryptobyte.String
	ok := s.Skip(1) && s.CopyBytes(i.Ending[:]) && s.ReadUint8LengthPrefixed(&name)
	i.Name = string(name)
	return ok
}

func (i Item) append(b *cryptobyte.Builder) {
	if i.endingKey() != nil {
		i.Kind |= withEndingKey
	}
	b.AddUint8(uint8(i.Kind))
	b.AddBytes(i.endingKey())
	for _, address := range []claim.Address{i.Block, i.Ending, i.Within} {
		b.AddBytes(address[:])
	}
	for _, text := range []string{i.Name, i.Data} {
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(text)) })
	}
}

func (i *Item) read(s *cryptobyte.String) bool {
	var name, data cryptobyte.String
	ok := s.ReadUint8((*uint8)(&i.Kind)) && i.Kind&^withEndingKey != 0 && (i.Kind < withEndingKey || s.CopyBytes(i.EndingKey[:])) &&
		s.CopyBytes(i.Block[:]) && s.CopyBytes(i.Ending[:]) && s.CopyBytes(i.Within[:]) &&
		s.ReadUint16LengthPrefixed(&name) && s.ReadUint16LengthPrefixed(&data)
	i.Kind, i.Name, i.Data = i.Kind&^withEndingKey, string(name), string(data)
	return ok
}

// MarshalText implements encoding.TextMarshaler.
func (i Item) MarshalText() ([]byte, error) {
	var b cryptobyte.Builder
	i.append(&b)
	raw, err := b.Bytes()
	return hex.AppendEncode(nil, raw), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *Item) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err == nil && (!i.read((*cryptobyte.String)(&raw)) || len(raw) > 0) {
		return errors.New("an item of the sealed copy is malformed")
	}
	return err
}

// A Key seals pages.
type Key [32]byte

// KeyOf returns the key of the router with some secret, so a renewal replaces it.
func KeyOf(secret [32]byte) Key { return claim.Derive(secret, "wick sealed copy 1") }

// A Label is what a friend files a router's pages under. Whoever knows it may fetch them.
type Label [16]byte

func (k Key) label(friend Peer) Label {
	raw := claim.Derive(k, "wick sealed label 1", friend[:])
	return Label(raw[:])
}

func (k Key) cipher() cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(k[:]) // the key has the right length
	return aead
}

// A head is what a page says of its router, before the items.
type head struct {
	Mark
	ceiling uint32 // see Copies
}

// seal takes items that fit.
func (k Key) seal(size int, nonce Nonce, h head, items []Item) Page {
	plain := make([]byte, size-overhead+pageHead)
	b := cryptobyte.NewFixedBuilder(plain[:0])
	b.AddUint8(pageVersion)
	b.AddUint64(h.Run)
	b.AddUint64(h.Count)
	b.AddUint32(h.ceiling)
	var last Item
	for _, item := range items {
		item.appendAfter(last, b)
		last = item
	}
	return k.cipher().Seal(nonce[:], nonce[:], plain, nil)
}

// open returns nothing of a page that is damaged, forged or of a later version.
func (k Key) open(page Page) (h head, _ []Item, ok bool) {
	nonce := page.Nonce()
	plain, err := k.cipher().Open(nil, nonce[:], page[len(nonce):], nil)
	if err != nil || plain[0] == 0 || plain[0] > pageVersion {
		return h, nil, false
	}
	h.Mark = Mark{binary.BigEndian.Uint64(plain[1:]), binary.BigEndian.Uint64(plain[9:])}
	if plain[0] == 1 {
		return h, readItems(plain[firstHead:]), true
	}
	h.ceiling = binary.BigEndian.Uint32(plain[firstHead:])
	return h, readItems(plain[pageHead:]), true
}

func readItems(s cryptobyte.String) (items []Item) {
	for item := (Item{}); item.readNext(&s); {
		items = append(items, item)
	}
	return items
}

// Wrap encrypts an item's pass once more, under a secret of its block that opens the block already.
// So the copy lets nobody in. The ending must determine the pass.
func Wrap(secret []byte, ending claim.Address, pass []byte) string {
	return string(wrapping(secret, ending).Seal(nil, new(Nonce)[:], pass, nil))
}

// Unwrap undoes Wrap, if the secret is the same.
func Unwrap(secret []byte, ending claim.Address, wrapped string) (pass []byte, ok bool) {
	pass, err := wrapping(secret, ending).Open(nil, new(Nonce)[:], []byte(wrapped), nil)
	return pass, err == nil
}

func wrapping(secret []byte, ending claim.Address) cipher.AEAD {
	return Key(claim.Derive(sha256.Sum256(secret), "wick sealed pass 1", ending[:])).cipher()
}
