package headers

import (
	"bufio"
	"bytes"
	"regexp"
)

// maxAwaited is how much of a header is searched for a close.
const maxAwaited = 16 << 10

var (
	headerEnd = regexp.MustCompile(`\n\r?\n`)
	saysClose = regexp.MustCompile(`(?im)^Connection:.*\bclose\b`)
)

// askForBody comes before a reply. A server that says success in place of 100, and nothing of a close, reads on (RFC 9110, 10.1.1).
// Some clients then send their body and some their next request, so the filter asks for the body in the server's name.
func (f *Filter) askForBody() error {
	const success = "HTTP/1.1 2"
	if f.continued || !f.asked.firstWaits() {
		return nil
	}
	for {
		header := f.arrived()
		if !bytes.HasPrefix(header, []byte(success)[:min(len(header), len(success))]) {
			return nil
		}
		end := headerEnd.FindIndex(header)
		if end != nil {
			header = header[:end[1]]
		}
		if end != nil || len(header) >= maxAwaited {
			if f.continued = !saysClose.Match(header); f.continued {
				f.out.WriteString("HTTP/1.1 100 Continue\r\n\r\n")
			}
			return nil
		}
		if len(header) == f.in.Size() {
			f.in = bufio.NewReaderSize(f.in, maxAwaited)
		}
		if _, err := f.in.Peek(len(header) + 1); err != nil {
			f.pass(len(header))
			return err
		}
	}
}
