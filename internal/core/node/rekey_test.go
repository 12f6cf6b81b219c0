package node_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// Retiring a holder signs a newer claim at the router that stays.
func TestADownloadOutlastsANewerClaimOfItsOwnHolder(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 12, 7).Start()
	key := claim.BlockKey(m.Secret())
	block := m.Routers[0].Hold(m.Holding(key, 1, 2))
	download := m.Routers[6].Fetch(block, 30_000)
	m.Run(time.Second)
	m.Routers[0].Hold(m.Holding(key, 2, 2))
	m.Must("the download ends", 5*time.Minute, download.Done)
	if !errors.Is(download.Err, io.EOF) {
		t.Error(download.Err)
	}
}

// A follower hears of the newer claim before it is given its key, and the retired one is never given it.
func TestADownloadOutlastsANewerClaimThatItsHolderGetsLater(t *testing.T) {
	long.Test(t)
	for _, retired := range []bool{false, true} {
		m := nodemesh.New(t, 12, 7).Start()
		key := claim.BlockKey(m.Secret())
		first, follower := m.Routers[3], m.Routers[0]
		older, newer := m.Holding(key, 1, 2), m.Holding(key, 2, 2)
		older.Shared, newer.Shared = true, true
		follow := func(h nodemesh.Holding) claim.Address {
			h.Follows = true
			return follower.Hold(h)
		}
		download := m.Routers[6].Fetch(follow(older), 30_000)
		m.Run(time.Second)
		first.Hold(older)
		first.Hold(newer)
		had := download.Body.Len()
		if m.Run(10 * time.Second); download.Body.Len() != had || download.Done() {
			t.Fatalf("while its holder lacked the claim, the download got %d bytes and %v", download.Body.Len()-had, download.Err)
		}
		want, wait := session.ErrReplaced, promised
		if !retired {
			follow(newer)
			want, wait = io.EOF, 5*time.Minute
		}
		if m.Must("the download ends", wait, download.Done); !errors.Is(download.Err, want) {
			t.Errorf("retired %v: %v", retired, download.Err)
		}
	}
}
