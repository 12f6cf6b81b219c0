package message

import (
	"bufio"
	"errors"
	"io"
)

// A Reader reads the messages of one direction of a connection. It takes nothing from In beyond the parts that it has
// returned and what it has Held, so In can go on with another protocol.
type Reader struct {
	Parser
	In *bufio.Reader
}

// Requests reads what a client sends.
func Requests(in *bufio.Reader) *Reader { return &Reader{In: in} }

// Answers reads what a server sends. See Parser for asked.
func Answers(in *bufio.Reader, asked func() (method string)) *Reader {
	return &Reader{Parser{Asked: asked}, in}
}

// Next returns the next part. Content goes into buffer if that has any room, and otherwise stays in In's.
//
// The stream's end is io.EOF between messages, and io.ErrUnexpectedEOF within one. A body that lasts ToTheEnd ends in an
// empty part that is the Last. After an error of In, such as a deadline, Next can be called again.
func (r *Reader) Next(buffer []byte) (Part, error) {
	for {
		part, whole, err := r.step(buffer)
		if whole || err != nil {
			return part, err
		}
	}
}

// step waits for bytes only if none has arrived.
func (r *Reader) step(buffer []byte) (part Part, whole bool, err error) {
	if r.state == inContent && len(buffer) > 0 && r.In.Buffered() == 0 {
		if r.left != ToTheEnd {
			buffer = buffer[:min(int64(len(buffer)), r.left)]
		}
		n, err := r.In.Read(buffer)
		if n > 0 || err == nil { // a connection repeats its error
			return r.content(buffer[:n]), n > 0, nil
		}
		return r.end(err)
	}
	if _, err := r.In.Peek(1); err != nil {
		return r.end(err)
	}
	arrived, _ := r.In.Peek(r.In.Buffered())
	n, part, whole, err := r.Parse(arrived)
	_, _ = r.In.Discard(n) // they have arrived
	return part, whole, err
}

func (r *Reader) end(cause error) (part Part, whole bool, err error) {
	switch {
	case !errors.Is(cause, io.EOF) || r.Idle():
		return Part{}, false, cause
	case r.state == inContent && r.left == ToTheEnd:
		r.state = inFirstLine
		return Part{Last: true}, true, nil
	}
	return Part{}, false, io.ErrUnexpectedEOF
}
