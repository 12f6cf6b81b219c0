package serve

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

const (
	// Only the two ends of a word are kept.
	wordStart, wordEnd = 256, len(ReaderHeader)
	// mostHeld bounds a line that is held because it could end as a request's does.
	mostHeld = 16 << 10
)

// telltale matches the words without which an uploadWatch finds nothing.
var telltale = regexp.MustCompile(`HTTP/|GET|(?i:reader)`)

// rechunk frames a part of a body anew, with a chunk's end inside each telltale word. Such a body may quote anything.
// Its success is not held, so it is never refused: a field of its trailer that quotes a request is left out.
func rechunk(part *message.Part) (sent []byte) {
	if part.Trailer != nil {
		part.Trailer.Edit(func(name, value string) (string, bool) {
			_, quotes := new(uploadWatch).pass([]byte(name+": "+value+"\n"), true, true)
			return value, !quotes
		})
		return append([]byte(message.LastChunk), part.Trailer.Bytes()...)
	}
	for rest := part.Content; len(rest) > 0; {
		end := len(rest)
		if word := telltale.FindIndex(rest); word != nil {
			end = word[0] + 1
		}
		sent, rest = message.AppendChunk(sent, rest[:end]), rest[end:]
	}
	return sent
}

// An uploadWatch finds what a program would take for a request if it stopped reading a body at any byte, and went on with its
// connection. Python's http.server does so. Telling every program to close would be simpler, but Node.js then drops an
// upload that it has answered. See journal/holders-web-side.md.
type uploadWatch struct {
	words [3][]byte // the last ones of the line under way
	count int       // of that line's words
	gap   bool      // a blank has come since the last of them
	cut   bool      // the middle of one of them has been left out
	held  []byte

	quotesPage bool // a request in the body may lead to a private page
}

// pass takes the next bytes of a body as it is framed, and reports whether they quote a request or name our header.
// With hold, it keeps back a line that would be a request if the connection ended there.
func (w *uploadWatch) pass(sent []byte, last, hold bool) (passing []byte, quotes bool) {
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
			quotes = quotes || c == ':' && hold && w.namesOurHeader()
			w.add(c)
		}
	}
	if !w.noteRequest() {
		if w.held != nil {
			sent, w.held = append(w.held, sent...), nil
		}
		return sent, quotes
	}
	if !hold || quotes || last || len(w.held) > mostHeld {
		return sent, quotes || last || hold
	}
	w.held = append(w.held, sent...)
	return nil, false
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

func (w *uploadWatch) namesOurHeader() bool {
	word := w.words[2]
	return w.count > 0 && passesForOurs(string(word[max(len(word)-len(ReaderHeader), 0):]))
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
