package fetch

import (
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/web/message"
)

var hopByHop = []string{"Connection", "Proxy-Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Te", "Transfer-Encoding", "Upgrade"}

// fieldsOf returns a header's fields in the order of their names. Like net/http, it leaves out those with impossible names.
func fieldsOf(header http.Header) (fields message.Fields) {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		for _, value := range header[name] {
			if httpguts.ValidHeaderFieldName(name) {
				fields.Add(name, value)
			}
		}
	}
	return fields
}

// DropHopByHop removes the fields that concern only one connection (RFC 9110, 7.6.1), but for those to keep.
func DropHopByHop(header http.Header, keep ...string) {
	for _, name := range append(fieldsOf(header).Tokens("Connection"), hopByHop...) {
		if !slices.Contains(keep, http.CanonicalHeaderKey(name)) {
			header.Del(name)
		}
	}
}

func dropForwarding(header http.Header) {
	maps.DeleteFunc(header, func(name string, _ []string) bool { return message.IsForwarding(name) })
}

// carriesRequests matches the protocols in which a client goes on with HTTP. It would still take the
// connection for one to its proxy, and send the site that has agreed its requests for all others.
var carriesRequests = regexp.MustCompile(`(?i)^(?:h[23]|(?:https?|tls|spdy)\b)`)

// Onward returns the fields of a request that concern its next recipient, with Upgrade if the client asks for one that ends its requests.
func Onward(r *http.Request) http.Header {
	header := r.Header.Clone()
	DropHopByHop(header)
	dropForwarding(header)
	if httpguts.HeaderValuesContainsToken(r.Header["Te"], "trailers") {
		header.Set("Te", "trailers")
	}
	if !r.ProtoAtLeast(1, 1) { // RFC 9110, 7.8 and 10.1.1
		header.Del("Expect")
	} else if offers := slices.DeleteFunc(fieldsOf(r.Header).Tokens("Upgrade"), carriesRequests.MatchString); len(offers) > 0 && httpguts.HeaderValuesContainsToken(r.Header["Connection"], "Upgrade") {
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
