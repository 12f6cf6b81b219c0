// Package claim defines who holds a block: key-derived addresses, signed
// claims and their total order, beacons, and the tokens that prove a metric.
//
// Every signature is Ed25519, checked by the one rule in verify. A second rule
// would let routers disagree about a crafted claim.
package claim

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"net/netip"
)

// Network identifies one mesh. Addresses and signatures mean nothing in another.
type Network [32]byte

// NetworkNamed returns the network that members know by name.
func NetworkNamed(name string) Network {
	return sha256.Sum256([]byte("wick network 1\x00" + name))
}

// AddressSize is the length of an Address: 104 bits of a key's hash.
const AddressSize = 13

// Address names a block or a door.
type Address [AddressSize]byte

// Compare orders addresses as bytes.
func (a Address) Compare(b Address) int { return bytes.Compare(a[:], b[:]) }

// Suffix ends every mesh host name.
const Suffix = ".wick"

// Prefix holds every block.
var Prefix = netip.MustParsePrefix("fd77::/16")

// Errors from ParseLink.
var (
	ErrNotMesh  = errors.New("not a link: it does not end in " + Suffix)
	ErrHostForm = errors.New("a link has 24 or 66 letters and digits before " + Suffix)
	ErrHostTypo = errors.New("the link has a typo: its checksum does not match")
)

const checksumSize = 2

var hostEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

func (n Network) address(kind byte, blockKey []byte) Address {
	sum := sha256.Sum256(join("wick address 1", n[:], []byte{kind}, blockKey))
	return Address(sum[:AddressSize])
}

// Host returns the block's checksummed host name.
func (a Address) Host() string {
	sum := sha256.Sum256(join("wick host 1", a[:]))
	return hostEncoding.EncodeToString(append(a[:], sum[:checksumSize]...)) + Suffix
}

// ParseHost returns the block that a host name leads to; see ParseLink.
func ParseHost(host string) (Address, error) {
	l, err := ParseLink(host)
	return l.Block, err
}

// IP returns address 1 of the block's /120.
func (a Address) IP() netip.Addr {
	ip := Prefix.Addr().As16()
	copy(ip[2:], a[:])
	ip[15] = 1
	return netip.AddrFrom16(ip)
}

// AddressOf returns the block that contains ip.
func AddressOf(ip netip.Addr) (Address, bool) {
	raw := ip.As16()
	return Address(raw[2 : 2+AddressSize]), Prefix.Contains(ip)
}

// join builds the input of a hash or signature. The label keeps uses apart.
func join(label string, parts ...[]byte) []byte {
	out := append(make([]byte, 0, 384), label...)
	out = append(out, 0)
	for _, part := range parts {
		out = append(out, part...)
	}
	return out
}
