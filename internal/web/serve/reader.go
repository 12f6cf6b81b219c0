package serve

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

// readerSuffix ends the name of each field that holds the member's name for the link that a visitor used, percent-encoded.
const readerSuffix = "Wick-Reader"

// NewReaderField returns a name for that field which no visitor can guess. A program that leaves a body unread takes
// the rest for requests, and only the name tells those from the router's.
func NewReaderField() string { return http.CanonicalHeaderKey(rand.Text() + "-" + readerSuffix) }

// opaqueUpgrades are the protocols that a visitor may switch to: WebSocket, and the raw stream that Docker has made
// common. In others, such as HTTP/2 or TLS, requests may follow whose headers the visitor alone would write.
var opaqueUpgrades = []string{"websocket", "tcp"}

var errOnlyHTTP1 = refusal{http.StatusNotImplemented, "this site takes only HTTP/1 requests, and no CONNECT or TRACE."}

// vouchFor names the reader in a request, and leaves nothing in its head that two programs could read differently.
func (v *visit) vouchFor(head *message.Head) error {
	switch {
	case head.Method == http.MethodConnect, strings.EqualFold(head.Method, http.MethodTrace): // whose answer would quote the field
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
	head.Fields = slices.Insert(head.Fields, 0, message.Field{Name: v.site.ReaderField, Value: url.PathEscape(v.who.Reader)})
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
	end := name[max(len(name)-len(readerSuffix), 0):]
	return len(end) == len(readerSuffix) && strings.EqualFold(end[:len("Wick")]+"-"+end[len("Wick-"):], readerSuffix)
}
