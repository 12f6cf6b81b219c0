package reader

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/session"
)

// follow lets the reader hear of its entries, which bring back no control. It counts their changes.
func (r *rig) follow() (moves *int) {
	moves = new(int)
	r.reader.Moved, r.reader.DoorSets.Entries.OnChange = func() { *moves++ }, r.reader.EntriesChanged
	r.reader.EntriesChanged()
	return moves
}

// wide is a retry with the widest plan.
const wide = session.RepeatFrom + 1

// passControl has the entry bring one control back at once, which is not counted.
func (r *rig) passControl() {
	entries := &r.reader.DoorSets.Entries
	r.answers = true
	entries.Doubt(entries.Usable()[0], 0)
	r.Pass(time.Millisecond)
	r.answers, r.reader.Dialer.Counts.Controls = false, 0
}

func TestRetriesBeginWithEachHeraldInTurn(t *testing.T) {
	r, first := newRig(t), map[claim.Address]bool{}
	for range 30 {
		first[r.send(1).Heralds[0]] = true
	}
	if len(first) != len(r.record.Beacon.Heralds()) {
		t.Errorf("only %d heralds ever come first", len(first))
	}
}

func TestRetriesRaceWidelyOnlyWhileTheMeshIsKnownToBeQuick(t *testing.T) {
	r := newRig(t)
	r.passControl()
	quick := r.send(wide)
	r.Pass(doorset.QuickFor)
	if later := r.send(wide); quick.More <= later.More || quick.Detours <= later.Detours {
		t.Errorf("the plans are %+v and then %+v", quick.Plan, later.Plan)
	}
}

func TestAnEntryThatBringsAnAnswerIsKeptThoughNoControlCameBack(t *testing.T) {
	r := newRig(t)
	r.follow()
	retry := r.send(1)
	retry.way.Answered()
	if r.Pass(time.Minute); r.send(0).entry != retry.entry || r.reader.Dialer.Counts.Controls > 1 {
		t.Errorf("it was passed over, or tested with %d controls", r.reader.Dialer.Counts.Controls)
	}
}

func TestWaitingHellosFollowAConvictionAndASecondDropperCostsLittleMore(t *testing.T) {
	r := newRig(t)
	moves, entries := r.follow(), slices.Clone(r.reader.DoorSets.Entries.Members()[:2])
	r.send(1)
	if !r.Until(5*time.Second, func() bool { return *moves == 1 }) || entries[0].Sound() {
		t.Fatal("no hello is told to take the standby")
	}
	if r.Pass(3 * time.Second); slices.ContainsFunc(entries, (*doorset.Member).Sound) {
		t.Error("the standby is still trusted")
	}
}

func TestAnOwnersRetryToItsOwnBlockTakesItsOtherGuard(t *testing.T) {
	r := newRig(t)
	r.reader.Holds = func(claim.Address) bool { return true }
	guards := r.reader.DoorSets.Guards.Doors()
	if used := []claim.Address{r.send(0).entry, r.send(1).entry}; !slices.Equal(used, guards[:2]) {
		t.Errorf("its hellos go by %v, and its guards are %v", used, guards)
	}
}

func TestRetriesForAHolderThatIsAwayAreNarrowAndSeldomTestTheEntry(t *testing.T) {
	r := newRig(t)
	send := func() {
		r.reader.Send(r.link, &r.record, session.Try{Retry: wide, Away: true, Service: session.Service{Port: 80}}, func(session.Note) []byte { return hello })
		r.Pass(time.Millisecond)
	}
	r.passControl()
	if send(); r.last.More > 0 || r.last.Detours > 1 {
		t.Errorf("the plan is %+v", r.last.Plan)
	}
	r.Pass(leg.MaxSilence / 2)
	if send(); r.reader.Dialer.Counts.Controls > 0 {
		t.Error("the entry is tested again")
	}
	r.Pass(leg.MaxSilence / 2)
	if send(); r.reader.Dialer.Counts.Controls == 0 {
		t.Error("an entry can end its tests by forging the notice")
	}
}

func TestAFirstHelloGoesAnotherWayAfterOthersWentUnansweredButCostsNoMore(t *testing.T) {
	r := newRig(t)
	for unanswered, want := range []leg.Plan{{}, {Listed: true, Path: flow.Vary}, {Listed: true, Path: flow.Stray}, {Listed: true, Path: flow.Stray}} {
		r.reader.Send(r.link, &r.record, session.Try{Unanswered: unanswered, Service: session.Service{Port: 80}}, func(session.Note) []byte { return hello })
		if r.Pass(time.Millisecond); r.last.Plan != want || r.last.Turn != 0 {
			t.Errorf("after %d rounds, the call is %+v", unanswered, r.last.Call)
		}
	}
}
