package node_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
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

// A follower hears of the newer claim before it is given its key.
func TestADownloadOutlastsANewerClaimThatItsHolderGetsLater(t *testing.T) {
	m := newMesh(t, 12, 7).start()
	key := claim.BlockKey(m.secret())
	block := m.routers[0].hold(m.holding(key, 1, 2))
	download := m.routers[6].fetch(block, 30_000)
	m.run(time.Second)
	newer := m.holding(key, 2, 2)
	m.routers[3].hold(newer)
	m.routers[0].hold(newer)
	m.must("the download ends", 5*time.Minute, download.done)
	var breach error
	if !errors.Is(download.err, io.EOF) {
		breach = download.err
	}
	knownbug.Expect(t, "retiring-a-holder-resets-everybody", breach)
}
