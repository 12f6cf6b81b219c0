package node_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
)

// Retiring a holder signs a newer claim at the router that stays.
func TestADownloadOutlastsANewerClaimOfItsOwnHolder(t *testing.T) {
	m := newMesh(t, 12, 7).start()
	key := claim.BlockKey(m.secret())
	block := m.routers[0].hold(m.holding(key, 1, 2))
	download := m.routers[6].fetch(block, 30_000)
	m.run(time.Second)
	m.routers[0].hold(m.holding(key, 2, 2))
	m.must("the download ends", 5*time.Minute, download.done)
	if !errors.Is(download.err, io.EOF) {
		t.Error(download.err)
	}
}

// A follower hears of the newer claim before it is given its key, and the retired one is never given it.
func TestADownloadOutlastsANewerClaimThatItsHolderGetsLater(t *testing.T) {
	for _, retired := range []bool{false, true} {
		m := newMesh(t, 12, 7).start()
		key := claim.BlockKey(m.secret())
		first, follower := m.routers[3], m.routers[0]
		older, newer := m.holding(key, 1, 2), m.holding(key, 2, 2)
		older.Shared, newer.Shared = true, true
		follow := func(h Holding) claim.Address {
			h.Follows = true
			return follower.hold(h)
		}
		download := m.routers[6].fetch(follow(older), 30_000)
		m.run(time.Second)
		first.hold(older)
		first.hold(newer)
		had := download.body.Len()
		if m.run(10 * time.Second); download.body.Len() != had || download.done() {
			t.Fatalf("while its holder lacked the claim, the download got %d bytes and %v", download.body.Len()-had, download.err)
		}
		want, wait := session.ErrReplaced, promised
		if !retired {
			follow(newer)
			want, wait = io.EOF, 5*time.Minute
		}
		if m.must("the download ends", wait, download.done); !errors.Is(download.err, want) {
			t.Errorf("retired %v: %v", retired, download.err)
		}
	}
}
