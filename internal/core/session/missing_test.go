package session

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func bulk(seed byte) []byte {
	data := make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// twoHolders starts a download at the first of two holders.
func twoHolders() (r *rig, all []*Manager, s *Stream) {
	r = newRig()
	all = r.holders(2)
	s = r.dialFirstHolder(Service{Port: 80}, "GET /")
	r.give(r.accepted[0], bulk(1)[:5000])
	return r, all, s
}

// outlasts reports whether a user who has found another holder as soon as its own was missing would still wait after so many steps.
func (r *rig) outlasts(s *Stream, steps int, patient bool) bool {
	var found time.Duration
	for range steps {
		r.step(1)
		switch {
		case !s.Missing():
			found = 0
		case found == 0:
			found = r.loop.Now()
		case r.loop.Now() >= s.Patience(found, patient):
			return false
		}
	}
	return s.Err() == nil
}

func TestAHolderIsMissingOnlyWhileAnotherAnswers(t *testing.T) {
	r, all, s := twoHolders()
	own := all[0]
	r.blocked = func(*path) bool { return true }
	r.breakPaths()
	if r.step(60 * second); s.Missing() {
		t.Error("it is missing, though no holder is in reach")
	}
	all[0], r.blocked = nil, nil
	if r.step(10 * second); !s.Missing() {
		t.Error("it is not missing, though another holder answers")
	}
	all[0] = own
	if r.step(10 * second); s.Missing() || !s.attached() || len(r.accepted) != 1 {
		t.Errorf("with its holder back, the stream has %v after %d visits", s.Err(), len(r.accepted))
	}
}

func TestPatienceLastsNineSecondsOrALongSilence(t *testing.T) {
	for _, c := range []struct {
		seconds        int
		patient, waits bool
	}{{8, false, true}, {10, false, false}, {24, true, true}, {26, true, false}} {
		r, all, s := twoHolders()
		all[0] = nil
		r.breakPaths()
		if got := r.outlasts(s, c.seconds*second, c.patient); got != c.waits {
			t.Errorf("%+v: it waits: %v", c, got)
		}
	}
}

func TestAHolderThatIsOnlySlowKeepsItsStreamWhateverTheOtherAnswers(t *testing.T) {
	for name, breaks := range map[string]bool{"its flow stands still": false, "its flow is closed": true} {
		r, _, s := twoHolders()
		r.blocked = func(p *path) bool { return p.try.Pick%2 == 0 }
		if breaks {
			r.breakPaths()
		}
		if !r.outlasts(s, 120*second, false) || !s.Missing() {
			t.Errorf("%s: the stream is given up, or no other holder has answered", name)
		}
	}
}

func TestAfterASplitAStreamsOwnHolderMayBeTheLastToReturn(t *testing.T) {
	r, all, s := twoHolders()
	r.blocked = func(*path) bool { return true }
	for range 36 * second {
		r.breakPaths()
		r.step(1)
	}
	r.blocked, all[0] = nil, nil
	if !r.outlasts(s, 24*second, false) || !s.Missing() {
		t.Error("the stream is given up, or no other holder has answered")
	}
}

func TestAHolderWhoseBytesStillTrickleIsNotMissing(t *testing.T) {
	r := newRig()
	s := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(4)
	queued, trickle := r.paths[0], make([]byte, 32)
	_, _ = r.accepted[0].Write(bulk(1))
	r.step(1)
	queued.stalled = true
	r.otherHolder()
	for range 50 {
		queued.near.Pass(queued.far)
		queued.near.Write(trickle[:queued.far.Read(trickle)])
		if r.step(second); s.Missing() {
			t.Fatalf("it is missing at %v", r.loop.Now())
		}
	}
}

// ask dials another holder, and writes a request.
func ask(beside *Stream, avoid ...*Stream) *Stream {
	other := beside.DialAnother(avoid...)
	_, _ = other.Write([]byte("GET /"))
	return other
}

func TestNoHolderThatIsAvoidedGetsAByte(t *testing.T) {
	for name, change := range map[string]func(*rig, []*Manager){
		"nothing":       func(*rig, []*Manager) {},
		"a restart":     func(r *rig, all []*Manager) { all[1] = r.manager(0) },
		"a newer claim": func(r *rig, _ []*Manager) { _, tell := r.rekey(2); tell() },
	} {
		r := newRig()
		all := r.holders(3)
		asked := []*Stream{r.dialFirstHolder(Service{Port: 80}, "GET /")}
		for range 2 {
			asked = append(asked, ask(asked[0], asked...))
			r.step(2 * second)
		}
		holders := map[*Manager]bool{}
		for _, visit := range r.accepted {
			holders[visit.visitor.m] = true
		}
		change(r, all)
		last := ask(asked[2], asked...)
		if r.step(4 * second); len(holders) != 3 || len(r.accepted) != 3 || !errors.Is(last.Err(), ErrNoOther) || errors.Is(last.Err(), ErrNotYet) {
			t.Errorf("after %s: %d holders have had %d visits, and the last search has %v", name, len(holders), len(r.accepted), last.Err())
		}
	}
}

func TestASearchSaysWhyItHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*rig, *Manager)
		notYet  bool
	}{
		"nobody answers": {func(r *rig, _ *Manager) { r.blocked = func(*path) bool { return true } }, false},
		"the other is busy": {func(_ *rig, other *Manager) {
			other.Elsewhere = func(claim.Address, Service) bool { return true }
		}, true},
		"the other stops": {func(_ *rig, other *Manager) {
			other.Elsewhere = func(claim.Address, Service) bool { return true }
			other.Leave()
		}, false},
	} {
		r, all, s := twoHolders()
		all[0] = nil
		c.prepare(r, all[1])
		other := ask(s, s)
		if r.step(5 * second); !errors.Is(other.Err(), ErrUnreachable) || errors.Is(other.Err(), ErrNotYet) != c.notYet || errors.Is(other.Err(), ErrNoOther) {
			t.Errorf("%s: %v", name, other.Err())
		}
	}
}

func TestAnOverloadRefusesNoSearchForAnotherHolder(t *testing.T) {
	long.Test(t)
	r, all, s := twoHolders()
	all[0] = nil
	r.blocked = func(*path) bool { return true }
	crowd := func(steps int) {
		for range steps {
			for range 10 {
				r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil)
			}
			r.step(1)
		}
	}
	crowd(second)
	other := ask(s, s)
	crowd(4 * second)
	r.blocked = nil
	if crowd(20 * second); !other.Established() {
		t.Error(other.Err())
	}
}

func TestAHolderThatHasRestartedSaysThatTheStreamIsGone(t *testing.T) {
	r, all, s := twoHolders()
	all[0] = r.manager(0)
	r.breakPaths()
	if r.step(2 * second); !errors.Is(s.Err(), ErrGone) || !errors.Is(s.Err(), ErrReset) {
		t.Errorf("the reader has %v", s.Err())
	}
}

func TestAHolderThatStopsSaysSoAndAProgramsResetIsFinal(t *testing.T) {
	for _, underWay := range []int{0, 100, 80 << 10} {
		for _, stops := range []bool{false, true} {
			r, all, s := twoHolders()
			_, _ = r.accepted[0].Write(bulk(1)[:underWay])
			if stops {
				all[0].Leave()
			}
			r.accepted[0].Abort()
			if r.step(second); !errors.Is(s.Err(), ErrReset) || errors.Is(s.Err(), ErrGone) != stops || stops && !all[0].Left() {
				t.Errorf("with %d bytes under way, and stops %v, the reader has %v", underWay, stops, s.Err())
			}
		}
	}
}

func TestAStreamIsNotGivenUpWhileItsHolderMayYetGetTheNewerClaim(t *testing.T) {
	r, s, follow := retireInMidAnswer(bulk(1))
	if !r.outlasts(s, 20*second, false) || !s.Missing() {
		t.Fatalf("the stream is given up, or no other holder has answered: %v", s.Err())
	}
	follow()
	r.accepted = slices.Clip(r.accepted[:1])
	if client, _ := r.finish(s, bulk(1)[5000:]); !slices.Equal(client.in, bulk(1)) {
		t.Errorf("the reader has %d bytes and %v", len(client.in), client.err)
	}
}

func TestAStreamWithNoAnswerYetMissesItsHolderAtTheFirstWrongOne(t *testing.T) {
	r := newRig()
	all := r.holders(2)
	s := r.dialFirstHolder(Service{}, "GET /")
	all[0] = nil
	for r.breakPaths(); !s.Missing(); {
		r.step(1)
	}
	for other := ask(s, s); !other.Established(); {
		r.step(1)
	}
	if r.reader.Counts.Hellos > 4 {
		t.Errorf("it took %d hellos", r.reader.Counts.Hellos)
	}
}
