package e2e

import (
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// Each case uses a connection, loses its holder at once, and then asks for a page.
func TestAPageOnAKeptConnectionComesSoonAfterItsHolderIsLost(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for loss, c := range map[string]struct {
		holders int
		first   string
	}{
		"restarts": {1, "GET /film HTTP/1.1\r\nHost: a\r\n\r\n"},
		"dies":     {2, "POST /film HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab"},
	} {
		inVirtualTimeAs(t, loss, func(t testing.TB) {
			site := newCinema(t, c.holders, func(s showing) {
				_, _ = io.Copy(io.Discard, s.request.Body)
				_, _ = io.WriteString(s, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
			})
			v := site.view(site.reader, site.host)
			v.say(c.first)
			v.gets(nil, v.begin(0))
			holder, lost := site.asked()[0], time.Now()
			holder.Kill()
			v.ask("/film")
			if time.Sleep(time.Second); loss == "restarts" {
				site.check(holder.Start(site.ctx))
			}
			if v.gets(nil, v.begin(0)); time.Since(lost) > 15*time.Second || len(site.asked()) != 2 {
				t.Errorf("after %v, the programs have had %v", time.Since(lost), site.visits)
			}
		})
	}
}
