package serve

import (
	"context"
	"fmt"
	"net"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func breachIf(broken bool, got string) error {
	if !broken {
		return nil
	}
	return fmt.Errorf("%q arrived", got)
}

func TestARangeOfAPageWithAPrivateNamePasses(t *testing.T) {
	answer := withBody("HTTP/1.1 206 Part\r\nContent-Range: bytes 3-7/8", "essay")
	got, _ := play(t, &Site{}, ">GET /wiki/server-status HTTP/1.1\r\nRange: bytes=3-\r\n\r\n", answer)
	knownbug.Expect(t, "answer-at-a-private-pages-name-is-refused", breachIf(got != answer, got))
}

func TestAProgramThatTakesOneVisitAtATimeMayAnswerGet(t *testing.T) {
	const answer = "VALUE 42\n"
	busy := &Site{Unsaid: true, Dial: func(context.Context, string) (net.Conn, error) { conn, _ := net.Pipe(); return conn, nil }}
	if got, _ := play(t, busy, ">keep key\n", answer, pause); got != answer {
		t.Fatalf("after another word, %q arrived", got)
	}
	got, _ := play(t, busy, ">get key\n", answer, pause)
	knownbug.Expect(t, "first-word-get-resets-a-stream", breachIf(got != answer, got))
}
