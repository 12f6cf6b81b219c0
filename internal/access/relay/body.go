package relay

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"
)

// The lengths of bodies that state none.
const (
	inChunks = -1
	toTheEnd = -2
)

// errUndelivered says that a copy failed at its destination, and not at its source.
var errUndelivered = errors.New("the recipient takes no more")

// A body is that of one HTTP/1 message, on its way to the next connection.
type body struct {
	in      *bufio.Reader
	length  int64
	edit    func(trailer http.Header) // may be nil
	begun   atomic.Bool               // some has been read
	ended   atomic.Bool               // all has been read; set before the last of it is written
	trailer http.Header
}

// pass copies the body, in chunks if asked. It writes their end only behind a body that is whole.
func (b *body) pass(out io.Writer, chunked bool) error {
	source, left := io.Reader(b.in), b.length
	if left == inChunks {
		source = httputil.NewChunkedReader(b.in)
	} else if left >= 0 {
		source = io.LimitReader(b.in, left)
	}
	busy := false
	count := func(n int) {
		b.begun.CompareAndSwap(false, n > 0)
		if busy = n >= b.in.Size()/2; left > 0 {
			left -= int64(n)
			b.ended.Store(left == 0)
		}
	}
	for left != 0 {
		if !busy { // an idle copy waits without a buffer
			if _, err := b.in.Peek(1); errors.Is(err, io.EOF) && left == toTheEnd {
				break
			} else if err != nil {
				return unexpected(err)
			}
		}
		err := copyPiece(out, source, chunked, count)
		if errors.Is(err, io.EOF) && left <= 0 {
			break
		} else if err != nil {
			return unexpected(err)
		}
	}
	if b.length == inChunks {
		if err := b.readTrailer(); err != nil {
			return err
		}
	}
	if b.ended.Store(true); chunked {
		return deliver(out, message("0", b.trailer))
	}
	return nil
}

// passChunks copies a body that comes in chunks, and keeps their sizes.
func (b *body) passChunks(out io.Writer) error {
	for {
		size, err := readChunkSize(b.in)
		if err != nil {
			return err
		}
		if size == 0 {
			break
		}
		if err := deliver(out, fmt.Appendf(nil, "%x\r\n", size)); err != nil {
			return err
		}
		if err := (&body{in: b.in, length: size}).pass(out, false); err != nil {
			return err
		}
		if end, err := b.in.ReadSlice('\n'); err != nil {
			return unexpected(err)
		} else if string(end) != "\r\n" {
			return errFraming
		}
		if err := deliver(out, []byte("\r\n")); err != nil {
			return err
		}
	}
	if err := b.readTrailer(); err != nil {
		return err
	}
	return deliver(out, message("0", b.trailer))
}

// readChunkSize drops any extensions.
func readChunkSize(in *bufio.Reader) (int64, error) {
	line, err := in.ReadSlice('\n')
	if err != nil {
		return 0, unexpected(err)
	}
	digits, _, _ := strings.Cut(string(line), ";")
	size, err := strconv.ParseUint(strings.TrimRight(digits, " \t\r\n"), 16, 63)
	if err != nil {
		return 0, errFraming
	}
	return int64(size), nil
}

// copyPiece passes on what one read brings, in one write. In between it tells how much that is.
func copyPiece(out io.Writer, source io.Reader, chunked bool, count func(int)) error {
	const sizeLine, lineEnd = len("ffff\r\n"), len("\r\n")
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	n, err := source.Read(buffer[sizeLine : bufferSize-lineEnd])
	if count(n); n == 0 {
		return err
	}
	start, end := sizeLine, sizeLine+n
	if chunked {
		size := fmt.Sprintf("%x\r\n", n)
		start -= copy(buffer[sizeLine-len(size):], size)
		end += copy(buffer[end:], "\r\n")
	}
	if failed := deliver(out, buffer[start:end]); failed != nil {
		return failed
	}
	return err
}

func (b *body) readTrailer() error {
	text, err := readLines(b.in, maxHeaderBytes)
	if err != nil {
		return err
	}
	b.trailer, err = parseFields(text)
	b.clean(b.trailer)
	return err
}

// clean leaves in a trailer only what may be there (RFC 9110, 6.5.1).
func (b *body) clean(trailer http.Header) {
	maps.DeleteFunc(trailer, func(name string, _ []string) bool { return !httpguts.ValidTrailerHeader(name) })
	if b.edit != nil {
		b.edit(trailer)
	}
}

func deliver(out io.Writer, p []byte) error {
	if _, err := out.Write(p); err != nil {
		return errUndelivered
	}
	return nil
}
