// Package card reads and writes the line that two members swap to become
// friends: a network's name, a tunnel key and where to reach the router.
//
// Cards travel through mail and chat, so Parse ignores case, line breaks,
// quoting marks and the text around a card, and a checksum catches typos.
package card

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"html"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/core/tunnel"
)

// Limits of the format.
const (
	MaxAddresses = 4
	MaxNetwork   = 64
	MaxText      = 64 << 10 // of the message that a card is looked for in
)

const (
	prefix       = "wickcard"
	version      = '1'
	alphabet     = "0123456789abcdefghjkmnpqrstvwxyz" // Crockford's: no i, l, o or u
	groupSize    = 5                                  // bytes that fill 8 letters exactly
	checksumSize = 5
	maxHost      = 253 // of a DNS name
)

// An address starts with one of these bytes; a host name's length follows it.
const (
	kindEnd  = 0
	kindName = 1
	kindIPv4 = 4
	kindIPv6 = 6
)

var encoding = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)

// Reasons for which Parse refuses a text.
var (
	ErrMissing = errors.New(`this is not a card: a card starts with "` + prefix + `", and your friend prints theirs with: wick card`)
	ErrCut     = errors.New("the card is cut short or a letter is missing: copy all of it again, and put it in quotes if it spans lines")
	ErrTypo    = errors.New("the card has a typo (its checksum does not match): copy it again")
	ErrVersion = errors.New("the card has a typo in its first letters or comes from a newer wick: copy it again, or upgrade")
	ErrSeveral = errors.New("the text holds two different cards: paste only your friend's")
	ErrTooLong = errors.New("the text is too long to be a card: paste only the card")
)

// A Card introduces one router to another.
type Card struct {
	Network   string
	Key       tunnel.PublicKey
	Addresses []string // HOST:PORT; none if the router cannot be dialled
}

// Encode returns the card as one line of lower-case letters and digits.
func (c Card) Encode() (string, error) {
	if len(c.Network) == 0 || len(c.Network) > MaxNetwork {
		return "", fmt.Errorf("a network's name has 1 to %d characters", MaxNetwork)
	}
	if len(c.Addresses) > MaxAddresses {
		return "", fmt.Errorf("a card holds at most %d addresses", MaxAddresses)
	}
	raw := append([]byte{0}, c.Key[:]...)
	raw = append(append(raw, byte(len(c.Network))), c.Network...)
	for _, address := range c.Addresses {
		host, port, err := SplitAddress(address)
		if err != nil {
			return "", err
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
	for len(raw)%groupSize != 0 {
		raw = append(raw, kindEnd)
	}
	raw[0] = byte(len(raw)/groupSize + 1)
	return prefix + string(version) + encoding.EncodeToString(append(raw, checksum(raw)...)), nil
}

func checksum(raw []byte) []byte {
	sum := sha256.Sum256(append([]byte(prefix+string(version)), raw...))
	return sum[:checksumSize]
}

// Parse finds the card in a text.
func Parse(text string) (Card, error) { return ParseReply(text, nil) }

// ParseReply is Parse for a text that may also quote our own card, which it returns only if there is no other.
func ParseReply(text string, own *tunnel.PublicKey) (Card, error) {
	if len(text) > MaxText {
		return Card{}, ErrTooLong
	}
	var found, ours []byte
	failure := ErrMissing
	// Mail copied from a web page may quote with "&gt;".
	for _, candidate := range strings.Split(lettersAndDigits(html.UnescapeString(text)), prefix)[1:] {
		raw, err := decode(candidate)
		switch {
		case err != nil && (errors.Is(failure, ErrMissing) || errors.Is(failure, ErrVersion)):
			failure = err // "my wick card: ..." also holds the prefix, so prefer the most specific reason
		case err != nil:
		case own != nil && bytes.HasPrefix(raw, own[:]):
			ours = raw
		case found != nil && !bytes.Equal(found, raw):
			return Card{}, ErrSeveral
		default:
			found = raw
		}
	}
	if found == nil && ours != nil && !errors.Is(failure, ErrTypo) && !errors.Is(failure, ErrCut) {
		found = ours
	}
	if found == nil {
		return Card{}, failure
	}
	return unpack(found)
}

func lettersAndDigits(text string) string {
	return strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, strings.ToLower(text))
}

var lookAlikes = strings.NewReplacer("o", "0", "i", "1", "l", "1")

// decode returns the checked bytes that letters starts with, less their length and checksum.
func decode(letters string) ([]byte, error) {
	const groupLetters = 8
	letters = lookAlikes.Replace(letters)
	if letters != "" && letters[0] != version {
		return nil, ErrVersion
	}
	if len(letters) <= groupLetters {
		return nil, ErrCut
	}
	letters = letters[1:]
	head, err := encoding.DecodeString(letters[:groupLetters])
	if err != nil || head[0] < 2 {
		return nil, ErrTypo
	}
	length := int(head[0]) * groupLetters
	if len(letters) < length {
		return nil, ErrCut
	}
	raw, err := encoding.DecodeString(letters[:length])
	if err != nil {
		return nil, ErrTypo
	}
	raw, sum := raw[:len(raw)-checksumSize], raw[len(raw)-checksumSize:]
	if !bytes.Equal(sum, checksum(raw)) {
		return nil, ErrTypo
	}
	return raw[1:], nil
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
