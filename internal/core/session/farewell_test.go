package session

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAHolderLearnsOfALostReset(t *testing.T) {
	for name, leave := range map[string]func(*rig, *Stream){
		"aborted": func(_ *rig, s *Stream) { s.Abort() },
		"closed unread": func(r *rig, s *Stream) {
			for s.Close(); s.Err() == nil; r.loop.Run() {
				r.paths[0].near.Pass(r.paths[0].far)
				r.paths[0].far.Pass(r.paths[0].near)
			}
		},
	} {
		r := newRig()
		stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(5)
		leave(r, stream)
		// The reset is lost with its flow, and no other gets through for 5 s.
		r.paths[0].far.Close()
		r.paths, r.blocked = nil, func(*path) bool { return true }
		if r.step(100); r.accepted[0].Err() != nil {
			t.Fatalf("%s: the reset was not lost", name)
		}
		r.blocked = nil
		r.step(10)
		if err := r.accepted[0].Err(); !errors.Is(err, ErrReset) || len(r.accepted) != 1 || r.reader.Len()+r.server.Len() != 0 {
			t.Errorf("%s: %v, %d accepted, %d and %d streams left", name, err, len(r.accepted), r.reader.Len(), r.server.Len())
		}
	}
}

func TestAStreamThatEndsInOrderNeedsNoFarewell(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(5)
	r.accepted[0].Close()
	r.step(5)
	stream.Close()
	if r.step(100); len(r.hellos) != 1 || r.reader.Len()+r.server.Len() != 0 {
		t.Errorf("%d hellos, %d and %d streams left", len(r.hellos), r.reader.Len(), r.server.Len())
	}
}

func TestAReaderThatLeavesBeforeTheFirstReplyResetsItsHolder(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(1)
	stream.Abort()
	if r.step(second); len(r.accepted) != 1 || !errors.Is(r.accepted[0].Err(), ErrReset) || r.reader.Len() != 0 {
		t.Errorf("the holder has %v, and the reader %d streams", r.accepted[0].Err(), r.reader.Len())
	}
}
