package hide

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/session"
)

func TestADoorCannotTellThatTwoLinesShareARouter(t *testing.T) {
	h, _ := alone(nil)
	a, b := h.newLine(h.door.address, false, []byte{1}), h.newLine(h.door.address, false, []byte{2})
	h.pass(time.Second)
	if h.door.guests[a.guest].run == h.door.guests[b.guest].run {
		t.Error("both hellos name the same run")
	}
}

func TestABusyLegStillSendsItsFirstOrders(t *testing.T) {
	h, _ := alone(nil)
	l := h.newLine(h.door.address, true)
	l.landAt = time.Second
	l.add(&cargo{id: id{1}, herald: h.door.address, seal: func(id) (sealedHandOver, bool) { return sealedHandOver{}, true }})
	h.pass(time.Second / 2)
	for range busyBurst + 1 {
		l.gauge()
	}
	if h.pass(time.Second); h.door.tethers != 1 {
		t.Error("the tether was never put")
	}
}

func TestDroppedTethersToUnknownDoorsLeaveNothing(t *testing.T) {
	h, _ := alone(nil)
	c := h.call(t, legHello{})
	for _, op := range []byte{opPut, opDrop} {
		for i := range byte(50) {
			c.Send(fixed.Append(nil, &order{Op: op, Tether: id{i}, Herald: claim.Address{i % 5}}))
		}
		h.pass(time.Second)
	}
	if len(h.awaiting) != 0 {
		t.Errorf("lines still wait for %d doors", len(h.awaiting))
	}
}

func TestAHeraldCannotFloodAGuestWithTrouble(t *testing.T) {
	h, _ := alone(nil)
	c := h.call(t, legHello{}, fixed.Append(nil, &order{Op: opPut, Tether: id{1}, Herald: claim.Address{1}}))
	guest := h.door.guests[id{}]
	for range 10_000 {
		guest.tethers[id{1}].guarded.cargo.troubled()
	}
	if passed := c.End.Buffered(); passed == 0 || passed > flow.MaxRecord {
		t.Errorf("%d bytes were passed on", passed)
	}
}

func TestPutsOfALegThatHasClosedCostNothing(t *testing.T) {
	h, _ := alone(nil)
	c := h.call(t, legHello{})
	for i := range byte(200) {
		c.Send(fixed.Append(nil, &order{Op: opPut, Tether: id{i}, Herald: claim.Address{1}}))
	}
	c.End.Close()
	if h.pass(time.Second); h.Stats() != (Stats{}) {
		t.Error(h.Stats())
	}
}

// A door can lose a tether when it is full, or when an earlier line's farewell comes late.
func TestAKeepaliveRestoresWhatTheDoorHasLost(t *testing.T) {
	h, _ := alone(nil)
	l := h.newLine(h.door.address, true)
	l.add(&cargo{id: id{1}, herald: h.door.address, seal: func(id) (sealedHandOver, bool) { return sealedHandOver{}, true }})
	h.pass(time.Second)
	h.door.guests[l.guest].tethers[id{1}].drop()
	l.askAt = h.now()
	h.Loop.Wake(&l.task)
	if h.pass(time.Second); h.door.tethers != 1 {
		t.Error("the tether is not put again")
	}
}

func TestStrangersAtTheDoorDoNotHoldUpOurOwnLegs(t *testing.T) {
	h, _ := alone(nil)
	for range maxGreetings {
		h.openDoor(h.door.address, flow.Options{}).WriteRecord([]byte{tagLeg})
	}
	h.pass(time.Millisecond)
	l := h.newLine(h.door.address, true)
	if h.pass(time.Millisecond); l.count == 0 {
		t.Error("the leg waits behind them")
	}
}

func TestAWorkingLegIsGivenLongerInTurmoil(t *testing.T) {
	h, _ := alone(nil)
	l := h.newLine(h.door.address, true)
	h.pass(time.Second)
	calm := l.giveUpAt()
	h.survey.turmoil.note(h.now(), route.Stats{Repairs: 25_000})
	if longer := l.giveUpAt() - calm; longer != keepaliveWait {
		t.Errorf("it is given %v longer", longer)
	}
}

func TestTheQuickestGuardTimesAVerdict(t *testing.T) {
	h, _ := alone(nil)
	const asked = time.Minute
	test, tested := &h.owner.tester, &line{}
	test.probes, test.through, test.wait = make([]*session.Stream, inquiryProbes), tested, probeWait
	test.inquiredAt, test.verdictAt = asked, asked+maxProbeWait
	for _, step := range []struct {
		why               string
		line              *line
		asked, trip, want time.Duration
	}{
		{"a trip from before the inquiry says nothing", tested, asked - 1, time.Millisecond, maxProbeWait},
		{"a slow one leaves time", tested, asked, 2 * time.Second, 40 * time.Second},
		{"a quick one to another guard leaves less", &line{}, asked + time.Second, time.Millisecond, hearsayWait},
		{"a quick one to the tested guard ends it", tested, asked + 2*time.Second, time.Millisecond, 2*time.Second + probeWait},
		{"a slow one cannot undo that", tested, asked + 3*time.Second, 3 * time.Second, 2*time.Second + probeWait},
	} {
		step.line.asked = step.asked
		if test.timed(step.line, step.trip); test.verdictAt != asked+step.want {
			t.Errorf("%s, but the verdict comes after %v", step.why, test.verdictAt-asked)
		}
	}
}

func TestASilentBranchIsClosedAsLateAsAnyOther(t *testing.T) {
	h, _ := alone(nil)
	const lag = 100 * time.Millisecond
	near, far := h.Flows.Pipe()
	(&line{h: h, lag: lag}).acceptSession(&leg{}, near)
	if h.pass(greetingWait + lag - 1); far.Closed() {
		t.Error("it is closed too soon")
	}
	if h.pass(1); !far.Closed() {
		t.Error("it is not closed")
	}
}

func TestPaddingPutsAnOwnerAtTheRadius(t *testing.T) {
	h, _ := alone(nil)
	const radius = 150 * time.Millisecond
	for _, rtt := range []time.Duration{time.Millisecond, radius / 2, radius, 2 * radius} {
		l := &line{h: h, first: true, door: claim.Address{1}, rtt: rtt}
		if seen := rtt + l.pad(radius); seen != max(rtt, radius)+h.owner.secretWait {
			t.Errorf("an owner %v away reacts after %v", rtt, seen)
		}
	}
}
