// Package card reads and writes the line that two members swap to become
// friends: a network's name, a tunnel key and where to reach the router. A holder's
// invitation is another such line.
//
// Cards travel through mail and chat, so Parse ignores case, line breaks,
// quoting marks and the text around a card, and a checksum catches typos.
package card

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"lanternwick.org/wick/internal/core/tunnel"
)

// Limits of the format.
const (
	MaxAddresses = 4
	MaxNetwork   = 64
	MaxText      = 64 << 10 // of the message that a card is looked for in
)

const (
	prefix  = "wickcard"
	maxHost = 253 // of a DNS name
)

// An address starts with one of these bytes; a host name's length follows it.
const (
	kindEnd  = 0
	kindName = 1
	kindIPv4 = 4
	kindIPv6 = 6
)

// Reasons for which Parse refuses a text.
var (
	ErrMissing = errors.New(`this is not a card: a card starts with "` + prefix + `", and your friend prints theirs with: wick card`)
	ErrCut     = errors.New("the card is cut short or a letter is missing: copy all of it again, and put it in quotes if it spans lines")
	ErrTypo    = errors.New("the card has a typo (its checksum does not match): copy it again")
	ErrVersion = errors.New("the card has a typo in its first letters or comes from a newer wick: copy it again, or upgrade")
	ErrSeveral = errors.New("the text holds two different cards: paste only your friend's")
	ErrTooLong = errors.New("the text is too long to be a card: paste only the card")
)

var cards = envelope{prefix, ErrMissing, ErrCut, ErrTypo, ErrVersion, ErrSeveral, ErrTooLong}

// A Card introduces one router to another.
type Card struct {
	Network   string
	Key       tunnel.PublicKey
	Addresses []string // HOST:PORT; none if the router cannot be dialled
}

// Encode returns the card as one line of lower-case letters and digits.
func (c Card) Encode() (string, error) {
	raw, err := c.pack()
	if err != nil {
		return "", err
	}
	return cards.seal(raw), nil
}

func (c Card) pack() ([]byte, error) {
	if len(c.Network) == 0 || len(c.Network) > MaxNetwork {
		return nil, fmt.Errorf("a network's name has 1 to %d characters", MaxNetwork)
	}
	if len(c.Addresses) > MaxAddresses {
		return nil, fmt.Errorf("a card holds at most %d addresses", MaxAddresses)
	}
	raw := append(append(c.Key[:], byte(len(c.Network))), c.Network...)
	for _, address := range c.Addresses {
		host, port, err := SplitAddress(address)
		if err != nil {
			return nil, err
		}
		switch ip, err := netip.ParseAddr(host); {
		case err != nil:
			raw = append(append(raw, kindName, byte(len(host))), host...)
		case ip.Is4():
			raw = append(append(raw, kindIPv4), ip.AsSlice()...)
		default:
			raw = append(append(raw, kindIPv6), ip.AsSlice()...)
		}
		raw = binary.BigEndian.AppendUint16(raw, port)
	}
	return raw, nil
}

// Parse finds the card in a text.
func Parse(text string) (Card, error) { return ParseReply(text, nil) }

// ParseReply is Parse for a text that may also quote our own card, which it returns only if there is no other.
func ParseReply(text string, own *tunnel.PublicKey) (Card, error) {
	raw, err := cards.find(text, func(raw []byte) bool { return own != nil && bytes.HasPrefix(raw, own[:]) })
	if err != nil {
		return Card{}, err
	}
	return unpack(raw)
}

func unpack(raw []byte) (Card, error) {
	malformed := errors.New("the card was not made by wick: ask your friend for the output of: wick card")
	short := false
	take := func(n int) []byte {
		if len(raw) < n {
			short, raw = true, nil
			return make([]byte, n)
		}
		taken := raw[:n]
		raw = raw[n:]
		return taken
	}
	var c Card
	copy(c.Key[:], take(len(c.Key)))
	c.Network = string(take(int(take(1)[0])))
	for len(raw) > 0 && raw[0] != kindEnd {
		var host string
		switch take(1)[0] {
		case kindName:
			host = string(take(int(take(1)[0])))
		case kindIPv4:
			host = netip.AddrFrom4([4]byte(take(4))).String()
		case kindIPv6:
			host = netip.AddrFrom16([16]byte(take(16))).String()
		default:
			return Card{}, malformed
		}
		address, err := CleanAddress(net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(take(2))))))
		if err != nil {
			return Card{}, malformed
		}
		c.Addresses = append(c.Addresses, address)
	}
	if _, err := c.Encode(); err != nil || short {
		return Card{}, malformed
	}
	return c, nil
}
