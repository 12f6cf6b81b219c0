package headers

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAnUploadThatIsAcceptedUnaskedKeepsItsConnection(t *testing.T) {
	const accepted = "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n"
	requests := Requests(bufio.NewReader(strings.NewReader(expecting)), shout)
	if _, err := io.ReadFull(requests, make([]byte, len(expecting))); err != nil {
		t.Fatal(err)
	}
	got, _ := io.ReadAll(requests.Replies(bufio.NewReader(strings.NewReader(accepted)), shout))
	if !strings.HasPrefix(string(got), "HTTP/1.1 202") {
		t.Fatalf("the answer became %q", got)
	}
	var breach error
	if strings.Contains(string(got), "close") {
		breach = errors.New("the client is told of a close, and so may leave its body out")
	}
	knownbug.Expect(t, "accepted-upload-without-100-is-lost", breach)
}
