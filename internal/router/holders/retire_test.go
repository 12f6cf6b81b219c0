package holders

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// threeWithKeys is like threeWithOneAway. Its rekey signs a claim as a retirement does, and restarts the two that are up.
func threeWithKeys(t *testing.T) (first, second, third *holder, rekey func()) {
	o := home.Owner{Network: network, State: &home.State{}, Ring: &home.Keyring{}}
	first = &holder{state: o.State, folder: t.TempDir(), stock: filepath.Join(t.TempDir(), "stock")}
	must(0, o.Mint("essays", home.AsBefore))
	b := o.State.Block("essays")
	b.Publish(home.Service{Port: 80, Folder: first.folder})
	m := &mesh{T: t, block: b.Address, claim: b.Claim, floors: map[claim.Address]claim.Claim{}}
	m.ending.Block[0], first.m = 1, m
	first.put("one")
	first.start()
	second, third = first.invite(), first.invite()
	third.serves("one")
	third.stop()
	return first, second, third, func() {
		first.stop()
		second.stop()
		must(0, first.Update(func(s *home.State) error {
			b := s.Block("essays")
			kept, tagKey := slices.Clone(b.Holders), b.TagKey()
			err := home.Owner{Network: network, State: s, Ring: o.Ring}.Reclaim("essays", &m.claim, home.AsBefore)
			b.Holders, b.Links.KeptTagKey, m.claim = kept, tagKey, b.Claim
			return err
		}))
		first.start()
		second.start()
		time.Sleep(time.Minute)
	}
}

// unplug takes a holder's folder away, and stops the other.
func (h *holder) unplug(other *holder) {
	other.stop()
	must(0, os.Rename(h.folder, filepath.Join(h.m.TempDir(), "unplugged")))
	time.Sleep(5 * time.Second)
}

// besideEither runs a test in which the first holder loses its folder, and one in which a follower does.
func besideEither(t *testing.T, test func(t *testing.T, leave func(first, second *holder))) {
	t.Run("first", func(t *testing.T) {
		play(t, func(t *testing.T) { test(t, func(first, second *holder) { first.unplug(second) }) })
	})
	t.Run("follower", func(t *testing.T) {
		play(t, func(t *testing.T) { test(t, func(first, second *holder) { second.unplug(first) }) })
	})
}

func TestAFloorFromBetweenTwoRetirementsReachesAFollower(t *testing.T) {
	besideEither(t, func(t *testing.T, leave func(first, second *holder)) {
		first, second, third, rekey := threeWithKeys(t)
		rekey()
		first.put("later")
		time.Sleep(time.Minute)
		rekey()
		leave(first, second)
		third.start().waits()
		if third.State().Blocks[0].Claim != first.m.claim || first.m.records() != 1 {
			t.Errorf("it lacks the claim, or the mesh was told %d times", first.m.records())
		}
	})
}

func TestAFloorComesWithTheClaimEvenIfNoListFollows(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third, rekey := threeWithKeys(t)
		rekey()
		first.put("later")
		time.Sleep(time.Minute)
		rekey()
		second.stop()
		first.noFiles.Store(true)
		for third.start(); third.State().Blocks[0].Claim != first.m.claim; {
			time.Sleep(100 * time.Millisecond)
		}
		first.stop()
		third.waits()
	})
}

func TestAFloorThatIsPassedOnShutsOutNoFollowerWithTheSameFiles(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third, rekey := threeWithKeys(t)
		rekey()
		for _, text := range []string{"later", "one"} {
			first.put(text)
			second.serves(text)
		}
		rekey()
		first.stop()
		second.stop()
		must(0, os.RemoveAll(second.folder))
		must(0, os.WriteFile(second.folder, nil, 0o600)) // so its copy is out of reach, and not known to be deleted
		second.start()
		third.start()
		time.Sleep(time.Minute)
		third.serves("one")
	})
}

func TestAFloorThatIsPassedOnShutsOutNoFollowerThatHasCaughtUp(t *testing.T) {
	besideEither(t, func(t *testing.T, leave func(first, second *holder)) {
		first, second, third, rekey := threeWithKeys(t)
		rekey()
		first.put("later")
		time.Sleep(time.Minute)
		third.start().serves("later")
		third.stop()
		rekey()
		leave(first, second)
		third.start()
		time.Sleep(time.Minute)
		third.serves("later")
	})
}

func TestOnlyAFloorOfTheMeshThatAHolderHasReachedIsPassedOn(t *testing.T) {
	at := edition{Copied: 2*numberStep + 2}
	for name, e := range map[string]Stored{
		"marked":   {edition: at, Floor: numberStep + 2},
		"above":    {edition: at, Floor: 3 * numberStep},
		"foreign":  {edition: at, Floor: numberStep, Foreign: true},
		"set back": {edition: at, Floor: numberStep, count: count{Later: 5 * numberStep}},
	} {
		if number, _ := e.floorToPass(); number != 0 {
			t.Errorf("%s: it passes on %d", name, number)
		}
	}
}
