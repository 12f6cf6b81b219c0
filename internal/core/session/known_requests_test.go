package session

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAProgramWithAWrongPassIsNotConnectedOnlyToHang(t *testing.T) {
	r := newCommonRig()
	near := r.connect(borisLink)
	r.step(3)
	connected := near.Established()
	_, _ = near.Write([]byte("POST /"))
	if r.step(30 * second); connected && near.Err() == nil && len(r.accepted) == 0 {
		t.Error("it was connected, and has had neither an answer nor an error in 30 s")
	}
}

func TestAGetWhoseReplyIsLostReachesOnlyOneOfTwoRouters(t *testing.T) {
	r := newCommonRig()
	all := r.holders(2)
	r.clock += 30 // a holder that has just started takes no early request
	r.reader.Dial(annasLink, Service{Port: 80}, frontPage(annasLink.Host())).Prefer(0)
	r.step(1)
	r.loop.Run()
	all[0] = nil
	r.breakPaths()
	r.step(10 * second)
	arrivals := 0
	for _, s := range r.accepted {
		got := make([]byte, len("GET /"))
		if n, _ := s.Read(got); string(got[:n]) == "GET /" {
			arrivals++
		}
	}
	var breach error
	if arrivals == 0 {
		t.Fatal("it has reached neither")
	} else if arrivals > 1 {
		breach = fmt.Errorf("%d programs have read it", arrivals)
	}
	knownbug.Expect(t, "get-arrives-twice", breach)
}
