package message

import (
	"bytes"
	"errors"
	"net/textproto"
	"regexp"
	"slices"
	"time"
)

// Silence is how long bytes are held for a sender that may itself be waiting for an answer to them.
const Silence = time.Second

// ErrEditedLate ends a stream in which a line has turned out to need an edit after that part of it had gone.
var ErrEditedLate = errors.New("a request's line paused in what had to be edited")

// Servers differ in what they take for a request's first line. These two match all of that, and more than a Parser takes.
var (
	startsAsRequest = regexp.MustCompile(`^\s*(?:GET|HEAD|POST|PUT|PATCH|DELETE|OPTIONS)\s+(?:/|(?i:https?)://)`)
	endsAsRequest   = regexp.MustCompile(`\s(?i:HTTP)/\S+\s*$`)
)

// mayBeRequest matches the start of a first line with any method and any scheme.
var mayBeRequest = regexp.MustCompile(`^\s*[A-Za-z-]+\s+(?:/|[A-Za-z]+://)`)

// A Line is one of a request's head, or the start of what may become one.
type Line struct {
	Text  []byte
	First bool
	Name  string // in canonical form, of the field that it begins or continues; empty until that is known
	Sent  int    // how much of Text has gone out
}

// Edited returns a field's line with its value passed through edit, or nothing if that drops it. All other bytes stay.
func (l Line) Edited(edit Edit) []byte {
	start := 0
	if !isContinuation(l.Text) {
		start = bytes.IndexByte(l.Text, ':') + 1
	}
	value := textproto.TrimBytes(l.Text[start:])
	start += bytes.Index(l.Text[start:], value)
	edited, keep := edit(l.Name, string(value))
	if !keep {
		return nil
	}
	return slices.Concat(l.Text[:start], []byte(withoutLineEnds.Replace(edited)), l.Text[start+len(value):])
}

func isContinuation(line []byte) bool { return len(line) > 0 && (line[0] == ' ' || line[0] == '\t') }

// Lines edits the heads of requests as they come, well-formed or not. It holds back only bytes that an edit may yet change,
// so another protocol that begins like HTTP is not kept waiting. From a first line that is no request's, it passes all as it is.
type Lines struct {
	// Edit returns a line as it goes out.
	Edit func(Line) []byte
	// Settled returns how much of an unfinished line Edit will leave alone, however that goes on.
	Settled func(Line) int
	// Awaits reports whether the rest of a request's line is waited for even after a Silence.
	Awaits func(Line) bool
	// Versioned edits no stream whose first line lacks a version behind a space, although some servers take that for a request.
	Versioned bool
	// Input is where the bytes come from.
	Input *Input

	line     Line
	inFields bool
	spoke    bool // there has been a request
	raw      bool
}

// pass takes the next bytes that are no body's, and returns what goes out. With last, none has arrived behind them.
func (l *Lines) pass(data []byte, last bool) (out []byte, err error) {
	const mostRescanned = 1 << 10
	stuck := len(l.line.Text)-l.line.Sent > mostRescanned
	for len(data) > 0 && !l.raw && err == nil {
		piece := data
		if end := bytes.IndexByte(piece, '\n'); end >= 0 {
			piece = piece[:end+1]
		}
		l.add(piece)
		data = data[len(piece):]
		switch text := l.line.Text; {
		case !l.spoke && bytes.IndexByte(piece, 0) >= 0 && !l.isRequest(): // an archive may have a request behind that
			l.raw = true
		case text[len(text)-1] == '\n':
			out, err = l.endLine(out)
			stuck = false
		case len(text) > maxRequestHead:
			out, err = l.cutLine(out)
		}
	}
	if l.raw {
		out, l.line = append(append(out, l.line.Text[l.line.Sent:]...), data...), Line{}
	} else if last && err == nil && len(l.line.Text) > 0 {
		out = append(out, l.settled(stuck)...)
	}
	return out, err
}

func (l *Lines) add(piece []byte) {
	line, begins := &l.line, len(l.line.Text) == 0
	line.Text, line.First = append(line.Text, piece...), !l.inFields
	if begins && !isContinuation(piece) {
		line.Name = ""
	}
	if colon := bytes.IndexByte(piece, ':'); colon >= 0 && l.inFields && line.Name == "" {
		line.Name = textproto.CanonicalMIMEHeaderKey(textproto.TrimString(string(line.Text[:len(line.Text)-len(piece)+colon])))
	}
}

// isRequest judges an unfinished line.
func (l *Lines) isRequest() bool { return l.inFields || startsAsRequest.Match(l.line.Text) }

// endsInHead judges a finished one.
func (l *Lines) endsInHead() bool {
	if l.Versioned && !l.inFields && !bytes.Contains(l.line.Text, []byte(" HTTP/")) {
		return false
	}
	return l.isRequest() || endsAsRequest.Match(l.line.Text)
}

func (l *Lines) endLine(out []byte) ([]byte, error) {
	switch text := l.line.Text; {
	case l.inFields && (string(text) == "\r\n" || string(text) == "\n"), !l.inFields && len(bytes.TrimSpace(text)) == 0:
		out, l.line, l.inFields = append(out, text[l.line.Sent:]...), Line{}, false
		return out, nil
	case l.inFields:
	case !l.endsInHead():
		l.raw = true
		return out, nil
	case endsAsRequest.Match(text):
		l.inFields, l.spoke = true, true
	default: // HTTP/0.9 has no fields
		l.raw = true
	}
	return l.edited(out)
}

// cutLine bounds what is kept of a line. No name that is edited is as long as what it keeps.
func (l *Lines) cutLine(out []byte) ([]byte, error) {
	const kept = 1 << 10
	if l.raw = !l.isRequest(); l.raw {
		return out, nil
	}
	text := l.line.Text
	cut := len(text) - kept
	cut += bytes.LastIndexAny(text[cut:], " /?&=;,") + 1
	sent := max(l.line.Sent-cut, 0)
	l.line.Text, l.line.Sent = text[:cut], l.line.Sent-sent
	out, err := l.edited(out)
	l.line.Text, l.line.Sent, l.line.First, l.inFields, l.spoke = slices.Clone(text[cut:]), sent, false, true, true
	return out, err
}

func (l *Lines) edited(out []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(l.Edit(l.line), l.line.Text[:l.line.Sent])
	if !ok {
		return nil, ErrEditedLate
	}
	l.line = Line{Name: l.line.Name}
	return append(out, rest...), nil
}

// settled returns what may go of an unfinished line.
func (l *Lines) settled(stuck bool) []byte {
	line, from := &l.line, l.line.Sent
	if !stuck {
		line.Sent = max(from, l.Settled(*line))
	}
	switch {
	case line.Sent == len(line.Text), (l.inFields || mayBeRequest.Match(line.Text)) && l.Awaits(*line), l.Input.Arrives(Silence):
	case !l.isRequest() || bytes.Equal(l.Edit(*line), line.Text):
		line.Sent = len(line.Text)
	}
	return line.Text[from:line.Sent]
}

// end returns what is still held, as if the line ended there.
func (l *Lines) end(out []byte) ([]byte, error) {
	if len(l.line.Text) > 0 && l.endsInHead() {
		return l.edited(out)
	}
	out, l.line = append(out, l.line.Text[l.line.Sent:]...), Line{}
	return out, nil
}
