package workload

import (
	"reflect"
	"strings"
	"testing"
)

func TestAnAilingRouterIsScoredAsADeadOne(t *testing.T) {
	scored := func(events ...Event) (ids []int) {
		w := open(t, smallPath)
		w.Events = events
		saved, err := Parse(w.Encode())
		if err != nil || !reflect.DeepEqual(saved.Events, orEmpty(events)) {
			t.Fatalf("%v: saved as %v (%v)", events, saved, err)
		}
		if len(events) > 0 && events[0].Ails() && len(w.LoneFailures()) > 0 {
			t.Errorf("%v is held to the promise of repair", events[0])
		}
		history := NewHistory(w)
		for _, f := range w.Fetches() {
			if history.Scored(f) {
				ids = append(ids, f.ID)
			}
		}
		return ids
	}
	const router, from, to = 7, 100_000, 200_000
	dead := scored(Event{At: from, Do: Pause, Router: router}, Event{At: to, Do: Resume, Router: router})
	if len(dead) == len(scored()) {
		t.Fatal("no fetch needs that router")
	}
	for _, e := range ailments["both"] {
		e.At, e.Router = from, router
		if got := scored(e, Event{At: to, Do: Recover, Router: router}); !reflect.DeepEqual(got, dead) {
			t.Errorf("with %v, %d fetches are scored, and with a pause %d", e, len(got), len(dead))
		}
	}
}

func TestAilmentsThatMakeNoSenseAreRefused(t *testing.T) {
	for want, events := range map[string][]Event{
		"not ailing":      {{Do: Recover}},
		"not recovered":   {stuttering, {Do: Kill}},
		"not running":     {{Do: Pause}, narrowing},
		"rate_kbit is":    {{Do: Narrow}},
		"down_ms, up_ms ": {{Do: Stutter, Down: 1}},
	} {
		w := open(t, smallPath)
		if w.Events = events; w.Validate() == nil || !strings.Contains(w.Validate().Error(), want) {
			t.Errorf("%v: got %v", events, w.Validate())
		}
	}
}
