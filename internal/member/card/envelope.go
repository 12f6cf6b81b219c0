package card

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"html"
	"regexp"
	"strings"
)

const (
	version      = '1'
	alphabet     = "0123456789abcdefghjkmnpqrstvwxyz" // Crockford's: no i, l, o or u
	groupSize    = 5                                  // bytes that fill 8 letters exactly
	checksumSize = 5
	maxContent   = 254*groupSize - 1 // one byte counts the groups
)

var encoding = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)

// An envelope takes one kind of line through mail and chat. It has that kind's prefix, and its words for each fault.
type envelope struct {
	prefix                                      string
	missing, cut, typo, newer, several, tooLong error
}

// seal pads content with zeros, which find returns with it.
func (e envelope) seal(content []byte) string {
	raw := append([]byte{0}, content...)
	for len(raw)%groupSize != 0 {
		raw = append(raw, 0)
	}
	raw[0] = byte(len(raw)/groupSize + 1)
	return e.prefix + string(version) + encoding.EncodeToString(append(raw, e.checksum(raw)...))
}

func (e envelope) checksum(raw []byte) []byte {
	sum := sha256.Sum256(append([]byte(e.prefix+string(version)), raw...))
	return sum[:checksumSize]
}

// find returns the content of the one line in a text. One that is only quoted counts if there is no other.
func (e envelope) find(text string, quoted func([]byte) bool) ([]byte, error) {
	if len(text) > MaxText {
		return nil, e.tooLong
	}
	var found, ours []byte
	failure := e.missing
	for _, candidate := range strings.Split(lettersAndDigits(FromHTML(text)), e.prefix)[1:] {
		raw, err := e.decode(candidate)
		switch {
		case err != nil && (errors.Is(failure, e.missing) || errors.Is(failure, e.newer)):
			failure = err // "my wick card: ..." also holds the prefix, so prefer the most specific reason
		case err != nil:
		case quoted(raw):
			ours = raw
		case found != nil && !bytes.Equal(found, raw):
			return nil, e.several
		default:
			found = raw
		}
	}
	if found == nil && ours != nil && !errors.Is(failure, e.typo) && !errors.Is(failure, e.cut) {
		found = ours
	}
	if found == nil {
		return nil, failure
	}
	return found, nil
}

var htmlBreak = regexp.MustCompile(`(?i)</?w?br ?/?>`)

// FromHTML undoes what the HTML source of a mail does to a long word, and to quoting.
func FromHTML(text string) string { return html.UnescapeString(htmlBreak.ReplaceAllString(text, "\n")) }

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
func (e envelope) decode(letters string) ([]byte, error) {
	const groupLetters = 8
	letters = lookAlikes.Replace(letters)
	if letters != "" && letters[0] != version {
		return nil, e.newer
	}
	if len(letters) <= groupLetters {
		return nil, e.cut
	}
	letters = letters[1:]
	head, err := encoding.DecodeString(letters[:groupLetters])
	if err != nil || head[0] < 2 {
		return nil, e.typo
	}
	length := int(head[0]) * groupLetters
	if len(letters) < length {
		return nil, e.cut
	}
	raw, err := encoding.DecodeString(letters[:length])
	if err != nil {
		return nil, e.typo
	}
	raw, sum := raw[:len(raw)-checksumSize], raw[len(raw)-checksumSize:]
	if !bytes.Equal(sum, e.checksum(raw)) {
		return nil, e.typo
	}
	return raw[1:], nil
}
