package home

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func breachIf(broken bool, what string) error {
	if broken {
		return errors.New(what)
	}
	return nil
}

// Its witnesses are as far behind, so nothing corrects it.
func TestTheLaterOfTwoHeirsWinsThoughItsClockIsBehind(t *testing.T) {
	key, now := BlockKey{Serial: 5}, firstDay.AddDate(1, 0, 0)
	earlier, _ := key.placeAfter(place{}, true, now)
	later, _ := key.placeAfter(place{}, true, now.Add(time.Minute-time.Hour))
	knownbug.Expect(t, "wrong-witnesses-misorder-rekeys", breachIf(!later.beats(earlier), "the rekey lost to one from a minute before"))
}

func TestAnOldDiskNeverMeetsARemovedFriend(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, takeBack)
	check(t, old.Heed(Mesh{Network: network})) // all that it can know before its first tunnel
	knownbug.Expect(t, "old-disk-meets-removed-friend", breachIf(must(old.State()).Friend("ada") != nil, "the router starts with that friend"))
}
