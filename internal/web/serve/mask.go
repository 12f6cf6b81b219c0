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
	// The first letters of a secret link spell the block's address, and so begin its bare name too.
	publicLetters = claim.AddressSize * 8 / 5
	linkLetters   = "abcdefghijklmnopqrstuvwxyz234567"
	// lookBack covers a link in any spelling that has nearly gone by.
	lookBack = 2 << 10
)

var (
	secretLink = regexp.MustCompile(`[a-z2-7]{63,66}\.wick`)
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
	hides     bool
	link      claim.Link // the visitor's, if that is secret
	spellings []spelling // the two plain ones first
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
	m, bareHost := mask{hides: true, link: v.Link}, v.Link.Block.Host()
	cut := v.Link.Host()[:claim.ShortLinkLetters] + claim.Suffix // which lacks only some of its checksum
	hosts, bare := []string{v.Link.Host(), cut, v.Link.ShortHost()}, labelOf(bareHost)
	for _, host := range hosts {
		m.spellings = append(m.spellings, spell(labelOf(host)[2:], bare[2:])) // a stray percent sign may take two letters
	}
	for _, host := range hosts {
		link := labelOf(host)
		m.spellings = append(m.spellings, spell(hex.EncodeToString([]byte(link)), hex.EncodeToString([]byte(bare))))
		// Both labels are whole groups of three bytes, so what follows them is spelt alike.
		for i, encode := 0, base64.StdEncoding.EncodeToString; i < 3; i++ {
			m.spellings = append(m.spellings, spell(encode([]byte(host[i:i+len(link)])), encode([]byte(bareHost[i:i+len(bare)]))))
		}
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
			for _, from := range []int{at[0], at[1] - len(claim.Suffix) - claim.ShortLinkLetters} {
				host := string(plain[from:at[1]])
				if link, err := claim.ParseLink(host); err == nil {
					s := spell(labelOf(host), labelOf(link.Block.Host())) // its own, since Origin must still tell another site from this one
					found = append(found, find{from + s.shared, from + len(s.secret), s.rest})
				}
			}
		}
	}
	// A link begins with its cut form, so of the finds that begin alike only the longest counts.
	slices.SortFunc(found, func(a, b find) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.to, a.to)) })
	return slices.CompactFunc(found, func(a, b find) bool { return a.from == b.from })
}

// hide takes secret links out of a line of a request's head.
func (m mask) hide(text []byte) (hidden []byte) {
	if !m.hides || len(text) < claim.ShortLinkLetters-2 {
		return text
	}
	if holdsTokens.Match(text) {
		m.spellings = m.spellings[:min(len(m.spellings), 3)]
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
	if letters := min(len(plain)-len(bytes.TrimRight(plain, linkLetters)), claim.LinkLetters); anyLink && letters >= publicLetters {
		n = min(n, len(plain)-letters+publicLetters)
	}
	return from + starts[n], known
}
