package session

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// talk connects a stream, and returns its ends and a way to let a millisecond pass.
func (r *rig) talk() (reader, holder *Stream, tick func() (up, down int)) {
	reader = r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(10)
	p := r.paths[0]
	return reader, r.accepted[0], func() (up, down int) {
		r.loop.Advance(r.loop.Now() + time.Millisecond)
		r.loop.Run()
		up, down = p.near.Buffered(), p.far.Buffered()
		p.near.Pass(p.far)
		p.far.Pass(p.near)
		r.loop.Run()
		return up, down
	}
}

func TestSmallPiecesInQuickSuccessionTravelTogether(t *testing.T) {
	const pieces = 600
	for _, answered := range []bool{false, true} {
		reader, holder, tick := newRig().talk()
		piece, messages, got := make([]byte, 100), 0, 0
		for i := range pieces {
			_, _ = holder.Write(piece)
			if _, down := tick(); down > 0 {
				messages++
			}
			n, _ := reader.Read(make([]byte, pieces*len(piece)))
			got += n
			if late := i + 1 - got/len(piece); late > 0 && (answered || i < freePieces) || late > int(gatherFor/time.Millisecond) {
				t.Fatalf("with answers %v, %d pieces are held at piece %d", answered, late, i)
			}
			if answered {
				_, _ = reader.Write(piece[:1])
			}
		}
		for range gatherFor/time.Millisecond + 1 {
			tick()
		}
		if got += reader.in.Len(); got != pieces*len(piece) || !answered && messages > pieces/4 {
			t.Errorf("with answers %v, %d bytes came in %d messages", answered, got, messages)
		}
	}
}

func TestALongDownloadIsAcknowledgedSeldomButToItsEnd(t *testing.T) {
	const size = 4<<20 + 3*ackEvery
	reader, holder, tick := newRig().talk()
	buffer, acks := make([]byte, 16<<10), 0
	for range size/len(buffer) + int(quiet/time.Millisecond) + 10 {
		_, _ = holder.Write(buffer[:min(len(buffer), size-int(holder.written()))])
		if up, _ := tick(); up > 0 {
			acks++
		}
		_, _ = reader.Read(buffer)
	}
	if reader.received != size || acks > size/ackEvery/2 || holder.out.Len() >= ackEvery {
		t.Errorf("%d bytes drew %d acks, and %d are still kept", reader.received, acks, holder.out.Len())
	}
}

func TestTheAckOfAnEndWaitsBrieflyForTheOtherEnd(t *testing.T) {
	for _, closes := range []bool{true, false} {
		reader, holder, tick := newRig().talk()
		holder.CloseWrite()
		messages := 0
		for i := range 2 * gatherFor / time.Millisecond {
			if up, _ := tick(); up > 0 {
				messages++
			}
			if closes && i == 2 {
				reader.CloseWrite()
			}
			if holder.endAcked {
				break
			}
		}
		if !holder.endAcked || messages != 1 || holder.inEnded != closes {
			t.Errorf("with a close %v, %d messages came, and the end's ack is %v", closes, messages, holder.endAcked)
		}
	}
}
