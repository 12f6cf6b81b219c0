package hiding

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/web/along"
	"lanternwick.org/wick/internal/web/message"
)

// harmless matches the fields that are known to hold no credential. Sites invent
// their own names for those, so no list of them could be complete.
var harmless = regexp.MustCompile(`(?i)^(Host|User-Agent|Accept(-Charset|-Encoding|-Language)?|(Proxy-)?Connection|Keep-Alive|TE|Via|` +
	`Cache-Control|Pragma|Priority|Range|If-(Range|Match|None-Match|Modified-Since|Unmodified-Since)|Origin|DNT|` +
	message.AliasField + `|` + along.AskField + `|Git-Protocol|Upgrade-Insecure-Requests|Sec-(Fetch-[a-z]+|CH-[a-z-]+|GPC|Purpose))$`)

// firstList is what every new mirror asks a folder for, so its query is no credential.
const firstList = "/.wick/list?first"

// A TLS record starts with its type, a version of two bytes and a length of two.
const tlsHandshake, tlsHeader, tlsClientHello = "\x16\x03", 5, 1

// Opening says how a connection may begin, given its first bytes. Only what is safe to repeat travels early, since each of
// a site's holders may act on it once. Whoever seizes a holder can open its recorded hellos, so it is
// also said how much the bytes would tell.
func Opening(first []byte) session.Opening {
	switch {
	case bytes.HasPrefix(first, []byte("SSH-")):
		return session.Opening{Early: bytes.IndexByte(first, '\n') + 1, Continues: true}
	case bytes.HasPrefix(first, []byte(tlsHandshake)) && len(first) > tlsHeader && first[tlsHeader] == tlsClientHello:
		// Not the records after the hello, which would be TLS's own early data.
		return session.Opening{Early: min(len(first), tlsHeader+int(binary.BigEndian.Uint16(first[3:]))), Apart: true}
	}
	var parser message.Parser
	n, part, _, _ := parser.Parse(first) // there is no head after an error
	head := part.Head
	if head == nil || !bytes.Equal(head.Bytes(), first[:n]) { // a folded line could hide a field
		return session.Opening{}
	}
	timed := mayBeTimed(head)
	opening := session.Opening{Continues: !timed, Apart: timed}
	if head.IsSafe() {
		opening.Early, opening.Nameless, opening.Fixed = n, !mayHoldCredential(head), isFixed(head)
	}
	return opening
}

func mayHoldCredential(head *message.Head) bool {
	return head.Target != firstList && hasUserOrQuery(head.Target) || slices.ContainsFunc(head.Fields, func(f message.Field) bool {
		return !harmless.MatchString(f.Name) && (f.Name != "Referer" || hasUserOrQuery(f.Value))
	})
}

func hasUserOrQuery(address string) bool {
	u, err := message.ParseAddress(address)
	return err != nil || u.User != nil || u.RawQuery != ""
}

// mayBeTimed reports whether another site's page may have made a browser send a request. Its time must not show an earlier visit.
func mayBeTimed(head *message.Head) bool {
	from, err := message.ParseAddress(head.Get("Referer"))
	own := err == nil && from.Host != "" && strings.EqualFold(from.Host, head.Get("Host"))
	site := head.Get("Sec-Fetch-Site")
	browser := strings.HasPrefix(head.Get("User-Agent"), "Mozilla/") || site != ""
	return browser && !own && site != "same-origin" && site != "none"
}

// MayServe reports whether a holder may act on what a visitor has sent. A hello alone may be a recording, unless its session has found it fresh.
func MayServe(visitor *session.Stream) bool {
	return visitor.Established() || visitor.EarlyStamp() != 0 && !visitor.Service().AmongHolders()
}
