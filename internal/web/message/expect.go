package message

import "net/http"

// Continue is the interim answer that asks a client for its body.
const Continue = "HTTP/1.1 100 Continue\r\n\r\n"

// ReadsOn reports whether a final answer that comes in place of 100 Continue still wants the request's body (RFC 9110, 10.1.1).
func (h *Head) ReadsOn() bool { return h.Status/100 == 2 && !h.Closes() }

// An Expectation follows a request whose client may wait to be asked for its body.
type Expectation struct {
	// Open says that the request said Expect, and none of its body has come. Whoever sees that begin clears it.
	Open bool

	continued bool // the client has been asked
	old       bool // it speaks HTTP/1.0, which has no interim answers
}

// Expectation returns that of a request.
func (h *Head) Expectation() Expectation {
	return Expectation{Open: h.Has("Expect") && h.Length != 0, old: h.Minor == 0}
}

// Settle takes the head of each answer to the request. After a final one that comes before the body, some clients would
// send that body, and some their next request, which would pass for it. So the client is either asked for it in the
// server's name, or told of a close. But curl stops any upload when it hears of a close, so one that was asked for and accepted must not.
func (e *Expectation) Settle(answer *Part) {
	switch head := answer.Head; {
	case head.Interim():
		e.continued = e.continued || head.Status == http.StatusContinue
	case !e.Open, e.continued && head.Status < http.StatusMultipleChoices:
	case head.ReadsOn() && !e.old:
		*answer = Part{Frame: append([]byte(Continue), head.Bytes()...), Last: answer.Last}
	case !head.HasToken("Connection", "close"):
		head.Set("Connection", "close")
	}
}
