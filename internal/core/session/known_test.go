package session

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAReaderThatIsRefusedWaitsForAHolderThatHeraldsPassOver(t *testing.T) {
	r := newRig()
	all := r.holders(2)
	working := all[1]
	all[0].Accept, all[1] = (*Stream).Refuse, nil
	s := r.dialFirstHolder(Service{Port: 80}, "GET /")
	r.step(3 * second)
	all[1] = working
	r.step(10 * second)
	knownbug.Expect(t, "refusals-outrun-a-late-holder", s.Err())
}

func TestARequestThatANewerClaimOvertakesMayBeAskedAgain(t *testing.T) {
	r := newRig()
	s := r.reader.Dial(readersLink, Service{Port: 80}, []byte("GET /"))
	r.step(2)
	_, _ = r.accepted[0].Read(make([]byte, 5))
	_, tell := r.rekey(2)
	r.server.Carry(&r.holder, true)
	r.step(second)
	tell()
	r.step(second)
	if !errors.Is(s.Err(), ErrGone) {
		t.Errorf("the reader has %v", s.Err())
	}
}
