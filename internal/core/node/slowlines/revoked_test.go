package slowlines

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestARevokedDownloadDoesNotWaitItsTurnOnAFullLine(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, narrow := range []int{0, 12} {
		m := nodemesh.New(t, 24, 1)
		m.Routers[narrow].ByteTime = 8 * time.Microsecond // 1 Mbit/s
		m.Start().Run(20 * time.Second)
		owner, reader, holding := m.Routers[0], m.Routers[12], m.Holding(m.Secret(), 1, 2)
		holding.Secret, holding.Passes = claim.Secret{1}, []claim.Pass{{1}, {2}}
		good := claim.Link{Block: owner.Hold(holding), Secret: holding.Secret, Pass: claim.Pass{1}}
		bad := good
		bad.Pass = claim.Pass{2}
		download := reader.Follow(bad, 8<<10)
		m.Must("it begins", nodemesh.Promised, func() bool { return download.Body.Len() > 200<<10 })
		crowd := func(length time.Duration) {
			for range length / (300 * time.Millisecond) {
				reader.Follow(good, 50)
				m.Run(300 * time.Millisecond)
			}
		}
		crowd(5 * time.Second)

		holding.Passes, holding.Revoked = holding.Passes[:1], holding.Passes[1:]
		holding.Admits = func(l claim.Link) bool { return l == good }
		had := download.Body.Len()
		owner.Node.Hold(m.Loop.Now(), holding)
		owner.Flush()
		if crowd(nodemesh.Promised); !errors.Is(download.Err, session.ErrReset) {
			t.Errorf("with router %d's line full, the download has had %d more bytes, and %v", narrow, download.Body.Len()-had, download.Err)
		}
	}
}
