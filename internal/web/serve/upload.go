package serve

import (
	"bytes"
	"slices"
	"strings"
)

// Only the two ends of a word are kept.
const wordStart, wordEnd = 256, 16

// An uploadWatch finds what a program would take for a request if it stopped reading a body at any byte, and went on with its
// connection. Python's http.server does so. Telling every program to close would be simpler, but Node.js then drops an
// upload that it has answered. See journal/holders-web-side.md.
type uploadWatch struct {
	words [3][]byte // the last ones of the line under way
	count int       // of that line's words
	gap   bool      // a blank has come since the last of them
	cut   bool      // the middle of one of them has been left out

	quotesPage bool // a request in the body may lead to a private page
}

// quotesRequest takes the next bytes of a body as it is framed.
func (w *uploadWatch) quotesRequest(sent []byte, last bool) (quotes bool) {
	for _, c := range sent {
		switch {
		case c == '\n' || c == '\r':
			quotes = w.noteRequest() || quotes
			if c == '\n' {
				w.count, w.cut = 0, false
			}
			w.gap = true
		case c == ' ' || '\t' <= c && c <= '\f' || 0x1c <= c && c <= 0x1f || c == 0x85 || c == 0xa0: // all that Python splits at
			w.gap = true
		default:
			w.add(c)
		}
	}
	return w.noteRequest() && last || quotes
}

func (w *uploadWatch) add(c byte) {
	if w.gap || w.count == 0 {
		w.words = [3][]byte{w.words[1], w.words[2], w.words[0][:0]}
		w.count, w.gap = w.count+1, false
	}
	w.words[2] = append(w.words[2], c)
	if n := len(w.words[2]); n > 2*(wordStart+wordEnd) {
		w.words[2], w.cut = slices.Delete(w.words[2], wordStart, n-wordEnd), true
	}
}

func (w *uploadWatch) noteRequest() bool {
	quotes := w.isRequest()
	w.quotesPage = w.quotesPage || quotes && (w.cut || mentionsPage(w.words[1]) || mentionsPage(w.words[2]))
	return quotes
}

// isRequest judges the line as if it ended here. Random bytes must all but never pass for one, and prose seldom.
func (w *uploadWatch) isRequest() bool {
	first, second, last := w.words[0], w.words[1], w.words[2]
	if w.count >= 3 && bytes.HasPrefix(last, []byte("HTTP/")) && strings.Trim(string(last[len("HTTP/"):]), "0123456789.+-_") == "" { // all that Python takes in a number
		letter := first[len(first)-1]
		return 'A' <= letter && letter <= 'Z' || second[0] == '/' || bytes.Contains(second, []byte("://"))
	}
	// HTTP/0.9 has GET and a target.
	if w.count < 2 || !bytes.HasSuffix(second, []byte("GET")) {
		return false
	}
	alone, rooted := w.count == 2 && len(second) == len("GET"), last[0] == '/'
	return alone || rooted
}
