package gateway

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"slices"
)

const maxAnswer = 1 << 20

// emptyRefusal stands in for a refusal that gives no reason.
const emptyRefusal = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><s:Fault/></s:Body></s:Envelope>`

var (
	declaration = regexp.MustCompile(`<\?xml[^>]*>`)
	ampersand   = regexp.MustCompile(`&(amp;)?`)
	padding     = regexp.MustCompile(` *([<>]) *`)
)

// tidyTransport turns what gateways take for XML into what Go's decoder does.
type tidyTransport struct{ http.RoundTripper }

func (t tidyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(io.LimitReader(reply.Body, maxAnswer))
	if err != nil {
		return nil, err
	}
	text = tidy(text)
	if reply.StatusCode != http.StatusOK && !bytes.Contains(text, []byte("Fault>")) {
		text = []byte(emptyRefusal)
	}
	tidied := *reply
	tidied.Body, tidied.ContentLength = io.NopCloser(bytes.NewReader(text)), int64(len(text))
	return &tidied, nil
}

// tidy keeps only ASCII, in which all that we read is written. So it matters neither which encoding a gateway
// uses for its own name, nor which it declares. It also escapes stray ampersands, and trims values.
func tidy(text []byte) []byte {
	for i, c := range text {
		if c == '\t' || c == '\r' || c == '\n' {
			text[i] = ' '
		}
	}
	text = slices.DeleteFunc(text, func(c byte) bool { return c < ' ' || c > '~' })
	text = ampersand.ReplaceAll(declaration.ReplaceAll(text, nil), []byte("&amp;"))
	return padding.ReplaceAll(text, []byte("$1"))
}
