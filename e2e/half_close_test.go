package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/stream/relay"
)

func TestAReaderWhoHalfClosesGetsAFreshEdit(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		e := w.publishEssays(first)
		e.invite(first, w.mesh[2])
		for i := range 12 { // since the second router may answer, with the text from before
			w.inStep(first, w.mesh[2])
			e.put("lamps.txt", fmt.Sprint("Draft ", i))
			conn, err := reader.Forgetful().DialLocal(w.ctx, "tcp", reader.Proxy)
			w.check(err)
			fmt.Fprintf(conn, "CONNECT %s:80 HTTP/1.1\r\nHost: a\r\n\r\nGET /lamps.txt HTTP/1.1\r\nHost: a\r\n\r\n", e.main)
			w.check(relay.CloseWrite(conn))
			got, err := io.ReadAll(conn)
			if conn.Close(); !strings.Contains(string(got), "200 OK") {
				t.Fatalf("the reader gets %q, %v", got, err)
			}
		}
	})
}
