package home

import (
	"testing"
	"testing/synctest"
	"time"
)

// at runs a step with the clock at some hours after a fixed time.
func at(t *testing.T, hours float64, step func()) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(firstDay.AddDate(1, 0, 0).Add(time.Duration(hours * float64(time.Hour)))))
		step()
	})
}

func TestARenewedOldDiskHeedsWhatWasTakenBackWithTheClockAhead(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	at(t, 2, func() { alter(t, d, takeBack) })
	at(t, 0, func() {
		must(old.RenewIdentity())
		heeds(t, "the old disk", old, meshOf(d), false)
	})
}

func TestACopyThatWasRenewedWithTheClockAheadKeepsWhatItsOriginalTakesBack(t *testing.T) {
	for _, clock := range []struct{ caughtUp, heeds float64 }{{0, 1}, {0, 3}, {2, 1}} {
		original := granting(t)
		renewed := copyOf(t, original.Path(""))
		at(t, 2, func() { must(renewed.RenewIdentity()) })
		at(t, clock.caughtUp, func() { check(t, renewed.CaughtUp()) })
		at(t, 1, func() { alter(t, original, takeBack) })
		at(t, clock.heeds, func() { heeds(t, "the copy", renewed, meshOf(original), true) })
	}
}

func TestAnOldDiskThatIsRenewedWithTheClockBehindHeedsEveryWithdrawal(t *testing.T) {
	for _, clock := range []struct{ takenBack, starts float64 }{{1, 0}, {3, 0}, {1, 4}, {3, 4}, {3, 2.5}} {
		d := granting(t)
		old := copyOf(t, d.Path(""))
		at(t, clock.takenBack, func() { alter(t, d, takeBack) })
		at(t, 2, func() { must(old.RenewIdentity()) })
		at(t, clock.starts, func() { pauses(t, "the old disk", old, meshOf(d)) })
	}
}

// unset runs a step with a clock that was never set.
func unset(t *testing.T, step func()) { synctest.Test(t, func(*testing.T) { step() }) }

func TestARenewedOldDiskThatFirstStartsWithAnUnsetClockHeedsWhatItHearsLater(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	at(t, 1, func() { alter(t, d, takeBack) })
	at(t, 2, func() { must(old.RenewIdentity()) })
	unset(t, func() { check(t, old.CaughtUp()) }) // with a friend who is behind
	at(t, 3, func() { heeds(t, "the old disk", old, meshOf(d), false) })
}

func TestAnOldDiskThatIsRenewedWithAnUnsetClockHeedsWhatWasTakenBack(t *testing.T) {
	for _, starts := range []func(*testing.T, func()){unset, func(t *testing.T, step func()) { at(t, 2, step) }} {
		d := granting(t)
		old := copyOf(t, d.Path(""))
		at(t, 1, func() { alter(t, d, takeBack) })
		unset(t, func() { must(old.RenewIdentity()) })
		starts(t, func() { heeds(t, "the old disk", old, meshOf(d), false) })
	}
}

func TestACopyThatWasRenewedWithAnUnsetClockKeepsWhatItsOriginalTakesBackLater(t *testing.T) {
	original := granting(t)
	renewed := copyOf(t, original.Path(""))
	unset(t, func() { must(renewed.RenewIdentity()); check(t, renewed.CaughtUp()) })
	at(t, 1, func() { alter(t, original, takeBack); heeds(t, "the copy", renewed, meshOf(original), true) })
}
