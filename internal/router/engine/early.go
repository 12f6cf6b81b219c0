package engine

import (
	"bytes"
	"encoding/binary"
	"regexp"
)

// safeRequest needs the whole line: other protocols have a GET too.
var safeRequest = regexp.MustCompile(`^(GET|HEAD) \S+ HTTP/1\.[01]\r?\n`)

const tlsHeader, tlsHandshake, tlsClientHello = 5, 22, 1

// repeatable returns the start of a connection's first bytes that does no harm
// if it reaches two holders of a block.
func repeatable(first []byte) []byte {
	switch {
	case safeRequest.Match(through(first, "\n")):
		// Not what follows the header: that may be a pipelined POST.
		return headOf(first)
	case bytes.HasPrefix(first, []byte("SSH-")):
		return through(first, "\n")
	case len(first) > tlsHeader && first[0] == tlsHandshake && first[1] == 3 && first[tlsHeader] == tlsClientHello:
		// Not the records after the hello: they would be TLS's own early data.
		return first[:min(len(first), tlsHeader+int(binary.BigEndian.Uint16(first[3:])))]
	}
	return nil
}

// frontPage matches the start of a request for a site's front page, if its target names no user and its every field is
// known to hold neither a credential nor a path. Sites invent their own names for those, so no list of them could be complete.
var frontPage = regexp.MustCompile(`(?i)^[A-Z]+ (\w+://[^/@?#\s]+/?|/) HTTP/1\.[01]\r?\n(` +
	`((Host|User-Agent|Accept(-Charset|-Encoding|-Language)?|(Proxy-)?Connection|Keep-Alive|TE|Via|Cache-Control|Pragma|Priority|` +
	`Range|If-(Range|Match|None-Match|Modified-Since|Unmodified-Since)|Origin|DNT|Upgrade-Insecure-Requests|` +
	`Sec-(Fetch-[a-z]+|CH-[a-z-]+|GPC|Purpose)):[^\r\n]*|Referer: *\w+://[^/@?#\s]+/?)\r?\n)*(\r?\n)?$`)

// earlyPart returns the start of a connection's first bytes that may travel as early data. Whoever recorded a hello
// can read it once the holder's key is seized, so all that tells more than which site was visited waits for the handshake.
func earlyPart(first []byte) []byte {
	if part := repeatable(first); frontPage.Match(part) {
		return part
	}
	return nil
}

// headOf cuts an HTTP message after its header. Programs take a bare line feed for a line's end too.
func headOf(message []byte) []byte { return through(through(message, "\n\r\n"), "\n\n") }

// through cuts p after the first end in it, if there is one.
func through(p []byte, end string) []byte {
	if i := bytes.Index(p, []byte(end)); i >= 0 {
		return p[:i+len(end)]
	}
	return p
}
