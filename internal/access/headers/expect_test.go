package headers

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"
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
	for statuses, closes := range map[string]bool{"100 202": false, "100 417": true, "103 202": true, "202": true} {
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
