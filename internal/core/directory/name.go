package directory

import (
	"bytes"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/claim"
)

// Offsets in a Name.
const (
	nameVersion    = claim.AddressSize
	nameClaimHash  = nameVersion + 8
	nameSequence   = nameClaimHash + len(claim.Hash{})
	nameBeaconHash = nameSequence + 4
	nameFlags      = nameBeaconHash + len(claim.Hash{})
	// NameSize is the length of every Name.
	NameSize = nameFlags + 1
)

// These share the last byte of a Name with the record's work.
const (
	storedFlag    = 0x80
	dedicatedFlag = 0x40 // the work was done for this very claim
)

// Name stands for a record in memory and on the wire. The hashes in it are
// whole and inverted, so of two records of a block the greater name wins.
type Name [NameSize]byte

// NameOf returns the name of a record that is not yet stored.
func NameOf(network claim.Network, r *claim.Record) Name {
	block, salt := r.Claim.Address(network), r.Beacon.Salt()
	n := claimName(block, &r.Claim)
	binary.BigEndian.PutUint32(n[nameSequence:], r.Beacon.Sequence())
	invert(n[nameBeaconHash:], r.Beacon.Hash())
	n[nameFlags] = byte(salt.Work(block))
	if salt.Dedicated(&r.Claim) {
		n[nameFlags] |= dedicatedFlag
	}
	return n
}

// claimName returns a name that loses to every record with the claim c.
func claimName(block claim.Address, c *claim.Claim) (n Name) {
	copy(n[:], block[:])
	binary.BigEndian.PutUint64(n[nameVersion:], c.Version())
	invert(n[nameClaimHash:], c.Hash())
	return n
}

func invert(into []byte, hash claim.Hash) {
	for i, b := range hash {
		into[i] = ^b
	}
}

// Block returns the block that the record is of.
func (n *Name) Block() claim.Address { return claim.Address(n[:]) }

// Version returns the version of the record's claim.
func (n *Name) Version() uint64 { return binary.BigEndian.Uint64(n[nameVersion:]) }

// Claim returns the part of the name that stands for the block and its claim.
func (n *Name) Claim() []byte { return n[:nameSequence] }

// Sequence returns the sequence number of the record's beacon.
func (n *Name) Sequence() uint32 { return binary.BigEndian.Uint32(n[nameSequence:]) }

// Stored reports whether the record's claim is durable at the router that names it.
func (n *Name) Stored() bool { return n[nameFlags]&storedFlag != 0 }

func (n *Name) setStored(stored bool) {
	n[nameFlags] &^= storedFlag
	if stored {
		n[nameFlags] |= storedFlag
	}
}

func (n *Name) work() int { return int(n[nameFlags] &^ (storedFlag | dedicatedFlag)) }

func (n *Name) dedicated() bool { return n[nameFlags]&dedicatedFlag != 0 }

// compare orders two records of one block, and compareClaim their claims.
func (n *Name) compare(other *Name) int { return bytes.Compare(n[:nameFlags], other[:nameFlags]) }

func (n *Name) compareClaim(other *Name) int {
	return bytes.Compare(n[:nameSequence], other[:nameSequence])
}

// fanOut is the number of parts that a Range splits into: one for each hex digit.
const fanOut = 16

const maxDigits = 2 * claim.AddressSize

// Range is all the addresses that begin with some hex digits. The zero value is everything.
type Range struct {
	Digits uint8
	Prefix claim.Address // zero after the digits
}

func digit(a *claim.Address, i uint8) int { return int(a[i/2]>>(4-4*(i%2))) % fanOut }

// Part returns the addresses of r whose next digit is i.
func (r Range) Part(i int) Range {
	r.Prefix[r.Digits/2] |= byte(i) << (4 - 4*(r.Digits%2))
	r.Digits++
	return r
}

func (r Range) contains(a claim.Address) bool {
	for i := range r.Digits {
		if digit(&a, i) != digit(&r.Prefix, i) {
			return false
		}
	}
	return true
}
