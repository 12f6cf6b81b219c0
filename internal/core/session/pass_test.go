package session

import (
	"bytes"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// newPatientRig has a holder that takes no common pass, and admits only readersLink.
func newPatientRig() *rig {
	r := newRig()
	r.holder.Common, r.holder.Admits = claim.Pass{}, func(link claim.Link) bool { return link == readersLink }
	return r
}

func (r *rig) mustShowNothing(t *testing.T, request string) {
	t.Helper()
	for i, hello := range r.hellos {
		if found := r.seize(hello); bytes.Contains(found, []byte(request)) || bytes.Contains(found, readersLink.Pass[:]) {
			t.Errorf("the holder's disk shows the link or the path in hello %d", i)
		}
	}
}

func TestAHolderThatIsSeizedOnTheSameDayOpensNoHello(t *testing.T) {
	r := newPatientRig()
	for i := range 2 {
		if r.request(t, "GET /essay", Opening{User: "a", Continues: true}) != (i == 1) || r.accepted[0].EarlyStamp() == 0 {
			t.Errorf("request %d took a round trip too many", i)
		}
	}
	r.mustShowNothing(t, "/essay")
}

func TestAWrongPassLearnsOfNoService(t *testing.T) {
	r := newPatientRig()
	r.server.Published = func(_ claim.Address, s Service) bool { return s.Port == 80 }
	for _, service := range []Service{{Port: 80}, {Port: 81}, {Kind: Ping}} {
		s := r.reader.Dial(claim.Link{Pass: claim.Pass{1}}, service, []byte("GET /"))
		if r.step(10 * second); s.Established() || s.Err() != nil || r.server.Len()+len(r.accepted) > 0 {
			t.Errorf("%+v was answered: %v, %v", service, s.Established(), s.Err())
		}
	}
}

func TestAPassThatOneHolderLacksIsTakenToTheNext(t *testing.T) {
	r := newPatientRig()
	r.picked = func(pick byte) { r.holder.Admits = func(claim.Link) bool { return pick%2 == 1 } }
	r.reader.Dial(readersLink, Service{Port: 80}, []byte("GET /")).Prefer(0)
	if r.step(second); len(r.accepted) != 1 {
		t.Errorf("the request was served %d times", len(r.accepted))
	}
}

func TestAPassIsJudgedAsThingsStandWhenItComes(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"revoked":     func(r *rig) { r.holder.Admits = func(claim.Link) bool { return false } },
		"dark":        func(r *rig) { r.server.Sever(r.holder.Block) },
		"catching up": func(r *rig) { r.server.SeverAll() },
	} {
		r := newPatientRig()
		r.reader.Dial(readersLink, Service{Port: 80}, []byte("GET /"))
		for len(r.server.questions) == 0 {
			r.step(1)
		}
		asked := r.paths[0]
		r.blocked = func(p *path) bool { return p != asked }
		change(r)
		if r.step(second); len(r.accepted) > 0 {
			t.Errorf("%s: the request was served", name)
		}
	}
}

func TestUnansweredQuestionsAreBoundedAndForgotten(t *testing.T) {
	long.Test(t)
	r := newPatientRig()
	r.request(t, "GET /", Opening{})
	r.step(second)
	r.server = r.manager(0)
	for i := range maxQuestions + 10 {
		if r.serve(r.hellos[0]); i%100 == 0 {
			r.step(1)
		}
	}
	if n := len(r.server.questions); n != maxQuestions {
		t.Errorf("it has %d questions", n)
	}
	if r.step(31 * second); len(r.server.questions) > 0 {
		t.Errorf("%d are left", len(r.server.questions))
	}
}
