package serve

import (
	"bytes"
	"io"
	"net/http"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"lanternwick.org/wick/internal/web/message"
)

// largestFields is more than servers take of a request's fields, or offer for remembering them.
const largestFields = 64 << 10

// usualFrame is the size that every server takes.
const usualFrame = 16 << 10

// frames passes on what a visitor sends in HTTP/2, such as gRPC. Secret links are taken out of its fields, and a request for a private page is tried first.
type frames struct {
	visit  *visit
	in     io.Reader
	framer *http2.Framer    // whatever it reads goes to taken
	limit  io.LimitedReader // on that
	taken  bytes.Buffer
	left   int // bytes to pass unread
	// edited says that the program's table of fields is no longer the visitor's, so all later ones are spelt out too.
	edited bool
}

func (v *visit) watchFrames(in io.Reader, restOfPreface int) *frames {
	f := &frames{visit: v, in: in, limit: io.LimitedReader{R: in}, left: restOfPreface}
	f.framer = http2.NewFramer(nil, io.TeeReader(&f.limit, &f.taken))
	f.framer.ReadMetaHeaders, f.framer.MaxHeaderListSize = hpack.NewDecoder(4096, nil), largestFields
	f.framer.ReadMetaHeaders.SetAllowedMaxDynamicTableSize(largestFields)
	return f
}

func (f *frames) Read(p []byte) (int, error) {
	if f.taken.Len() == 0 && f.left == 0 {
		if err := f.next(); err != nil {
			f.taken.Reset()
			return 0, err
		}
	}
	if f.taken.Len() > 0 {
		return f.taken.Read(p)
	}
	n, err := f.in.Read(p[:min(len(p), f.left)])
	f.left -= n
	return n, err
}

func (f *frames) next() error {
	f.limit.N = 2 * largestFields
	f.framer.SetMaxReadFrameSize(1<<24 - 1)
	header, err := f.framer.ReadFrameHeader()
	switch {
	case err != nil:
		return err
	case header.Type != http2.FrameHeaders:
		f.left = int(header.Length)
		return nil
	case header.Length > largestFields:
		return message.ErrTooLong
	}
	f.framer.SetMaxReadFrameSize(largestFields) // for those that continue it
	frame, err := f.framer.ReadFrameForHeader(header)
	if err != nil {
		return err
	}
	fields := frame.(*http2.MetaHeadersFrame)
	if fields.Truncated {
		return message.ErrTooLong
	}
	if err := f.hideLinks(fields); err != nil || f.visit.site.Insist {
		return err
	}
	request := &message.Head{Start: message.Start{Target: fields.PseudoValue("path")}}
	if authority := fields.PseudoValue("authority"); authority != "" {
		request.Add("Host", authority)
	}
	for _, field := range fields.RegularFields() {
		request.Add(http.CanonicalHeaderKey(field.Name), field.Value)
	}
	return f.visit.site.tryBeside(f.visit.ctx, pagesAskedBy(request, f.visit.mask), true)
}

// hideLinks replaces the frames that have just been taken, if need be.
func (f *frames) hideLinks(fields *http2.MetaHeadersFrame) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0) // which suits whatever limit the program has set
	for _, field := range fields.Fields {
		_, hidden, _ := strings.Cut(string(f.visit.mask.hide([]byte(field.Name+": "+field.Value))), ": ")
		f.edited, field.Value = f.edited || hidden != field.Value, hidden
		_ = encoder.WriteField(field) // to memory
	}
	if !f.edited {
		return nil
	}
	f.taken.Reset()
	out, first := http2.NewFramer(&f.taken, nil), block.Next(usualFrame-5) // a priority takes five bytes
	err := out.WriteHeaders(http2.HeadersFrameParam{
		StreamID: fields.StreamID, BlockFragment: first, EndStream: fields.StreamEnded(), EndHeaders: block.Len() == 0, Priority: fields.Priority,
	})
	for err == nil && block.Len() > 0 {
		next := block.Next(usualFrame)
		err = out.WriteContinuation(fields.StreamID, block.Len() == 0, next)
	}
	return err
}
