package headers

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

const expecting = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 30\r\n\r\n"

func TestAnAnswerBeforeAnExpectedBodyEndsTheConnection(t *testing.T) {
	const refusal = "HTTP/1.1 417 No\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n"
	for sent, want := range map[string]string{
		expecting:           "HTTP/1.1 417 No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
		expecting + "begun": refusal,
	} {
		requests := Requests(bufio.NewReader(strings.NewReader(sent)), shout)
		if _, err := io.ReadFull(requests, make([]byte, len(sent))); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(requests.Replies(bufio.NewReader(strings.NewReader(refusal)), shout)); string(got) != want {
			t.Errorf("after %q came %q, %v", sent, got, err)
		}
	}
}

func TestARequestNeverPassesForAnExpectedBody(t *testing.T) {
	requests := Requests(bufio.NewReader(strings.NewReader(expecting+"PUT / HTTP/1.1\r\nX: field\r\n\r\n")), shout)
	requests.Strict = true
	if got, err := io.ReadAll(requests); string(got) != expecting || !errors.Is(err, ErrUnreadable) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAnUploadThatWasAskedForAndAcceptedKeepsItsConnection(t *testing.T) {
	reply := func(status string) string { return "HTTP/1.1 " + status + " X\r\nContent-Length: 0\r\n\r\n" }
	for statuses, closes := range map[string]bool{"100 202": false, "100 417": true, "103 417": true, "417": true} {
		requests := Requests(bufio.NewReader(strings.NewReader(expecting)), shout)
		if _, err := io.ReadFull(requests, make([]byte, len(expecting))); err != nil {
			t.Fatal(err)
		}
		var replies strings.Builder
		for status := range strings.FieldsSeq(statuses) {
			replies.WriteString(reply(status))
		}
		if got, err := io.ReadAll(requests.Replies(bufio.NewReader(strings.NewReader(replies.String())), shout)); strings.Contains(string(got), "close") != closes {
			t.Errorf("%s became %q, %v", statuses, got, err)
		}
	}
}

func TestAClientIsAskedForAnUploadThatIsAcceptedUnasked(t *testing.T) {
	const (
		asking, hint = "HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 103 Hint\r\n\r\n"
		start        = "HTTP/1.1 202 Accepted\r\nContent-Length: 19\r\n"
		body, closes = "\r\nConnection: close\r\n", "Connection: close\r\n"
	)
	long := start + "Policy: " + strings.Repeat("a", 5000) + "\r\n"
	for _, c := range []struct{ sent, reply, want string }{
		{expecting, long + body, asking + long + body},
		{expecting, long + closes + body, long + closes + body},
		{expecting, start + body, asking + start + body},
		{expecting, hint + start + body, hint + asking + start + body},
		{expecting, asking + start + body, asking + start + body},
		{expecting + "begun", start + body, start + body},
		{expecting, start + closes + body, start + closes + body},
		{expecting, start, start},
		{expecting, "HTTP/1.0 200 OK\r\n\r\n", "HTTP/1.0 200 OK\r\n" + closes + "\r\n"},
		{strings.Replace(expecting, "1.1", "1.0", 1), start + body, start + closes + body},
	} {
		for _, reply := range []io.Reader{strings.NewReader(c.reply), iotest.OneByteReader(strings.NewReader(c.reply))} {
			requests := Requests(bufio.NewReader(strings.NewReader(c.sent)), shout)
			if _, err := io.ReadFull(requests, make([]byte, len(c.sent))); err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(requests.Replies(bufio.NewReader(reply), shout)); string(got) != c.want {
				t.Errorf("after %q, %q became %q, %v", c.sent, c.reply, got, err)
			}
		}
	}
}
