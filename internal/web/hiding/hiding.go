// Package hiding has the rules by which a web request and its answer use a stream, so that little of them shows.
// The rules do no input or output. The router and the simulator both follow them, and so time a page alike.
package hiding

import "regexp"

// frontPage matches a whole request for a site's front page, if its target names no user and its every field is known to
// hold neither a credential nor a path. Sites invent their own names for those, so no list of them could be complete.
var frontPage = regexp.MustCompile(`^(GET|HEAD) (\w+://[^/@?#\s]+/?|/) HTTP/1\.[01]\r?\n(?i:` +
	`((Host|User-Agent|Accept(-Charset|-Encoding|-Language)?|(Proxy-)?Connection|Keep-Alive|TE|Via|Cache-Control|Pragma|Priority|` +
	`Range|If-(Range|Match|None-Match|Modified-Since|Unmodified-Since)|Origin|DNT|Upgrade-Insecure-Requests|` +
	`Sec-(Fetch-[a-z]+|CH-[a-z-]+|GPC|Purpose)):[^\r\n]*|Referer: *\w+://[^/@?#\s]+/?)\r?\n)*\r?\n`)

// EarlyPart returns the start of a request that may travel with the hello. Whoever recorded a hello can read it
// once the holder's key is seized, so all that tells more than which site was visited waits for the handshake.
func EarlyPart(request []byte) []byte { return frontPage.Find(request) }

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
