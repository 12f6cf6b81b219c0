package message

import (
	"regexp"

	"golang.org/x/net/http/httpguts"
)

// maxEmptyLines may come before a first line (RFC 9112, 2.2).
const maxEmptyLines = 64

// Sniff judges the first bytes that a client has sent. Until it has decided, they are the start of a request's first line.
func Sniff(first []byte) (isRequest, decided bool) {
	var line requestLine
	for _, c := range first {
		if !line.takes(c) {
			return false, true
		}
		if c == '\n' && line.inTarget {
			return true, true
		}
	}
	return false, len(first) > maxRequestHead
}

// requestLine checks METHOD TARGET HTTP/1.x byte by byte, since a client of another protocol may wait before it ends a line.
// Careless clients put spaces into the target, and some servers take them.
type requestLine struct {
	blanks, letters int
	inTarget, ended bool // the second after a carriage return
	last            lineEnd
}

func (l *requestLine) takes(c byte) bool {
	switch endsLine := c == '\r' || c == '\n'; {
	case l.letters == 0 && endsLine:
		l.blanks++
		return l.blanks <= maxEmptyLines*len("\r\n")
	case !l.inTarget:
		l.letters, l.inTarget = l.letters+1, c == ' '
		return httpguts.IsTokenRune(rune(c)) || l.inTarget && l.letters > 1
	case l.ended:
		return c == '\n'
	case endsLine:
		l.ended = true
		return l.last[0] != 0 && l.last.major() == '1'
	}
	l.last.add(c)
	return c >= ' ' && c != 0x7f
}

// lineEnd holds the last bytes of a line.
type lineEnd [len("/ HTTP/1.1")]byte

func (e *lineEnd) add(c byte) {
	copy(e[:], e[1:])
	e[len(e)-1] = c
}

var version = regexp.MustCompile(`^ HTTP/\d\.\d$`)

// major returns the first digit of the version with which a request's line ends, or 0 for any other line.
func (e *lineEnd) major() byte {
	if !version.Match(e[1:]) {
		return 0
	}
	return e[len("/ HTTP/")]
}
