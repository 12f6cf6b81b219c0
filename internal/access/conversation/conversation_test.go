package conversation

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

type pipeEnd struct{ net.Conn }

func (pipeEnd) CloseWrite() error { return nil }
func (p pipeEnd) Abort()          { p.Close() }

// answering leads to a service that answers its first datagram so many times, 50 ms apart.
func answering(times int, replies *atomic.Int32) func() Ends {
	dial := func(context.Context) (control.Stream, error) {
		near, far := net.Pipe()
		go func() {
			service := control.Datagrams(far)
			_, err := service.Read(make([]byte, control.MaxDatagram))
			for ; err == nil && times > 0; times-- {
				_, err = service.Write([]byte("answer"))
				time.Sleep(50 * time.Millisecond)
			}
		}()
		return pipeEnd{near}, nil
	}
	return func() Ends { return Ends{Dial: dial, Reply: func([]byte) { replies.Add(1) }} }
}

func TestAStreamOfRepliesOutlastsFinishedQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamed, queries = 100, Limit + 50
		var table Table[int]
		var stream, answers atomic.Int32
		table.Send(t.Context(), -1, []byte("subscribe"), answering(streamed, &stream))
		for name := range queries {
			time.Sleep(10 * time.Millisecond)
			table.Send(t.Context(), name, []byte("query"), answering(1, &answers))
		}
		if table.Wait(); stream.Load() != streamed || answers.Load() != queries {
			t.Errorf("the stream gave %d of %d datagrams, and %d of %d queries were answered", stream.Load(), streamed, answers.Load(), queries)
		}
	})
}
