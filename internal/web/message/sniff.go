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
		if c == '\n' && line.words > 0 {
			return true, true
		}
	}
	return false, len(first) > maxRequestHead
}

// requestLine checks METHOD TARGET HTTP/1.x byte by byte, since a client of another protocol may wait before it ends a line.
type requestLine struct{ blanks, words, letters int }

func (l *requestLine) takes(c byte) bool {
	const version = "HTTP/1."
	at := l.letters
	l.letters++
	switch {
	case l.words == 0 && at == 0 && (c == '\r' || c == '\n'):
		l.blanks, l.letters = l.blanks+1, 0
		return l.blanks <= maxEmptyLines*len("\r\n")
	case l.words < 2 && c == ' ':
		l.words, l.letters = l.words+1, 0
		return at > 0
	case l.words == 0:
		return httpguts.IsTokenRune(rune(c))
	case l.words == 1:
		return c > ' ' && c != 0x7f
	case at < len(version):
		return c == version[at]
	case at == len(version):
		return '0' <= c && c <= '9'
	}
	return c == '\n' || c == '\r' && at == len(version)+1
}
