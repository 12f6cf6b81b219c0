package session

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/leg"
)

var allSet = fixed.Spare(bytes.Repeat([]byte{0xff}, len(fixed.Spare{})))

func TestAHelloWithEverySpareByteSetIsAnswered(t *testing.T) {
	r := newRig()
	sealed, err := channel.Seal(r.reader.Source, &current, 0, plain(&hello{ID: streamID{1}, Service: Service{Port: 80}, Spare: allSet}))
	if err != nil {
		t.Fatal(err)
	}
	end := r.serve(sealed)
	if r.step(1); end.Buffered() == 0 || r.server.Len() != 1 {
		t.Errorf("the holder has sent %d bytes, and has %d streams", end.Buffered(), r.server.Len())
	}
}

func TestAReplyWithEverySpareByteSetIsUnderstood(t *testing.T) {
	r := newRig()
	s := r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil)
	r.blocked = func(*path) bool { return true }
	r.step(1)
	end, far := r.flows.Pipe()
	sealed, _ := r.paths[0].near.ReadRecord()
	c, _, err := channel.Answer(far, r.server.Source, r.holder.Key, sealed)
	if err != nil {
		t.Fatal(err)
	}
	c.Send(fixed.Append(nil, &reply{Outcome: outcomePong, Received: math.MaxUint64, Ticket: ticket{[8]byte(allSet[:]), [8]byte(allSet[:])}}))
	answer, _ := end.ReadRecord()
	r.paths[0].near.WriteRecord(answer)
	if r.step(2); !s.Established() {
		t.Error(s.Err())
	}
}

func TestADoorsReplyIsAsLongAsAHolders(t *testing.T) {
	if size := len(fixed.Append(nil, &reply{})); size != leg.ControlReplySize {
		t.Errorf("a holder's has %d bytes", size)
	}
}

func TestRecordsFrom128UpAreSkipped(t *testing.T) {
	for kind, want := range map[byte]error{firstSkippedRecord - 1: ErrReset, firstSkippedRecord: nil, 255: nil} {
		r := newRig()
		reader, holder := r.establish()
		for _, s := range []*Stream{reader, holder} {
			s.attachments[0].channel.Send([]byte{kind, 1, 2, 3})
		}
		for _, s := range []*Stream{reader, holder} {
			_, _ = s.Write([]byte("after"))
		}
		r.step(5)
		for _, s := range []*Stream{reader, holder} {
			if !errors.Is(s.Err(), want) || want == nil && s.in.Len() != len("after") {
				t.Errorf("kind %d: %d bytes, and %v", kind, s.in.Len(), s.Err())
			}
		}
	}
}
