package fetch

import (
	"io"
	"maps"
	"net/http"
	"sync"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/web/message"
)

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// passBody copies a body, in chunks of its own if asked. It writes their end only behind a body that is whole.
// Seen gets each part before that is written.
func passBody(out io.Writer, in *message.Reader, chunked bool, edit func(trailer http.Header), seen func(message.Part)) error {
	for busy := false; ; {
		var buffer *[bufferSize]byte
		var room []byte
		if busy { // an idle copy waits without a buffer
			buffer = buffers.Get().(*[bufferSize]byte)
			room = buffer[:]
		}
		part, err := in.Next(room)
		if err == nil {
			seen(part)
			err = deliver(out, framed(part, chunked, edit))
		}
		if busy {
			buffers.Put(buffer)
		}
		if err != nil || part.Last {
			return err
		}
		busy = len(part.Content) >= in.In.Size()/2
	}
}

func framed(part message.Part, chunked bool, edit func(trailer http.Header)) (text []byte) {
	if !chunked {
		return part.Content
	}
	if len(part.Content) > 0 {
		text = message.AppendChunk(nil, part.Content)
	}
	if !part.Last {
		return text
	}
	trailer := http.Header{}
	if part.Trailer != nil {
		trailer = part.Trailer.Header()
	}
	edit(trailer)
	return append(append(text, message.LastChunk...), (&message.Head{Fields: fieldsOf(trailer)}).Bytes()...)
}

// cleanTrailer leaves in a trailer only what may be there (RFC 9110, 6.5.1).
func cleanTrailer(trailer http.Header) {
	maps.DeleteFunc(trailer, func(name string, _ []string) bool { return !httpguts.ValidTrailerHeader(name) })
}

func deliver(out io.Writer, p []byte) error {
	if len(p) == 0 {
		return nil
	}
	if _, err := out.Write(p); err != nil {
		return errUndelivered
	}
	return nil
}
