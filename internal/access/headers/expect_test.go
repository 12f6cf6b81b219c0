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
