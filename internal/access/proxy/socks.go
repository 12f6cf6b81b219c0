package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
)

// The numbers of RFC 1928 and 1929.
const (
	socksVersion  = 5
	socks4Version = 4

	methodNoAuth   = 0
	methodPassword = 2
	methodNone     = 0xff

	passwordVersion = 1

	commandConnect = 1

	addressIPv4 = 1
	addressName = 3
	addressIPv6 = 4
)

// socksReply is the REP field.
type socksReply byte

const (
	replySucceeded       socksReply = 0
	replyFailure         socksReply = 1
	replyNotAllowed      socksReply = 2
	replyHostUnreachable socksReply = 4
	replyRefused         socksReply = 5
	replyBadCommand      socksReply = 7
	replyBadAddressType  socksReply = 8
)

var (
	socks4Refusal  = []byte{0, 91, 0, 0, 0, 0, 0, 0}
	errNoMethod    = errors.New("the client insists on another kind of authentication")
	errPassword    = errors.New("wrong password")
	errVersion     = errors.New("the request is not SOCKS5")
	errCommand     = errors.New("only CONNECT is supported")
	errAddressType = errors.New("unknown address type")
)

func (r socksReply) message() []byte {
	return []byte{socksVersion, byte(r), 0, addressIPv4, 0, 0, 0, 0, 0, 0}
}

func (p Proxy) serveSOCKS(ctx context.Context, c *readAhead) {
	credentials, err := p.negotiate(c)
	if err != nil {
		return
	}
	var site control.Stream
	host, port, err := readSOCKSRequest(c)
	visit := discreet.NewVisit(host, p.Expand)
	if err == nil {
		_ = c.SetReadDeadline(time.Time{})
		site, err = p.Open(stream.WithinVisit(ctx, credentials), visit.Host, port)
	}
	if err != nil {
		c.refuse(replyFor(err).message())
		return
	}
	_, _ = c.Write(replySucceeded.message()) // a dead client shows in the relay too
	relay.Join(visit.Filter(c, site))
}

func (p Proxy) negotiate(c *readAhead) (credentials string, _ error) {
	if _, err := readBytes(c, 1); err != nil { // the version, already seen
		return "", err
	}
	methods, err := readCounted(c)
	if err != nil {
		return "", err
	}
	// Programs send a made-up name or password to keep their visits apart, as they would for Tor.
	switch {
	case slices.Contains(methods, methodPassword):
		return p.checkPassword(c)
	case p.Password == "" && slices.Contains(methods, methodNoAuth):
		_, err = c.Write([]byte{socksVersion, methodNoAuth})
		return "", err
	}
	c.refuse([]byte{socksVersion, methodNone})
	return "", errNoMethod
}

func (p Proxy) checkPassword(c *readAhead) (credentials string, _ error) {
	_, _ = c.Write([]byte{socksVersion, methodPassword}) // a dead client shows in the read
	name, password, err := readCredentials(c)
	if err != nil || !p.admits(string(password)) {
		c.refuse([]byte{passwordVersion, byte(replyFailure)})
		return "", errPassword
	}
	_, err = c.Write([]byte{passwordVersion, byte(replySucceeded)})
	return string(name) + ":" + string(password), err
}

func readCredentials(r io.Reader) (name, password []byte, err error) {
	if version, err := readBytes(r, 1); err != nil || version[0] != passwordVersion {
		return nil, nil, errVersion
	}
	if name, err = readCounted(r); err == nil {
		password, err = readCounted(r)
	}
	return name, password, err
}

func readSOCKSRequest(r io.Reader) (host string, port uint16, err error) {
	head, err := readBytes(r, 4)
	if err != nil {
		return "", 0, err
	}
	if head[0] != socksVersion {
		return "", 0, errVersion
	}
	if host, err = readSOCKSHost(r, head[3]); err != nil {
		return "", 0, err
	}
	rawPort, err := readBytes(r, 2)
	if err != nil {
		return "", 0, err
	}
	if head[1] != commandConnect {
		return "", 0, errCommand
	}
	return host, binary.BigEndian.Uint16(rawPort), nil
}

func readSOCKSHost(r io.Reader, kind byte) (string, error) {
	size := 4
	switch kind {
	case addressName:
		name, err := readCounted(r)
		return string(name), err
	case addressIPv6:
		size = 16
	case addressIPv4:
	default:
		return "", errAddressType
	}
	raw, err := readBytes(r, size)
	ip, _ := netip.AddrFromSlice(raw)
	return ip.String(), err
}

func readBytes(r io.Reader, n int) ([]byte, error) {
	p := make([]byte, n)
	_, err := io.ReadFull(r, p)
	return p, err
}

// readCounted reads a length byte, then that many bytes.
func readCounted(r io.Reader) ([]byte, error) {
	count, err := readBytes(r, 1)
	if err != nil {
		return nil, err
	}
	return readBytes(r, int(count[0]))
}

func replyFor(err error) socksReply {
	switch {
	case errors.Is(err, errCommand):
		return replyBadCommand
	case errors.Is(err, errAddressType):
		return replyBadAddressType
	case errors.Is(err, control.ErrBadHost):
		return replyNotAllowed
	case errors.Is(err, control.ErrRefused):
		return replyRefused
	case errors.Is(err, control.ErrUnknown), errors.Is(err, control.ErrUnreachable):
		return replyHostUnreachable
	}
	return replyFailure
}
