package program

import (
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderSize = 9
	// mostFrameReaders bounds what a visitor can make the router keep by sending the preface of HTTP/2 again and again.
	mostFrameReaders = 4
	// largestTable is more than servers offer for remembering a visitor's fields.
	largestTable = 64 << 10
)

var errUnreadFrames = errors.New("a visitor's HTTP/2 could not be read")

// askingInFrames finds requests for private pages in HTTP/2. That starts with a fixed preface, either at once or after an
// upgrade. The same bytes in a body start nothing at the server, so we read on from each.
type askingInFrames struct {
	tail    []byte // the last bytes, as many as the preface has
	readers []*frameReader
	lost    bool // a request may have passed unread
}

// read takes at most one line at a time. The preface ends as a line does.
func (a *askingInFrames) read(piece []byte, found *asked) {
	a.readers = slices.DeleteFunc(a.readers, func(r *frameReader) bool {
		err := r.read(piece, found)
		// Any other error ends the connection at the server too (RFC 9113, 4.3).
		a.lost = a.lost || errors.Is(err, hpack.ErrStringLength)
		return err != nil
	})
	const size = len(http2.ClientPreface)
	a.tail = append(a.tail, piece[max(len(piece)-size, 0):]...)
	a.tail = slices.Delete(a.tail, 0, max(len(a.tail)-size, 0))
	switch {
	case string(a.tail) != http2.ClientPreface:
	case len(a.readers) == mostFrameReaders:
		a.lost = true
	default:
		a.readers = append(a.readers, newFrameReader())
	}
}

// A frameReader takes its bytes as they come, which http2.Framer cannot, and rejects no frame that a server might accept.
type frameReader struct {
	head         []byte // the frame's header, and what comes between that and its fields
	fields, rest int    // bytes of the frame that are still to come
	decoder      *hpack.Decoder
	header       header
}

func newFrameReader() *frameReader {
	r := &frameReader{}
	r.decoder = hpack.NewDecoder(4096, func(field hpack.HeaderField) {
		if field.Name == ":path" {
			r.header.addTarget(field.Value)
		} else {
			r.header.addField(field.Name, field.Value)
		}
	})
	r.decoder.SetAllowedMaxDynamicTableSize(largestTable)
	r.decoder.SetMaxStringLength(largestTable)
	return r
}

func (r *frameReader) read(sent []byte, found *asked) (err error) {
	for len(sent) > 0 && err == nil {
		var n int
		switch {
		case len(r.head) < r.headSize():
			if n, r.head = 1, append(r.head, sent[0]); len(r.head) == r.headSize() {
				err = r.beginFrame()
			}
		case r.fields > 0:
			n = min(r.fields, len(sent))
			r.fields -= n
			_, err = r.decoder.Write(sent[:n])
		default:
			n = min(r.rest, len(sent))
			r.rest -= n
		}
		if sent = sent[n:]; err == nil && len(r.head) == r.headSize() && r.fields+r.rest == 0 {
			err = r.endFrame(found)
		}
	}
	return err
}

func (r *frameReader) is(kind http2.FrameType, flags http2.Flags) bool {
	return len(r.head) >= frameHeaderSize && http2.FrameType(r.head[3]) == kind && http2.Flags(r.head[4]).Has(flags)
}

func (r *frameReader) headSize() int {
	size := frameHeaderSize
	if r.is(http2.FrameHeaders, http2.FlagHeadersPadded) {
		size++
	}
	if r.is(http2.FrameHeaders, http2.FlagHeadersPriority) {
		size += 5
	}
	return size
}

func (r *frameReader) beginFrame() error {
	r.rest = int(binary.BigEndian.Uint32(r.head)>>8) - (len(r.head) - frameHeaderSize)
	if r.is(http2.FrameHeaders, 0) || r.is(http2.FrameContinuation, 0) {
		if r.fields, r.rest = r.rest, 0; r.is(http2.FrameHeaders, http2.FlagHeadersPadded) {
			r.rest = int(r.head[frameHeaderSize])
			r.fields -= r.rest
		}
	}
	if r.fields < 0 {
		return http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	return nil
}

func (r *frameReader) endFrame(found *asked) error {
	last := r.is(http2.FrameHeaders, http2.FlagHeadersEndHeaders) || r.is(http2.FrameContinuation, http2.FlagContinuationEndHeaders)
	if r.head = r.head[:0]; !last {
		return nil
	}
	r.header.end(found)
	return r.decoder.Close()
}
