package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAnOwnersDownloadOfItsNewBlockIsNoFasterThanItsLine(t *testing.T) {
	const kib, pieces = 1 << 10, 16
	m := newMesh(t, 24, 1).start()
	owner := m.routers[0]
	block := owner.claim(2)
	var all []*fetch
	for range pieces {
		all = append(all, owner.fetch(block, kib))
	}
	var took time.Duration
	for _, f := range all {
		took = max(took, f.from(owner, time.Minute))
	}
	if least := pieces * kib << 10 * byteTime; took < least || took > 3*least {
		t.Errorf("it took %v, and the line needs %v", took, least)
	}
}

func TestPicturesMoveNoEntryOrGuardWhateverTheDraws(t *testing.T) {
	t.Parallel()
	// The owner's line has just become slow. Few cases fail, and other draws make them other ones.
	var breach error
	for seed := uint64(5); seed < 13 && breach == nil; seed++ {
		breach = fillNarrowLineWith(t, 96, seed, 0, narrowLines[1])
	}
	knownbug.Unsteady(t, "pages-move-a-slow-entry-or-guard", breach)
}

func TestNoSecondFriendCarriesASitesAnswers(t *testing.T) {
	m := newMesh(t, 24, 1).start()
	owner, reader := m.routers[0], m.routers[12]
	block := owner.claim(2)
	reader.fetch(block, 500).from(owner, promised)
	first := owner.busiest()
	m.routers[first].kill()
	reader.fetch(block, 1000).from(owner, 2*promised)
	var breach error
	for id, friend := range owner.friends {
		if friend != first && owner.node.Tunnels().Info(m.loop.Now(), tunnel.PeerID(id)).SentBytes > 1000<<10 {
			breach = fmt.Errorf("after friend %d, friend %d saw the site's answers leave its owner", first, friend)
		}
	}
	knownbug.Expect(t, "patient-observers-name-an-owner", breach)
}

func TestAGuardCannotTellWhichBlocksShareAnOwner(t *testing.T) {
	guests := map[leg.ID]map[string]bool{}
	m := learning(t, 24, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.Guarded && f.Block != (claim.Address{}) {
			if guests[f.Guest] == nil {
				guests[f.Guest] = map[string]bool{}
			}
			guests[f.Guest][f.Block.Host()] = true
		}
	}).start()
	m.routers[0].claim(2)
	m.routers[0].claim(2)
	var breach error
	for _, blocks := range guests {
		if len(blocks) > 1 {
			breach = errors.New("a guard knows both blocks as one guest's")
		}
	}
	knownbug.Expect(t, "sites-of-one-owner-are-linked", breach)
}

func TestAnIslandDoesNotLearnThatAnOwnerIsInIt(t *testing.T) {
	const island = 8
	m := newMesh(t, 30, 9).start()
	inside, outside := m.routers[3].claim(2), m.routers[20].claim(2)
	m.split(island, true)
	fetches := []*fetch{m.routers[5].fetch(inside, 1), m.routers[5].fetch(outside, 1)}
	m.run(promised)
	var breach error
	if slices.IndexFunc(fetches, func(f *fetch) bool { return f.body.Len() == 0 }) == 1 {
		breach = fmt.Errorf("only one of two sites answers, so its owner is one of %d routers", island)
	}
	knownbug.Expect(t, "island-shows-its-owners", breach)
}
