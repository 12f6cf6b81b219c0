// Package message finds the HTTP/1 messages in a stream of bytes. Every byte comes out as it went in, unless a field is edited.
//
// A Parser is given bytes, and returns the Parts that they make. A Reader fetches the bytes for it, and a Filter turns edited
// parts back into a stream. The parser itself edits only a head that two programs could read differently: it unfolds the
// fields of a request, and leaves one of several fields that state a length. Lines passes requests on without even that.
package message

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// These bound what a sender can make a router hold.
const (
	maxRequestHead = 68 << 10 // as net/http counts 64 KiB
	maxAnswerHead  = 256 << 10
	maxFields      = 500
	maxChunkLine   = 4 << 10
)

// Errors of a Parser, after which it takes no more.
var (
	ErrNotHTTP   = errors.New("this is not HTTP/1") // only within a first line
	ErrMalformed = errors.New("this is not well-formed HTTP/1")
	ErrTooLong   = errors.New("the header is too long")
)

// A Part is a piece of a message. At most one of its first four fields is set, and their bytes in a row are the message.
// Its slices are valid until the next part is asked for.
type Part struct {
	Head    *Head
	Content []byte // of the body
	Frame   []byte // a line around the content of a chunk
	Trailer *Head  // what follows the last chunk's line, even if that has no fields

	Last bool // the message ends with it; an interim answer is a message
}

// Bytes returns the part as it is sent.
func (p Part) Bytes() []byte {
	switch {
	case p.Head != nil:
		return p.Head.Bytes()
	case p.Trailer != nil:
		return p.Trailer.Bytes()
	case p.Frame != nil:
		return p.Frame
	}
	return p.Content
}

// AppendChunk frames content, which must not be empty. A body in chunks ends with LastChunk and a trailer.
func AppendChunk(to, content []byte) []byte {
	return fmt.Appendf(to, "%x\r\n%s\r\n", len(content), content)
}

// LastChunk is the line before a trailer.
const LastChunk = "0\r\n"

type state int

const (
	inFirstLine state = iota
	inFields
	inContent
	inChunkSize
	inChunkEnd
	inTrailer
)

// A Parser follows one direction of a connection. The zero Parser takes requests.
type Parser struct {
	// Asked makes it take answers. It is called at the end of each answer's head, and returns the method of the request that is being answered.
	Asked func() (method string)
	// Lenient makes it take a request whose fields are not well-formed, as some servers do. See Head.Odd.
	Lenient bool

	state   state
	head    *Head // of the message under way
	left    int64 // of the body or chunk, or ToTheEnd
	held    []byte
	lineAt  int // where in held the line under way starts
	lines   int // whole ones in held
	request requestLine
}

// Held returns the bytes that have been taken, and are in no part yet. After an error, they and the bytes that were not taken are the rest of the stream.
func (p *Parser) Held() []byte { return p.held }

// Idle reports whether no message is under way.
func (p *Parser) Idle() bool { return p.state == inFirstLine && len(bytes.Trim(p.held, "\r\n")) == 0 }

// Parse takes some bytes from the start of data. If they complete a part, it returns that and whole.
// Behind a Head that Switches, the caller must stop.
func (p *Parser) Parse(data []byte) (n int, part Part, whole bool, err error) {
	if p.state == inContent {
		part = p.content(data)
		return len(part.Content), part, len(data) > 0, nil
	}
	for n < len(data) && !whole && err == nil {
		piece := data[n:]
		if end := bytes.IndexByte(piece, '\n'); end >= 0 {
			piece = piece[:end+1]
		}
		if len(p.held)+len(piece) > p.limit() || p.lines > maxFields+1 {
			return n, Part{}, false, ErrTooLong
		}
		p.held, n = append(p.held, piece...), n+len(piece)
		if p.state == inFirstLine && !p.mayStart(piece) {
			return n, Part{}, false, ErrNotHTTP
		}
		if piece[len(piece)-1] == '\n' {
			part, whole, err = p.endLine()
		}
	}
	if whole {
		p.held, p.lineAt, p.lines = nil, 0, 0
	}
	return n, part, whole, err
}

func (p *Parser) limit() int {
	switch {
	case p.state == inChunkSize || p.state == inChunkEnd:
		return maxChunkLine
	case p.Asked != nil:
		return maxAnswerHead
	}
	return maxRequestHead
}

// mayStart does not wait for the end of a line, which another protocol may never send.
func (p *Parser) mayStart(piece []byte) bool {
	if p.Asked != nil {
		const start = "HTTP/1."
		line := bytes.TrimLeft(p.held, "\r\n")
		return len(p.held)-len(line) <= maxEmptyLines*len("\r\n") && strings.HasPrefix(start, string(line[:min(len(line), len(start))]))
	}
	for _, c := range piece {
		if !p.request.takes(c) {
			return false
		}
	}
	return true
}

func (p *Parser) endLine() (part Part, whole bool, err error) {
	at, line := p.lineAt, p.held[p.lineAt:]
	empty := string(line) == "\r\n" || string(line) == "\n"
	p.lineAt = len(p.held)
	switch p.state {
	case inFirstLine:
		if text := strings.TrimLeft(string(line), "\r\n"); text != "" {
			p.head, p.state, p.request = &Head{first: string(p.held)}, inFields, requestLine{}
			p.head.Start, err = parseStart(text, p.Asked != nil)
			p.head.came = p.head.Start
		}
		return Part{}, false, err
	case inChunkSize:
		part, err = p.beginChunk(line)
	case inChunkEnd:
		p.state, part.Frame = inChunkSize, line
		if string(line) != "\r\n" {
			err = ErrMalformed
		}
	default:
		p.lines++
		if !empty {
			return Part{}, false, nil
		}
		part, err = p.endFields(string(p.held[:at]), string(line))
	}
	return part, err == nil, err
}

func (p *Parser) endFields(text, end string) (_ Part, err error) {
	if p.state == inTrailer {
		trailer := &Head{end: end}
		if trailer.Fields, err = parseFields(text, p.Asked == nil && !p.Lenient); err != nil {
			return Part{}, err
		}
		p.state, p.head = inFirstLine, nil
		return Part{Trailer: trailer, Last: true}, nil
	}
	h, method := p.head, ""
	h.Fields, err = parseFields(text[len(h.first):], p.Asked == nil)
	if err != nil && p.Lenient {
		h.Odd = true
		h.Fields, err = parseFields(text[len(h.first):], false)
	}
	if err != nil {
		return Part{}, err
	}
	if p.Asked != nil {
		method = p.Asked()
	}
	if err := h.findLength(method); err != nil {
		return Part{}, err
	}
	h.end, p.head, p.left = end, &Head{Length: h.Length}, h.Length // the caller may change its head
	if p.Lenient {
		h.Text = p.held
		h.Odd = h.Odd || !bytes.Equal(h.Bytes(), h.Text)
	}
	switch h.Length {
	case 0:
		p.state = inFirstLine
	case Chunked:
		p.state = inChunkSize
	default:
		p.state = inContent
	}
	return Part{Head: h, Last: h.Length == 0}, nil
}

// chunkLine allows no bare line feed, at which programs differ.
var chunkLine = regexp.MustCompile(`^([[:xdigit:]]+)[ \t]*(?:;[^\r]*)?\r\n$`)

func (p *Parser) beginChunk(line []byte) (Part, error) {
	match := chunkLine.FindSubmatch(line)
	if match == nil {
		return Part{}, ErrMalformed
	}
	size, err := strconv.ParseInt(string(match[1]), 16, 64)
	if err != nil {
		return Part{}, ErrMalformed
	}
	p.left, p.state = size, inContent
	if size == 0 {
		p.state = inTrailer
	}
	return Part{Frame: line}, nil
}

func (p *Parser) content(data []byte) Part {
	if p.left == ToTheEnd {
		return Part{Content: data}
	}
	part := Part{Content: data[:min(int64(len(data)), p.left)]}
	p.left -= int64(len(part.Content))
	switch {
	case p.left > 0:
	case p.head.Length == Chunked:
		p.state = inChunkEnd
	default:
		p.state, part.Last = inFirstLine, true
	}
	return part
}
