package message

import (
	"io"
	"strings"
	"testing"
)

// Whatever is held on the way, a stream in which nothing is edited comes out as it went in.
func FuzzLines(f *testing.F) {
	f.Add("PUT / HTTP/1.1\r\nA: b\r\n c\r\nContent-Length: 1\r\nContent-Length: 1\r\n\r\naGET /", 20, 3)
	f.Add("PUT / HTTP/1.1\nTransfer-Encoding: chunked\n\n1\r\na\r\n0\r\nA : b\r\n\r\nnotes\x00", 50, 0)
	f.Fuzz(func(t *testing.T, sent string, cut, settled int) {
		cut = min(max(cut, 0), len(sent))
		filter := EditRequests(io.MultiReader(strings.NewReader(sent[:cut]), strings.NewReader(sent[cut:])), 16, Lines{
			Edit:    func(line Line) []byte { return line.Text },
			Settled: func(line Line) int { return min(settled, len(line.Text)) },
			Awaits:  func(Line) bool { return true },
		})
		filter.Edit = func(*Part) error { return nil }
		filter.Unreadable = func(held []byte, _ error) ([]byte, error) { return held, ErrPassRest }
		if got, err := io.ReadAll(&filter); string(got) != sent || err != nil {
			t.Errorf("%q became %q, %v", sent, got, err)
		}
	})
}
