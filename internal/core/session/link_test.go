package session

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

var (
	annasLink = claim.Link{Secret: claim.Secret{1}, Pass: claim.Pass{1}}
	borisLink = claim.Link{Secret: claim.Secret{1}, Pass: claim.Pass{2}}
)

func only(link claim.Link) func(claim.Link) bool {
	return func(l claim.Link) bool { return l == link }
}

// dialInVisit starts a stream whose hellos have its link, under a visit key.
func (r *rig) dialInVisit(link claim.Link, service Service) *Stream {
	s := r.reader.Dial(link, service, nil)
	s.dialer.opening.visit.key = r.server.newVisitKey()
	return s
}

func TestAVisitorThatIsNotAdmittedIsSentNothing(t *testing.T) {
	probe := claim.Link{Pass: ProbePass(serving)}
	for _, test := range []struct {
		link     claim.Link
		kind     Kind
		admitted bool
	}{
		{annasLink, TCP, true}, {annasLink, Ping, true}, {probe, Ping, true}, {probe, TCP, false},
		{borisLink, TCP, false}, {borisLink, Ping, false}, {claim.Link{}, UDP, false}, {claim.Link{}, Ping, false},
	} {
		r := newRig()
		r.holder.Admits, r.holder.Probe = only(annasLink), probe.Pass
		r.dialInVisit(test.link, Service{Kind: test.kind})
		r.step(1)
		if far := r.paths[0].far; (far.Buffered() > 0) != test.admitted || !test.admitted && r.server.Len() > 0 {
			t.Errorf("%+v: the holder sent %d bytes and has %d streams", test, far.Buffered(), r.server.Len())
		}
	}
}

func TestRevokingALinkEndsItsStreamsAlone(t *testing.T) {
	r, service := newRig(), Service{Host: 7, Port: 80}
	kept, revoked := r.dialInVisit(annasLink, service), r.dialInVisit(borisLink, service)
	r.step(5)
	if s := r.accepted[0]; s.Link() != annasLink || s.Service() != service {
		t.Errorf("the holder saw pass %x and service %v", s.Link().Pass, s.Service())
	}
	r.holder.Admits = only(annasLink)
	r.server.Review(claim.Address{}, r.holder.Admits)
	r.breakPaths() // with the reset on one of them
	if r.step(5); kept.Err() != nil || !errors.Is(revoked.Err(), ErrReset) {
		t.Error(kept.Err(), revoked.Err())
	}
	r.loop.Advance(r.loop.Now() + maxSilence)
	if r.serve(r.hellos[1]).Buffered() > 0 {
		t.Error("a revoked reader can still tell that the holder is up")
	}
}
