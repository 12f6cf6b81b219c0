package home

import (
	"errors"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/store"
)

// snapshotOf returns what puts a directory's present state back, as a snapshot of the file system would: with its stamp.
func snapshotOf(t *testing.T, d *Dir) (putBack func()) {
	state := must(os.ReadFile(d.Path(store.StateFile)))
	return func() {
		put(t, d, store.StateFile, string(state))
		d.stampState()
	}
}

func restartMachine(d *Dir) { disk.SetMemo(d.memoName(), "") }

func linkFor(d *Dir, name string, mesh Mesh) (link claim.Link, spare bool, _ error) {
	err := d.Update(func(s *State) (err error) {
		link, spare, err = s.LinkFor(&s.Blocks[0], name, mesh)
		return err
	})
	return link, spare, err
}

func TestAStoppedRouterOnASnapshotGivesOutNoRevokedLink(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		d := newDir(t)
		check(t, mint(d, "essays"))
		beforeLink := snapshotOf(t, d)
		revoked, spare, err := linkFor(d, "ada", Mesh{})
		if again, _, _ := linkFor(d, "ada", Mesh{}); err != nil || spare || again != revoked {
			t.Fatalf("a directory that was left alone gives a spare link, or none: %v", err)
		}
		afterLink := snapshotOf(t, d)
		alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") })
		if afterLink(); restarted {
			restartMachine(d)
		}
		alter(t, d, func(s *State, _ *Block) { s.Nicknames = []Nickname{{"verse", revoked.Host()}} }) // which must not end the doubt
		if _, _, err := linkFor(d, "ada", Mesh{}); !errors.Is(err, errUnchecked) {
			t.Errorf("asked for the link again, it ends with %v", err)
		}
		beforeLink()
		if err := d.Update(func(s *State) error { return s.Adopt(&s.Blocks[0], "ada", revoked, Mesh{}) }); !errors.Is(err, errUnchecked) {
			t.Errorf("given the link, it ends with %v", err)
		}
		if link, _, err := linkFor(d, "ada", Mesh{}); err != nil || link == revoked || !must(d.State()).Blocks[0].Admits(link) {
			t.Errorf("a new reader gets the revoked link, or none that works: %v", err)
		}
	}
}

// revokedLinkAfterASnapshotWithMemory returns an error if a machine that is put back whole, and whose clock is then set forward, gives out a revoked link.
func revokedLinkAfterASnapshotWithMemory(t *testing.T, setForward time.Duration) error {
	d := newDir(t)
	check(t, mint(d, "essays"))
	revoked, _, err := linkFor(d, "ada", Mesh{})
	check(t, err)
	putBack := snapshotOf(t, d)
	alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") })
	putBack()
	d.remember()
	disk.SetMemo(d.bootMemoName(), disk.Booted().Add(-setForward).Format(time.RFC3339))
	if link, _, _ := linkFor(d, "ada", Mesh{}); link == revoked {
		return errors.New("it gives out the revoked link")
	}
	return nil
}

func TestAMachineThatIsPutBackWithItsMemoryGivesOutNoRevokedLink(t *testing.T) {
	check(t, revokedLinkAfterASnapshotWithMemory(t, time.Minute))
}

func TestAMachineThatIsPutBackWithItsClockGivesOutNoRevokedLink(t *testing.T) {
	knownbug.Expect(t, "memory-snapshot-with-its-clock", revokedLinkAfterASnapshotWithMemory(t, 0))
}

func TestAfterTheMachinesStartOneCatchUpEndsTheDoubt(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	restartMachine(d)
	check(t, d.CaughtUp())
	if _, spare, err := linkFor(d, "ada", Mesh{}); spare || err != nil {
		t.Errorf("the link is a spare one, or there is none: %v", err)
	}
}

func TestThePhraseBringsBackALinkFromBeforeTheRouterCaughtUp(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	recovered := must(d.State()).Blocks[0] // which has no readers, as after a recovery
	restartMachine(d)
	link, _, err := linkFor(d, "ada", Mesh{})
	check(t, err)
	afterRemoval := recovered
	if must(recovered.AddReader("ada", meshOf(d))); !recovered.Admits(link) {
		t.Error("the reader's name does not let the link in again")
	}
	alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") })
	if must(afterRemoval.AddReader("ada", meshOf(d))); afterRemoval.Admits(link) {
		t.Error("it lets a revoked one in")
	}
}

func TestASnapshotFromBeforeTheStartRevivesNoInvitation(t *testing.T) {
	d := newDir(t)
	invite := func() {
		alter(t, d, func(s *State, _ *Block) {
			must(s.Invite("ben", time.Now().Add(time.Hour)))
			s.Invitations[0].Unseen = true // as on a stopped router
		})
	}
	start := func() (honoured bool) {
		check(t, d.NoteCopy())
		i := must(d.State()).Invitations[0]
		alter(t, d, func(s *State, _ *Block) { s.Offered(i.Secret, Key{}, time.Now()) })
		return i.Unseen
	}
	invite()
	putBack := snapshotOf(t, d)
	if !start() {
		t.Error("the first start asks its member")
	}
	if putBack(); start() {
		t.Error("a snapshot honours it unasked")
	}
	putBack()
	if restartMachine(d); start() {
		t.Error("a snapshot honours it unasked after the machine's start")
	}
	restartMachine(d)
	if invite(); !start() {
		t.Error("an invitation from after the machine's start waits for its member")
	}
}
