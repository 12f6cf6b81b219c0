package headers

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func shout(name, value string) (string, bool) {
	if name == "X" {
		value = strings.ToUpper(value)
	}
	return value, true
}

// exchange filters both directions, in pieces of the smallest size or as they come.
func exchange(t *testing.T, requests, replies string, edit Edit, slowly bool) string {
	open := func(text string) *bufio.Reader {
		if slowly {
			return bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(text)), 16)
		}
		return bufio.NewReader(strings.NewReader(text))
	}
	sent := Requests(open(requests), edit)
	all, err := io.ReadAll(io.MultiReader(sent, sent.Replies(open(replies), edit)))
	if err != nil {
		t.Fatal(err)
	}
	return string(all)
}

const (
	someRequests = "HEAD / HTTP/1.1\r\nX: field\r\n\r\n" +
		"PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\nX: body\r\n" +
		"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n9\r\nX: body\r\n\r\n0\r\nX: field\r\n\r\n" +
		"\r\nGET / HTTP/1.1\r\nX: field\r\n\r\nGET / HTTP/1.1\r\n\r\n"
	someReplies = "HTTP/1.1 200 OK\r\nContent-Length: 50\r\n\r\n" +
		"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nX: field\r\nContent-Length: 9\r\n\r\nX: body\r\n" +
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nX: field\r\n\r\n9\r\nX: body\r\n\r\n0\r\n\r\n" +
		"HTTP/1.1 304 Not Modified\r\nContent-Length: 50\r\n\r\n" +
		"HTTP/1.1 200 OK\r\nX: field\r\n\r\nHTTP/1.1 200 OK\r\nX: body\r\n"
)

func TestFieldsAreEditedAndBodiesAreNot(t *testing.T) {
	want := strings.ReplaceAll(someRequests+someReplies, "field", "FIELD")
	for _, slowly := range []bool{false, true} {
		if got := exchange(t, someRequests, someReplies, shout, slowly); got != want {
			t.Errorf("got %q", got)
		}
	}
}

func FuzzNothingElseChanges(f *testing.F) {
	f.Add(someRequests, someReplies, true)
	f.Add("GET / HTTP/1.1\r\nContent-Length: x\r\n\r\nrest", "HTTP/1.1 200 OK\r\nCut: of", false)
	f.Add("PRI * HTTP/2.0\r\n\r\nSM\r\n", "SSH-2.0\r\n\x00", false)
	f.Add("GET / HTTP/1.1\r\nLong: "+strings.Repeat("a", 2*maxLine), "HTTP/1.1 101 \r\n\r\nX: y", false)
	f.Fuzz(func(t *testing.T, requests, replies string, slowly bool) {
		same := func(_, value string) (string, bool) { return value, true }
		if got := exchange(t, requests, replies, same, slowly); got != requests+replies {
			t.Errorf("got %q", got)
		}
	})
}

func TestAStrictFilterEndsInOrderOnlyIfItHasPassedAll(t *testing.T) {
	for n := range len(someRequests) + 1 {
		sent := someRequests[:n]
		f := Requests(bufio.NewReader(strings.NewReader(sent)), func(_, value string) (string, bool) { return value, true })
		f.Strict = true
		if got, err := io.ReadAll(f); (err == nil) != (string(got) == sent) {
			t.Errorf("%q became %q, %v", sent, got, err)
		}
	}
}

func TestAnArchiveThatStartsWithARequestIsNotEdited(t *testing.T) {
	archive := "request.txt" + strings.Repeat("\x00", 501) + someRequests
	for _, slowly := range []bool{false, true} {
		if got := exchange(t, archive, "", shout, slowly); got != archive {
			t.Errorf("got %q", got)
		}
	}
}

func TestAStrayZeroByteEndsNoEditing(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nX: field\r\n\r\n"
	if got := exchange(t, request+"\x00"+request, "", shout, false); strings.Contains(got, "field") {
		t.Errorf("got %q", got)
	}
}
