package session

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestAnAnswerIsFinishedByOneWhoseHeaderHasAnotherLength(t *testing.T) {
	for _, dates := range [][2]string{{"9:00", "10:00:00"}, {"10:00:00", "9:00"}} {
		for _, had := range []int{200, 5000, 200 << 10} {
			for version := range 2 {
				first, other := webAnswer(dates[0], 1), webAnswer(dates[1], 1)
				other[len(other)-len(first)+had-1] += byte(version)
				c := newCutOff("GET /", first, other, had)
				c.servers[0].out = nil
				c.run(40*second, 2)
				if joined := errors.Is(c.client.err, io.EOF); joined != (version == 0) || !bytes.HasPrefix(first, c.client.in) || joined && len(c.client.in) != len(first) {
					t.Errorf("%v, after %d bytes, of which %d differ: the reader has %d and %v", dates, had, version, len(c.client.in), c.client.err)
				}
			}
		}
	}
}
