package sealing

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/engine"
)

func TestAMarkCountsOnlyAtAFriendWhomASnapshotWouldAsk(t *testing.T) {
	old, later := home.Friend{ID: 0, Key: home.Key{1}}, home.Friend{ID: 1, Key: home.Key{2}}
	m, wanted := &marking{}, []home.Key{old.Key}
	m.kept[old.ID], m.kept[later.ID] = 1, 2
	if both := []home.Friend{old, later}; !m.has(1, both, wanted) || m.has(2, both, wanted) {
		t.Error("it goes by the later friend")
	}
	if !m.has(2, []home.Friend{later}, wanted) {
		t.Error("it waits for a friend who has been removed")
	}
}

func TestAFollowerCannotTellWhenAFriendStoredTheMark(t *testing.T) {
	for stored, want := range map[time.Duration]time.Duration{time.Second: markStep, 2 * 2 * steadyGap: markStep, markStep + 1: 2 * markStep, thriftyGap + 2*steadyGap: 32 * markStep} {
		synctest.Test(t, func(t *testing.T) {
			state, began := &home.State{Friends: []home.Friend{{}}}, time.Now()
			e := &Exchange{router: Router{Engine: engine.New(t.Context(), engine.Options{}), Look: func() (*home.State, config.Config, bool) {
				time.Sleep(stored)
				return state, config.Config{}, true
			}}}
			e.marking.kept[0] = 1
			if err := e.WaitMarked(t.Context(), nil); err != nil || time.Since(began) != want {
				t.Errorf("a receipt after %v ends the wait after %v: %v", stored, time.Since(began), err)
			}
		})
	}
}
