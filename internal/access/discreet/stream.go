package discreet

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/headers"
	"lanternwick.org/wick/internal/access/relay"
)

const (
	tlsHandshake  = "\x16\x03"
	tlsHeaderSize = 5
	maxTLSRecord  = tlsHeaderSize + 1<<16
)

var errCannotHide = errors.New("this protocol would tell the site your nickname for it")

// Filter returns the program's connection as the site may hear it, and the site's as the program should. Under a
// nickname, HTTP/1 requests name the link in its place. TLS and HTTP/2 would tell the nickname and cannot be
// rewritten, so they fail before they have. Other protocols pass as they are.
func (v Visit) Filter(program, site net.Conn) (_, _ net.Conn) {
	if !v.ByNickname() {
		return program, site
	}
	f := v.newFilter(program)
	return relay.Through(program, f), relay.Through(site, f.requests.Replies(bufio.NewReader(site), v.Back))
}

// FilterRequests is for a browser, whose requests may name another site's secret link under any host.
func (v Visit) FilterRequests(browser net.Conn) net.Conn {
	return relay.Through(browser, v.newFilter(browser))
}

func (v Visit) newFilter(program net.Conn) *filter {
	f := &filter{visit: v, in: bufio.NewReaderSize(program, maxTLSRecord), opened: !v.ByNickname()}
	f.requests = headers.Requests(f.in, v.edit)
	f.requests.Strict = true
	return f
}

type filter struct {
	visit    Visit
	in       *bufio.Reader
	requests *headers.Filter
	opened   bool // the first bytes have been found harmless
}

func (f *filter) Read(p []byte) (int, error) {
	if !f.opened {
		if err := f.opening(); err != nil {
			return 0, err
		}
		f.opened = true
	}
	n, err := f.requests.Read(p)
	if errors.Is(err, headers.ErrUnreadable) {
		err = fmt.Errorf("%w: %w", errCannotHide, err)
	}
	return n, err
}

// opening refuses a TLS hello that holds the nickname.
func (f *filter) opening() error {
	if _, err := f.in.Peek(1); err != nil {
		return err
	}
	if first, _ := f.in.Peek(f.in.Buffered()); !bytes.HasPrefix(first, []byte(tlsHandshake)) {
		return nil
	}
	header, err := f.in.Peek(tlsHeaderSize)
	if err != nil {
		return nil // too short to be TLS
	}
	hello, _ := f.in.Peek(tlsHeaderSize + int(header[3])<<8 + int(header[4]))
	if bytes.Contains(bytes.ToLower(hello), []byte(siteOf(f.visit.Typed))) {
		return errCannotHide
	}
	return nil
}

func (v Visit) edit(name, value string) (string, bool) {
	if slices.Contains(Fields, name) {
		told := v.Field(name, value)
		return told, told != ""
	}
	if name == "Upgrade" && strings.Contains(value, "h2c") {
		return "", false // the program goes on in HTTP/1
	}
	return v.OtherField(name, value)
}
