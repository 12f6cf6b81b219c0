package home

import (
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
)

// InboxPort is where a block's inbox is, if it has one.
const InboxPort = 80

// InboxPlace is the hidden folder that every inbox has, and keeps when it is closed or moved.
const InboxPlace = ".wick-inbox"

// An Inbox is a folder that receives files, and from which nothing is served.
type Inbox struct {
	Folder Path `json:"folder"`
	InboxLimits
}

// InboxLimits are in bytes.
type InboxLimits struct {
	Largest int64 `json:"largest"` // of one file
	Room    int64 `json:"room"`    // for all files on one router
}

// MaxInboxRoom keeps sums of sizes from overflowing.
const MaxInboxRoom = 1 << 50

// Valid reports whether there is room for two of the largest files, since an inbox is full once it has no room for one.
func (l InboxLimits) Valid() bool {
	return l.Largest > 0 && l.Largest <= l.Room/2 && l.Room <= MaxInboxRoom
}

// IsInbox reports whether the service receives files.
func (s Service) IsInbox() bool { return s.Inbox != Inbox{} }

// Inbox returns the block's inbox, unless that is paused.
func (b *Block) Inbox() (Service, bool) {
	if at := slices.IndexFunc(b.Services, Service.IsInbox); at >= 0 {
		return b.Services[at], true
	}
	return Service{}, false
}

// SplitsDeliveries reports whether a block has an inbox, paused or not, under a claim that came from a backup. The second
// routers of that claim give what they take only to the router that invited them, until a rekey makes them send it on.
func (b *Block) SplitsDeliveries() bool {
	return b.CheckCollects() != nil && slices.ContainsFunc(b.AllServices(), Service.IsInbox)
}

// CheckCollects refuses to open such an inbox.
func (b *Block) CheckCollects() error {
	if b.Copied && b.Standing == Held {
		return fmt.Errorf("%s came from a backup, so a second router may take deliveries that never come here: first run \"wick rekey %s\"", b.Name, naming.Quote(b.Name))
	}
	return nil
}

// PauseInbox stops a block's inbox until Resume.
func (b *Block) PauseInbox() {
	if inbox, open := b.Inbox(); open {
		b.pausePort(inbox)
	}
}

// A SealingKey is the X25519 key to which senders seal deliveries, with the block key's signature.
type SealingKey struct {
	Public    Key       `json:"public"`
	Signature Signature `json:"signature"`
}

// InboxKeys derive from the block key. They are stored so that it can be kept elsewhere, and followers get no Secret.
type InboxKeys struct {
	Secret Key `json:"secret"`
	SealingKey
}

// Signature is a claim.Signature that is stored in hexadecimal.
type Signature claim.Signature

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

const sealingLabel = "wick sealing key 1"

// InboxKeys returns the same keys under every claim, so that the phrase opens whatever a follower has kept.
func (k *BlockKey) InboxKeys() InboxKeys {
	secret := claim.Derive(k.Key, "wick inbox secret 1")
	private, _ := ecdh.X25519().NewPrivateKey(secret[:]) // it takes any 32 bytes
	public := private.PublicKey().Bytes()
	return InboxKeys{secret, SealingKey{Key(public), Signature(claim.NewSigner(k.Key).Sign(sealingLabel, public))}}
}

// SignedFor reports whether the key that owns a claim's block has signed k. A follower has only the serving key, and so cannot.
func (k SealingKey) SignedFor(c *claim.Claim) bool {
	return *c != claim.Claim{} && c.Owner().Signed(claim.Signature(k.Signature), sealingLabel, k.Public[:])
}

// An InboxOffer lets followers take deliveries while the first holder is off.
type InboxOffer struct {
	InboxLimits
	Key SealingKey `json:"key"`
	// Ending and Echo are as a Folder's.
	Ending Link `json:"ending,omitzero"`
	Echo   Link `json:"echo,omitzero"`
}

// inboxOfferID names the grant that followers listen for. It lasts while the inbox moves from one folder to another.
func inboxOfferID(block claim.Address) string { return grantID("inbox offer", block.Host()) }

func (o Owner) inboxOffer(b *Block) (offer InboxOffer) {
	if service, ok := b.Inbox(); ok {
		offer = InboxOffer{InboxLimits: service.Inbox.InboxLimits, Key: b.InboxKeys.SealingKey}
		offer.Ending, offer.Echo = o.endingsOf(inboxOfferID(b.Address))
	}
	return offer
}

// Inbox returns the service with which a follower takes deliveries, if the first holder has an inbox.
func (f *Following) Inbox() (Service, bool) {
	return Service{Port: InboxPort, Inbox: Inbox{f.Folder, f.Offer.Inbox.InboxLimits}}, f.Offer.Inbox.Valid()
}
