package relay

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/textproto"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxFields bounds any header. Once parsed, a field takes about 90 bytes, however short it is.
	maxFields = 500
	// maxAnswerHeader bounds what a site can make a reader's router hold.
	maxAnswerHeader = 256 << 10
)

var errLongHeader = errors.New("the header is too long")

// readLines reads through the next empty line, within the bounds of a header.
func readLines(in *bufio.Reader, limit int) (text []byte, err error) {
	for lines, start := 0, 0; lines <= maxFields+1; {
		part, err := in.ReadSlice('\n')
		switch text = append(text, part...); {
		case len(text) > limit:
			return nil, errLongHeader
		case errors.Is(err, bufio.ErrBufferFull):
		case err != nil:
			return nil, unexpected(err)
		case string(text[start:]) == "\r\n", string(text[start:]) == "\n":
			return text, nil
		default:
			lines, start = lines+1, len(text)
		}
	}
	return nil, errLongHeader
}

// unexpected is for a read in the middle of a message.
func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// parseFields also removes spaces before a field's colon (RFC 9112, 5.1), for which net/http would drop the field.
func parseFields(text []byte) (http.Header, error) {
	fields, err := textproto.NewReader(bufio.NewReaderSize(bytes.NewReader(text), 512)).ReadMIMEHeader()
	header := make(http.Header, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		clean := http.CanonicalHeaderKey(strings.TrimRight(name, " "))
		header[clean] = append(header[clean], fields[name]...)
	}
	return header, err
}

// Tokens returns the members of a field that is a list.
func Tokens(values []string) (tokens []string) {
	for token := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if token = textproto.TrimString(token); token != "" {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

var hopByHop = []string{"Connection", "Proxy-Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Te", "Transfer-Encoding", "Upgrade"}

// dropHopByHop removes the fields that concern only one connection (RFC 9110, 7.6.1), but for those to keep.
func dropHopByHop(header http.Header, keep ...string) {
	for _, name := range append(Tokens(header["Connection"]), hopByHop...) {
		if !slices.Contains(keep, http.CanonicalHeaderKey(name)) {
			header.Del(name)
		}
	}
}

// dropForwarding removes the fields in which a proxy names its client.
func dropForwarding(header http.Header) {
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		return name == "Forwarded" || strings.HasPrefix(name, "X-Forwarded-")
	})
}

// carriesRequests matches the protocols in which a client goes on with HTTP. It would still take the
// connection for one to its proxy, and send the site that has agreed its requests for all others.
var carriesRequests = regexp.MustCompile(`(?i)^(?:h[23]|(?:https?|tls|spdy)\b)`)

// Onward returns the fields of a request that concern its next recipient, with Upgrade if the client asks for one that ends its requests.
func Onward(r *http.Request) http.Header {
	header := r.Header.Clone()
	dropHopByHop(header)
	dropForwarding(header)
	if httpguts.HeaderValuesContainsToken(r.Header["Te"], "trailers") {
		header.Set("Te", "trailers")
	}
	if !r.ProtoAtLeast(1, 1) { // RFC 9110, 7.8 and 10.1.1
		header.Del("Expect")
	} else if offers := slices.DeleteFunc(Tokens(r.Header["Upgrade"]), carriesRequests.MatchString); len(offers) > 0 && httpguts.HeaderValuesContainsToken(r.Header["Connection"], "Upgrade") {
		header.Set("Upgrade", strings.Join(offers, ", "))
	}
	return header
}

// PathAndQuery returns a request's target without its scheme and host, and otherwise as it was sent (RFC 9110, 7.7).
func PathAndQuery(r *http.Request) string {
	_, rest, absolute := strings.Cut(r.RequestURI, "://")
	switch start := strings.IndexAny(rest, "/?"); {
	case r.URL.Scheme == "":
		return r.RequestURI
	case absolute && r.URL.Host != "" && start >= 0:
		return "/" + strings.TrimPrefix(rest[start:], "/")
	case r.URL.Host != "" && r.Method == http.MethodOptions:
		return "*" // RFC 9112, 3.2.4
	}
	return r.URL.RequestURI()
}

// message returns a first line and a header as they are sent. Like net/http, it leaves out fields with impossible names.
func message(start string, header http.Header) []byte {
	text := bytes.NewBufferString(start + "\r\n")
	_ = header.Write(text) // cannot fail
	return append(text.Bytes(), "\r\n"...)
}
