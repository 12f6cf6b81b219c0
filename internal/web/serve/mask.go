package serve

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

const (
	// A secret link's label has so many letters. The first of them spell the block's address, and so begin its bare name too.
	labelLetters, publicLetters = 63, claim.AddressSize * 8 / 5
	linkLetters                 = "abcdefghijklmnopqrstuvwxyz234567"
	// lookBack covers a link in any spelling that has nearly gone by.
	lookBack = 2 << 10
)

var (
	secretLink = regexp.MustCompile(`[a-z2-7]{63}\.wick`)
	// holdsTokens matches the fields in which a program gets back what it has encoded and signed itself.
	holdsTokens = regexp.MustCompile(`^(?i:cookie|authorization):`)
	openEscape  = regexp.MustCompile(`(?:%[0-9a-f]?)+$`)
)

// A mask shows a web server a block's bare name in place of a secret link, which it would log, and might store or show to
// another reader. It knows any link in either case and under any depth of percent signs, and the visitor's own also in base 64
// and in hexadecimal, and without its suffix. The zero mask changes nothing.
//
// Pages are never changed back, or whoever can post to the site could have readers' links put into
// an address of their choice. See journal/visitors-address.md.
type mask struct {
	hides      bool
	bare, link string     // the visitor's, if that is secret
	spellings  []spelling // the plain one first
}

// A spelling is a link as a request may have it, and what takes its place.
type spelling struct {
	secret []byte // in lower case
	shared int    // how much of it stays
	rest   string // of the bare name
}

func spell(secret, bare string) spelling {
	shared := 0
	for shared < len(bare) && secret[shared] == bare[shared] {
		shared++
	}
	return spelling{bytes.ToLower([]byte(secret)), shared, bare[shared:]}
}

func labelOf(host string) string { return strings.TrimSuffix(host, claim.Suffix) }

func (s *Site) maskFor(v Visitor) mask {
	if s.ShowLink || v.Link.Bare() {
		return mask{hides: !s.ShowLink}
	}
	m := mask{hides: true, bare: v.Link.Block.Host(), link: v.Link.Host()}
	link, bare := labelOf(m.link), labelOf(m.bare)
	m.spellings = []spelling{
		spell(link[2:], bare[2:]), // a stray percent sign may take two letters
		spell(hex.EncodeToString([]byte(link)), hex.EncodeToString([]byte(bare))),
	}
	// Both labels are whole groups of three bytes, so what follows them is spelt alike.
	for i, encode := 0, base64.StdEncoding.EncodeToString; i < 3; i++ {
		m.spellings = append(m.spellings, spell(encode([]byte(m.link[i:i+len(link)])), encode([]byte(m.bare[i:i+len(bare)]))))
	}
	return m
}

// unescape returns text in lower case and without escapes, and where in text each of those bytes starts, and then its end.
func unescape(text []byte) (plain []byte, starts []int) {
	for i, c := range text {
		for starts = append(starts, i); ; {
			if 'A' <= c && c <= 'Z' {
				c += 'a' - 'A'
			}
			plain = append(plain, c)
			var letter [1]byte
			at := len(plain) - len("%00")
			if at < 0 || plain[at] != '%' {
				break
			} else if _, err := hex.Decode(letter[:], plain[at+1:]); err != nil {
				break
			}
			c, plain, starts = letter[0], plain[:at], starts[:at+1]
		}
	}
	return plain, append(starts, len(text))
}

// A find is the part of a text in which a link differs from its bare name.
type find struct {
	from, to int
	bare     string
}

func (m mask) secretsIn(plain []byte) (found []find) {
	for _, s := range m.spellings {
		for at := 0; bytes.Contains(plain[at:], s.secret); at += len(s.secret) {
			at += bytes.Index(plain[at:], s.secret)
			found = append(found, find{at + s.shared, at + len(s.secret), s.rest})
		}
	}
	if bytes.Contains(plain, []byte(claim.Suffix)) {
		for _, at := range secretLink.FindAllIndex(plain, -1) {
			host := string(plain[at[0]:at[1]])
			if link, err := claim.ParseLink(host); err == nil && host != m.link {
				s := spell(labelOf(host), labelOf(link.Block.Host())) // its own, since Origin must still tell another site from this one
				found = append(found, find{at[0] + s.shared, at[0] + len(s.secret), s.rest})
			}
		}
	}
	slices.SortFunc(found, func(a, b find) int { return cmp.Compare(a.from, b.from) })
	return found
}

// hide takes secret links out of a line of a request's head.
func (m mask) hide(text []byte) (hidden []byte) {
	if !m.hides || len(text) < labelLetters-2 {
		return text
	}
	if holdsTokens.Match(text) {
		m.spellings = m.spellings[:min(len(m.spellings), 1)]
	}
	plain, starts := unescape(text)
	done := 0
	for _, s := range m.secretsIn(plain) {
		hidden, done = append(append(hidden, text[done:max(done, starts[s.from])]...), s.bare...), max(done, starts[s.to])
	}
	return append(hidden, text[done:]...)
}

// settled returns how much of an unfinished line hide will leave alone, and whether what follows is known to be a link.
// Only with anyLink does it reckon with one that is unfinished and not the visitor's own, as any long word could be.
func (m mask) settled(line message.Line, anyLink bool) (n int, known bool) {
	if !m.hides {
		return len(line.Text), false
	}
	from := max(line.Sent-lookBack, 0)
	plain, starts := unescape(line.Text[from:])
	if open := openEscape.FindIndex(plain); open != nil {
		plain = plain[:open[0]]
	}
	n = len(starts) - 1
	if found := m.secretsIn(plain); len(found) > 0 {
		n, known = found[0].from, true
	}
	for _, s := range m.spellings {
		for begun := s.shared; begun < len(s.secret); begun++ {
			if bytes.HasSuffix(plain, s.secret[:begun]) {
				n, known = min(n, len(plain)-begun+s.shared), true
			}
		}
	}
	if dot := bytes.LastIndexByte(plain, '.'); dot >= 0 && strings.HasPrefix(claim.Suffix, string(plain[dot:])) { //nolint:gocritic // the suffix may be unfinished
		plain = plain[:dot]
	}
	if letters := min(len(plain)-len(bytes.TrimRight(plain, linkLetters)), labelLetters); anyLink && letters >= publicLetters {
		n = min(n, len(plain)-letters+publicLetters)
	}
	return from + starts[n], known
}

// restore makes the site's redirects and cookies work under the link.
func (m mask) restore(name, value string) (string, bool) {
	if m.link == "" {
		return value, true
	}
	return message.Rename(m.bare, m.link)(name, value)
}
