// Package arbiter lets two holders of a site that cannot reach each other agree by way of doors, however long any message takes.
//
// A holder asks a door about some addresses, and the door answers with a digest of the claims that it has stored for those.
// The door agrees if the holder has the same claims. No claim is ever dropped, so the holder then has all that the door had
// when it was asked, and the door keeps all that the holder had. A follower takes each agreement as a lease. The door remembers
// when that ends, and tells the first holder, which waits for it. See docs/protocol/holders.md.
package arbiter

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/fixed"
)

const (
	// Lease is how long an agreement lets a follower serve, from when it asked.
	Lease = 10 * time.Second
	// Granted is how long a door takes a lease to last, from when it answered. That allows for clocks whose pace differs by 5%.
	Granted = Lease + Lease/20

	// MaxAbout bounds the addresses of one question.
	MaxAbout = 1 << 15
	// leastAbout is what the shortest question is padded to, and aboutInRecord is how many addresses one record takes.
	leastAbout, aboutInRecord = 64, 1024
	// waitUnit is that of answer.Wait.
	waitUnit = 50 * time.Millisecond
)

// A Token names one follower's leases at its arbiters. Only the site's holders can derive it.
type Token [16]byte

// A Question is what a holder wants to know of some doors.
type Question struct {
	// Doors are asked until Many of them agree.
	Doors []claim.Address
	Many  int
	Token Token
	// Leasing says that the asker takes each agreement as a Lease.
	Leasing bool
	About   []claim.Address
}

// Directory is what both sides need of their router's.
type Directory interface {
	Name(claim.Address) (directory.Name, bool)
}

// head begins a flow's first question, and Count addresses follow it. Each later record asks again, and has any further addresses.
type head struct {
	Token   Token
	Leasing bool
	Count   uint16
}

// An answer follows each record. It is shorter than the bulletin with which a door of release 0.7.0 answers any errand.
type answer struct {
	Digest digest
	// Wait is how much is left of the leases that the door has granted under the token before this answer.
	Wait uint8
}

// A digest stands for the claims on a list of addresses. The zero digest agrees with no asker.
type digest [8]byte

// digestOf returns that of the claims that a directory has, and whether all of them are durable.
func digestOf(d Directory, about []claim.Address) (_ digest, durable bool) {
	text, durable := binary.BigEndian.AppendUint32(nil, uint32(len(about))), true
	for _, address := range about {
		if name, known := d.Name(address); known {
			text, durable = append(text, name.Claim()...), durable && name.Stored()
		}
	}
	sum := sha256.Sum256(text)
	return digest(sum[:]), durable
}

// appendAddresses adds those of a record to a list.
func appendAddresses(to []claim.Address, record []byte) []claim.Address {
	for ; len(record) >= claim.AddressSize; record = record[claim.AddressSize:] {
		to = append(to, claim.Address(record))
	}
	return to
}

// readHead parses a flow's first question, which may be padded.
func readHead(content []byte) (h head, about []claim.Address, ok bool) {
	rest, ok := fixed.Cut(content, &h)
	size := int(h.Count) * claim.AddressSize
	if !ok || size > len(rest) {
		return head{}, nil, false
	}
	return h, appendAddresses(nil, rest[:size]), true
}
