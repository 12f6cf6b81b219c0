package message

import "net/http"

// Continue is the interim answer that asks a client for its body.
const Continue = "HTTP/1.1 100 Continue\r\n\r\n"

// ReadsOn reports whether a final answer that comes in place of 100 Continue still wants the request's body (RFC 9110, 10.1.1).
func (h *Head) ReadsOn() bool { return h.Status/100 == 2 && !h.Closes() }

// SettleExpect is for a final answer to a request that said Expect, and none of whose body has come. Some clients would now
// send their body, and some their next request, which would pass for that body. So the client is either asked for it in the
// server's name, or told of a close. But curl stops any upload when it hears of a close, so one that was asked for and accepted must not.
//
// Continued says that the client has been asked, and old that it speaks HTTP/1.0, which has no interim answers.
func (p *Part) SettleExpect(continued, old bool) {
	switch head := p.Head; {
	case continued && head.Status < http.StatusMultipleChoices:
	case head.ReadsOn() && !old:
		*p = Part{Frame: append([]byte(Continue), head.Bytes()...), Last: p.Last}
	case !head.HasToken("Connection", "close"):
		head.Set("Connection", "close")
	}
}
