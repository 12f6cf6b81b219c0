package session

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAnUploadIsDeliveredOnlyOnceItsProgramHasTakenIt(t *testing.T) {
	const size = 1000
	read := func(s *Stream, n int) { _, _ = s.Read(make([]byte, n)) }
	for name, c := range map[string]struct {
		end       func(*Stream)
		delivered bool
	}{
		"read":           {func(s *Stream) { read(s, size); s.Close() }, true},
		"read in part":   {func(s *Stream) { read(s, size-1); s.Close() }, false},
		"read, disowned": {func(s *Stream) { read(s, size); s.Disown(); s.Close() }, false},
		"read, broken":   {func(s *Stream) { read(s, size); _, _ = s.Write([]byte("no")); s.Break() }, false},
		"aborted":        {(*Stream).Abort, false},
		"closed":         {(*Stream).Close, false},
	} {
		for _, halfCloses := range []bool{false, true} {
			for _, cut := range []string{"never", "before", "at the verdict"} {
				r, name := newRig(), fmt.Sprintf("%s, half-close %v, cut %s", name, halfCloses, cut)
				reader, holder := r.establish()
				if reader.WantReceipt(); halfCloses {
					holder.CloseWrite()
				}
				r.step(10)
				_, _ = reader.Write(make([]byte, size))
				reader.Close()
				if r.step(10); cut == "before" {
					r.breakPaths()
				}
				if r.step(400); reader.Delivered() || reader.Err() != nil {
					t.Errorf("%s: while it lay unread, delivered is %v and the error %v", name, reader.Delivered(), reader.Err())
				}
				if c.end(holder); cut == "at the verdict" {
					r.breakPaths()
				}
				if r.step(20); reader.Delivered() != c.delivered || r.reader.Len()+r.server.Len() != 0 {
					t.Errorf("%s: delivered is %v, with %d streams left", name, reader.Delivered(), r.reader.Len()+r.server.Len())
				}
			}
		}
	}
}

func TestWhatAClosedStreamDiscardsGetsNoReceipt(t *testing.T) {
	r := newRig()
	reader, holder := r.establish()
	reader.WantReceipt()
	_, _ = reader.Write([]byte("note"))
	reader.CloseWrite()
	holder.Close()
	if r.step(20); reader.Delivered() || reader.Err() == nil {
		t.Errorf("delivered is %v and the error %v", reader.Delivered(), reader.Err())
	}
}

func TestAnUploadThatLiesUnreadOutlastsItsReader(t *testing.T) {
	for _, receipt := range []bool{false, true} {
		r := newRig()
		reader, holder := r.establish()
		if receipt {
			reader.WantReceipt()
		}
		holder.CloseWrite()
		_, _ = reader.Write([]byte("note"))
		reader.Close()
		r.step(10)
		r.breakPaths()
		reader.Abort()
		r.step(100)
		n, _ := holder.Read(make([]byte, 10))
		if _, err := holder.Read(make([]byte, 10)); n != len("note") || !errors.Is(err, io.EOF) {
			t.Errorf("with a receipt %v: %d bytes came, and then %v", receipt, n, err)
		}
	}
}

func TestAHolderThatClosesFirstStillGivesAReceipt(t *testing.T) {
	r := newRig()
	reader, holder := r.establish()
	reader.WantReceipt()
	_, _ = reader.Write([]byte("note"))
	r.step(2)
	_, _ = holder.Read(make([]byte, 10))
	holder.Close()
	if r.step(10); !reader.Delivered() || reader.Err() == nil {
		t.Errorf("delivered is %v and the error %v", reader.Delivered(), reader.Err())
	}
}

func TestAResetBeforeAnyAckIsNoReceipt(t *testing.T) {
	for name, write := range map[string]func(reader, holder *Stream, r *rig){
		"unacknowledged": func(reader, holder *Stream, r *rig) { _, _ = reader.Write([]byte("note")); holder.Abort() },
		"refused":        func(reader, holder *Stream, r *rig) { holder.Abort(); r.step(10); _, _ = reader.Write([]byte("note")) },
	} {
		r := newRig()
		reader := r.reader.Dial(claim.Link{}, Service{}, nil)
		r.step(10)
		holder := r.accepted[0]
		reader.WantReceipt()
		holder.CloseWrite()
		r.step(10)
		write(reader, holder, r)
		if r.step(20); reader.Delivered() || reader.Err() == nil {
			t.Errorf("%s: delivered is %v and the error %v", name, reader.Delivered(), reader.Err())
		}
	}
}
