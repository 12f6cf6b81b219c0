package session

import (
	"errors"
	"io"
	"testing"
)

func TestAnUploadThatNoAnswerCanFollowIsDeliveredOnlyOnceItIsRead(t *testing.T) {
	const size = 1000
	for name, c := range map[string]struct {
		end       func(*Stream)
		delivered bool
	}{
		"read":    {func(s *Stream) { _, _ = s.Read(make([]byte, size)) }, true},
		"aborted": {(*Stream).Abort, false},
		"closed":  {(*Stream).Close, false},
	} {
		for _, cut := range []bool{false, true} {
			r := newRig()
			reader, holder := r.establish()
			reader.WantReceipt()
			holder.CloseWrite()
			r.step(10)
			_, _ = reader.Write(make([]byte, size))
			reader.Close()
			if r.step(10); cut {
				r.paths[0].near.Close()
			}
			if r.step(400); reader.Delivered() || reader.Err() != nil {
				t.Errorf("%s, cut %v: while it lay unread, delivered is %v and the error %v", name, cut, reader.Delivered(), reader.Err())
			}
			c.end(holder)
			if r.step(10); reader.Delivered() != c.delivered || r.reader.Len()+r.server.Len() != 0 {
				t.Errorf("%s, cut %v: delivered is %v, with %d streams left", name, cut, reader.Delivered(), r.reader.Len()+r.server.Len())
			}
		}
	}
}

func TestAnUploadThatLiesUnreadOutlastsItsReader(t *testing.T) {
	r := newRig()
	reader, holder := r.establish()
	holder.CloseWrite()
	_, _ = reader.Write([]byte("note"))
	reader.Close()
	r.step(10)
	r.paths[0].near.Close()
	reader.Abort()
	r.step(100)
	n, _ := holder.Read(make([]byte, 10))
	if _, err := holder.Read(make([]byte, 10)); n != len("note") || !errors.Is(err, io.EOF) {
		t.Errorf("%d bytes came, and then %v", n, err)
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
