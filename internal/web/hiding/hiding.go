// Package hiding has the rules by which a web request and its answer use a stream, so that little of them shows.
// The rules do no input or output. The router and the simulator both follow them, and so time a page alike.
package hiding

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"

	"lanternwick.org/wick/internal/web/message"
)

var (
	// frontPage matches the address of a site's front page, if it names no user.
	frontPage = regexp.MustCompile(`^(\w+://[^/@?#\s]+/?|/)$`)
	// harmless matches the fields that are known to hold neither a credential nor a path. Sites invent
	// their own names for those, so no list of them could be complete.
	harmless = regexp.MustCompile(`(?i)^(Host|User-Agent|Accept(-Charset|-Encoding|-Language)?|(Proxy-)?Connection|Keep-Alive|TE|Via|` +
		`Cache-Control|Pragma|Priority|Range|If-(Range|Match|None-Match|Modified-Since|Unmodified-Since)|Origin|DNT|` +
		`Upgrade-Insecure-Requests|Sec-(Fetch-[a-z]+|CH-[a-z-]+|GPC|Purpose))$`)
)

// EarlyPart returns the start of a connection's first bytes that may travel with the hello: a whole request, or nothing. Whoever
// recorded a hello can read it once the holder's key is seized, so all that tells more than which site was visited waits for the handshake.
func EarlyPart(first []byte) []byte {
	var parser message.Parser
	n, part, _, _ := parser.Parse(first) // there is no head after an error
	head := part.Head
	if head == nil || head.Method != http.MethodGet && head.Method != http.MethodHead || !frontPage.MatchString(head.Target) {
		return nil
	}
	tells := func(f message.Field) bool {
		return !harmless.MatchString(f.Name) && (f.Name != "Referer" || !frontPage.MatchString(f.Value))
	}
	if slices.ContainsFunc(head.Fields, tells) || !bytes.Equal(head.Bytes(), first[:n]) { // a folded line could hide a field
		return nil
	}
	return first[:n]
}

// MayServe reports whether a holder may act on what a visitor has sent. A hello alone may be a recording.
func MayServe(visitor interface{ Established() bool }) bool { return visitor.Established() }

// Sender is the part of a session's stream that is told of an answer beforehand.
type Sender interface {
	Expect(n uint64)
	EndMessage(n uint64)
}

// Answer comes before the first write of an answer whose head and body have so many bytes together.
// Links then queue it by its size, and filler hides that size.
func Answer(s Sender, length uint64) {
	s.Expect(length)
	s.EndMessage(length)
}
