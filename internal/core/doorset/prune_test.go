package doorset_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/solo"
)

// Each door that a router keeps is one more chance for observers.
func TestAGuardIsLetGoWhenItIsGoneNeedlessOrOurOwn(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		doomed      int
		change      func(*solo.Mesh, *doorset.Member)
		kept, until time.Duration
	}{
		"needless": {2, func(*solo.Mesh, *doorset.Member) {}, 20 * time.Minute, time.Hour},
		"our own":  {3, func(*solo.Mesh, *doorset.Member) {}, 0, time.Minute},
		"gone": {1, func(m *solo.Mesh, guard *doorset.Member) {
			m.Table.Withdraw(m.Loop.Now(), guard.Door())
			guard.HangUp()
		}, 23 * time.Hour, 25 * time.Hour},
	} {
		m := solo.New(t)
		var seats []doorset.Choice
		for range 3 {
			seats = append(seats, doorset.Choice{Door: m.Stub().Address, Pool: 3})
		}
		own, _ := claim.NewDoor(solo.Network, [32]byte{1})
		dialer := m.Open(own, (*flow.End).Close)
		m.Settle()
		guards := doorset.Config{Options: leg.Options{Role: leg.Guard, Keepalive: time.Hour}, Choices: append(seats, doorset.Choice{Door: dialer.Self, Via: leg.Anyone, Pool: 3})}
		sets := doorset.New(dialer, m.Census, [32]byte{}, guards, doorset.Config{Local: true, Options: leg.Options{Keepalive: time.Hour}}, func() {})
		sets.OnUsable = func() {}
		doomed := sets.Guards.Members()[c.doomed]
		c.change(m, doomed)
		for began := m.Loop.Now(); ; m.Pass(max(c.until/100, time.Second)) {
			m.Settle()
			sets.Review()
			age, kept := m.Loop.Now()-began, slices.Contains(sets.Guards.Members(), doomed)
			if kept && age > c.until || !kept && age < c.kept {
				t.Fatalf("%s: kept after %v: %v", name, age, kept)
			}
			if !kept {
				break
			}
		}
	}
}
