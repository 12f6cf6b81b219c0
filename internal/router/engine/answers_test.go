package engine

import (
	"bytes"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/session"
)

const anAnswer = "HTTP/1.1 200 OK\r\nDate: Mon\r\nKeep-Alive: max=99\r\nLast-Modified: Sun\r\nETag: \"7\"\r\nContent-Length: 5000\r\n\r\nDate: 1\r\n"

func TestAnswerLength(t *testing.T) {
	for answer, want := range map[string]int{
		anAnswer: len(anAnswer) - len("Date: 1\r\n") + 5000,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n": 47,
		"HTTP/1.1 200 OK\r\nContent-Len":                             0,
		"HTTP/1.1 200 OK\r\nContent-Length: -4\r\n\r\n":              0,
		"SSH-2.0-x\r\n\r\n":                                          0,
	} {
		if n, isAnswer := messageLength([]byte(answer)); n != uint64(want) || isAnswer != (want > 0) {
			t.Errorf("%q gives %d and %v", answer, n, isAnswer)
		}
	}
}

// Each piece is taken under the router's lock.
func TestAHeaderInManyPiecesIsNotReadAgainForEach(t *testing.T) {
	header := []byte("HTTP/1.1 200 OK\r\n" + strings.Repeat("Link: </a>\r\n", 200))
	allocations := testing.AllocsPerRun(1, func() {
		c := &Conn{}
		c.foresee(header[:20])
		for i := 20; i < len(header); i++ {
			c.foresee(header[i : i+1])
		}
		if !bytes.Equal(c.header, header) {
			t.Errorf("it has kept %q", c.header)
		}
	})
	if allocations > float64(len(header)) {
		t.Errorf("%v allocations for %d bytes", allocations, len(header))
	}
}

func TestUploadLength(t *testing.T) {
	const head = "PUT /a HTTP/1.1\r\nContent-Length: 300000\r\n\r\n"
	for request, want := range map[string]int{
		head + "ab": len(head) + 300000, head[:30]: 0, "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n": 0, "GET / HTTP/1.1\r\n\r\n": 0,
	} {
		if n, isUpload := messageLength([]byte(request)); n != uint64(want) || isUpload != (want > 0) {
			t.Errorf("%q gives %d and %v", request, n, isUpload)
		}
	}
}

func TestCompareAnswers(t *testing.T) {
	for change, want := range map[[2]string]session.Likeness{
		{"Mon", "Tue"}: session.Same, {"Mon", "Monday"}: session.Same, {"99", "100"}: session.Same, {"Sun", "Sat"}: session.Alike, {`"7"`, `"8"`}: session.Alike,
		{"5000", "5001"}: session.Different, {"200", "206"}: session.Different, {"Date: 1", "Date: 2"}: session.Different,
	} {
		if got := CompareAnswers([]byte(anAnswer), []byte(strings.Replace(anAnswer, change[0], change[1], 1))); got != want {
			t.Errorf("%q gives likeness %d, not %d", change, got, want)
		}
	}
	if CompareAnswers([]byte("Date: 1\r\n\r\n"), []byte("Date: 2\r\n\r\n")) != session.Different {
		t.Error("another protocol's bytes are read as HTTP")
	}
}

// Answers that are joined must have the same body.
func FuzzCompareAnswers(f *testing.F) {
	f.Add([]byte(anAnswer), []byte(strings.Replace(anAnswer, "Mon", "Tue", 1)))
	f.Add([]byte("HTTP/1.0 200\nDate: 1\n\nab"), []byte("HTTP/1.0 200\nDate: 22\n\nab"))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		messageLength(a)
		headers, _ := headersOf(a)
		others, _ := headersOf(b)
		if CompareAnswers(a, b) == session.Same && !bytes.Equal(a[len(headers):], b[len(others):]) {
			t.Errorf("%q and %q are joined", a, b)
		}
	})
}
