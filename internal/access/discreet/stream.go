package discreet

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/textproto"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/relay"
)

const (
	// maxLine bounds one line of a request's header.
	maxLine = 64 << 10

	tlsHandshake  = "\x16\x03"
	tlsHeaderSize = 5
)

var (
	errCannotHide = errors.New("this protocol would tell the site your nickname for it")
	errFraming    = errors.New("the request is malformed")

	versionAtEnd = regexp.MustCompile(` HTTP/(\d)\.\d\r?\n$`)
)

// Filter returns the program's connection as the site may hear it. Under a nickname, HTTP/1
// requests name the link in its place. TLS and HTTP/2 would tell the nickname and cannot be
// rewritten, so they fail before they have. Other protocols pass as they are.
//
// Only the program's own bytes decide, so nothing that a site says can switch the filter off.
func (v Visit) Filter(program net.Conn) net.Conn {
	if !v.ByNickname() {
		return program
	}
	f := &filter{Conn: program, visit: v, in: bufio.NewReaderSize(program, maxLine)}
	f.next = f.opening
	return f
}

// A step moves the next piece of the program's bytes to out, and chooses the step after it.
type step func() error

type filter struct {
	net.Conn
	visit Visit
	in    *bufio.Reader
	out   bytes.Buffer
	next  step
	err   error

	tail    []byte // the end of the first line so far
	left    uint64 // of a body or a chunk
	chunked bool
}

func (f *filter) CloseWrite() error { return relay.CloseWrite(f.Conn) }
func (f *filter) Abort()            { relay.Abort(f.Conn) }

// Read takes all that has arrived, since only a whole header can travel with the hello.
func (f *filter) Read(p []byte) (int, error) {
	for f.err == nil && (f.out.Len() == 0 || f.out.Len() < len(p) && f.nextIsHere()) {
		f.err = f.next()
	}
	if f.out.Len() > 0 {
		return f.out.Read(p)
	}
	return 0, f.err
}

func (f *filter) nextIsHere() bool { return bytes.IndexByte(f.arrived(), '\n') >= 0 }

func (f *filter) arrived() []byte {
	data, _ := f.in.Peek(f.in.Buffered())
	return data
}

// await returns at least one byte, without taking it.
func (f *filter) await() ([]byte, error) {
	_, err := f.in.Peek(1)
	return f.arrived(), err
}

func (f *filter) pass(n int) { _, _ = io.CopyN(&f.out, f.in, int64(n)) } // they have arrived

func (f *filter) opening() error {
	data, err := f.await()
	if err != nil {
		return err
	}
	f.next = f.firstLine
	if !bytes.HasPrefix(data, []byte(tlsHandshake)) {
		return nil
	}
	header, err := f.in.Peek(tlsHeaderSize)
	if err != nil {
		return nil // too short to be TLS
	}
	hello, _ := f.in.Peek(min(tlsHeaderSize+int(header[3])<<8+int(header[4]), maxLine))
	if bytes.Contains(bytes.ToLower(hello), []byte(siteOf(f.visit.Typed))) {
		return errCannotHide
	}
	f.next = f.rest
	return nil
}

// firstLine holds nothing back: in another protocol, the program may be waiting for an answer.
func (f *filter) firstLine() error {
	data, err := f.await()
	line, _, ended := bytes.Cut(data, []byte("\n"))
	if ended {
		line = data[:len(line)+1]
	}
	f.tail = append(f.tail, line...)
	f.tail = f.tail[max(0, len(f.tail)-len(" HTTP/1.1\r\n")):]
	f.pass(len(line))
	if !ended {
		return err
	}
	version, blank := versionAtEnd.FindSubmatch(f.tail), len(bytes.TrimSpace(f.tail)) == 0
	f.tail, f.left, f.chunked = nil, 0, false
	switch {
	case blank: // RFC 9112, 2.2
	case version == nil:
		f.next = f.rest
	case string(version[1]) == "1":
		f.next = f.field
	default:
		return errCannotHide
	}
	return nil
}

func (f *filter) field() (err error) {
	line, err := f.in.ReadSlice('\n')
	if err != nil {
		return err
	}
	name, value, _ := strings.Cut(string(line), ":")
	name, value = textproto.CanonicalMIMEHeaderKey(strings.TrimSpace(name)), strings.TrimSpace(value)
	switch {
	case name == "" && f.chunked:
		f.next = f.chunkSize
	case name == "":
		f.next = f.body
	case name == "Content-Length":
		if f.left, err = strconv.ParseUint(value, 10, 63); err != nil {
			return errFraming
		}
	case name == "Transfer-Encoding":
		f.chunked = true
	case name == "Upgrade" && strings.Contains(value, "h2c"): // the program goes on in HTTP/1
		return nil
	case slices.Contains(Fields, name):
		if told := f.visit.Field(name, value); told != "" {
			f.out.WriteString(name + ": " + told + "\r\n")
		}
		return nil
	}
	f.out.Write(line)
	return nil
}

func (f *filter) chunkSize() error {
	line, err := f.in.ReadSlice('\n')
	if err != nil {
		return err
	}
	digits, _, _ := strings.Cut(string(line), ";")
	if f.left, err = strconv.ParseUint(strings.TrimSpace(digits), 16, 63); err != nil {
		return errFraming
	}
	f.out.Write(line)
	if f.left == 0 {
		f.chunked, f.next = false, f.field // the trailer
	} else {
		f.left, f.next = f.left+uint64(len("\r\n")), f.body
	}
	return nil
}

func (f *filter) body() error {
	switch {
	case f.left > 0:
		data, err := f.await()
		n := min(uint64(len(data)), f.left)
		f.pass(int(n))
		f.left -= n
		return err
	case f.chunked:
		f.next = f.chunkSize
	default:
		f.next = f.firstLine
	}
	return nil
}

func (f *filter) rest() error {
	data, err := f.await()
	f.pass(len(data))
	return err
}
