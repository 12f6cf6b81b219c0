package serve

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

// ReaderHeader holds the member's name for the link that a visitor used, percent-encoded.
const ReaderHeader = "Wick-Reader"

// opaqueUpgrades are the protocols that a visitor may switch to: WebSocket, and the raw stream that Docker has made
// common. In others, such as HTTP/2 or TLS, requests may follow whose headers the visitor alone would write.
var opaqueUpgrades = []string{"websocket", "tcp"}

var (
	errOnlyHTTP1     = refusal{http.StatusNotImplemented, "this site takes only HTTP/1 requests, and no CONNECT."}
	errQuotesRequest = refusal{http.StatusUnprocessableEntity, "this upload was refused, because it has a line that the site's program could take for another reader's HTTP request.\n\n" +
		"Send it compressed. " + ownersRemedy}
	errNoUpload = refusal{http.StatusUnprocessableEntity, "this upload was refused, because it did not begin. The site confirms an upload of a stated length only once it has arrived.\n\n" +
		"Send it without waiting for the answer, or in chunks. " + ownersRemedy}
)

const ownersRemedy = "The site's owner can lift this limit by serving with --tell-reader proxy-protocol in place of --tell-reader header."

// vouchFor names the reader in a request, and leaves nothing in its head that two programs could read differently.
func (v *visit) vouchFor(head *message.Head) error {
	switch {
	case head.Method == http.MethodConnect:
		return errOnlyHTTP1
	case strings.Contains(head.Target, " "), len(head.Values("Host")) > 1:
		return refusal{http.StatusBadRequest, message.ErrMalformed.Error() + "."}
	}
	head.Rewrite()
	dropClaims(&head.Fields)
	v.asksForPage = namesAPage(head.Target)
	head.Edit(v.narrow)
	if host, path := message.SplitTarget(head.Target); host != "" {
		head.Target = "/" + strings.TrimPrefix(path, "/")
		head.Set("Host", host)
	}
	head.Set("Host", cmp.Or(head.Get("Host"), v.who.Link.Block.Host()))
	// A program that ignores both an upgrade and a body would take that body for the next request.
	head.DelTokens("Upgrade", func(offer string) bool {
		return head.Length != 0 || !slices.Contains(opaqueUpgrades, strings.ToLower(offer))
	})
	// A server in front of the program drops the fields that Connection names.
	head.DelTokens("Connection", func(name string) bool {
		return passesForOurs(name) || strings.EqualFold(name, "Upgrade") && !head.Has("Upgrade")
	})
	if head.Closes() && !head.Has("Upgrade") {
		head.Set("Connection", "close") // some programs know only this spelling
	}
	// First, since some programs read only so many fields.
	head.Fields = slices.Insert(head.Fields, 0, message.Field{Name: ReaderHeader, Value: url.PathEscape(v.who.Reader)})
	return nil
}

// dropClaims removes the fields in which a visitor could say who it is.
func dropClaims(fields *message.Fields) {
	fields.Edit(func(name, value string) (string, bool) {
		return value, !passesForOurs(name) && !message.IsForwarding(name)
	})
}

// passesForOurs knows that many programs read any punctuation in a header's name as an underscore.
func passesForOurs(name string) bool {
	return len(name) == len(ReaderHeader) && strings.EqualFold(name[:len("Wick")]+"-"+name[len("Wick-"):], ReaderHeader)
}
