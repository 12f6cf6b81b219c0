package message

import "golang.org/x/net/http/httpguts"

// maxEmptyLines may come before a first line (RFC 9112, 2.2).
const maxEmptyLines = 4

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
	last            [len("/ HTTP/1.1")]byte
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
		minor := l.last[len(l.last)-1]
		return l.last[0] != 0 && string(l.last[1:len(l.last)-1]) == " HTTP/1." && '0' <= minor && minor <= '9'
	}
	copy(l.last[:], l.last[1:])
	l.last[len(l.last)-1] = c
	return c >= ' ' && c != 0x7f
}
