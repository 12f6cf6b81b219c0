package holders

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

// forgetfulFirst returns a first holder that is stopped, with its disk from before it invited a follower which runs.
func forgetfulFirst(t *testing.T) (first, second *holder) {
	first = newFirst(t)
	first.m.wary = true
	time.Sleep(time.Second)
	state, stored := first.State(), first.onDisk()
	second = first.invite()
	second.serves("one")
	first.stop()
	first.state, first.stored = state, stored
	return first, second
}

func TestARunningFollowerSoonFindsAFirstHolderThatHasForgottenIt(t *testing.T) {
	for away := time.Duration(0); away < time.Minute; away += 20 * time.Second {
		play(t, func(t *testing.T) {
			first, second := forgetfulFirst(t)
			time.Sleep(away)
			first.start()
			time.Sleep(10 * time.Second)
			first.put("later")
			second.serves("later")
		})
	}
}

func TestAFollowerLooksAgainAtOnceIfANewClaimOvertakesItsLook(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.stop()
		second.mislead()
		time.Sleep(time.Minute)
		before := second.tries.Load()
		second.until(func() bool { return second.tries.Load() > before })
		before = second.tries.Load()
		must(0, first.Update(func(s *home.State) error {
			err := home.Owner{Network: network, State: s, Ring: first.m.ring}.Reclaim("essays", &first.m.claim, home.AsBefore)
			first.m.claim = s.Block("essays").Claim
			return err
		}))
		if time.Sleep(lookEvery / 2); second.tries.Load() == before {
			t.Error("it has not")
		}
	})
}

func TestANewClaimKeepsNoMirrorFromAFollowerThatIsAhead(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		state, stored := first.State(), first.onDisk()
		first.put("later")
		second.serves("later")
		first.stop()
		first.state, first.stored = state, stored
		first.put("one")
		first.start()
		second.serves("later")
		first.rekey(second)
		copied := t.TempDir()
		if _, err := second.mirror(copied); err == nil || len(siteIn(copied)) != 0 || second.read("a.txt") != "later" || !first.isSetBack() {
			t.Errorf("the file is not in doubt: the mirror has %v, %v", siteIn(copied), err)
		}
		first.put("later") // as by a mending
		second.serves("later")
		second.mirrorGets(copied, "later", false)
	})
}
