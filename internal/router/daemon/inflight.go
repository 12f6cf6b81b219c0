package daemon

import (
	"context"
	"net/http"
	"time"
)

// A stream may run megabytes ahead of a slow reader, and no lease's end can call those back. So an unlisted site's follower
// keeps only about as much of an answer on its way as the reader takes in inFlightFor.
const (
	inFlightFor = 2 * time.Second
	// leastInFlight is twice the most that a reader takes before it says so.
	leastInFlight = 512 << 10
)

// A taker is a stream that knows how much its other end has read.
type taker interface {
	Taken() uint64
	AwaitTaken(ctx context.Context, n uint64) error
}

// heldClose writes one answer to a stream.
type heldClose struct {
	http.ResponseWriter
	ctx    context.Context
	stream taker
	// written is at most the stream's offset, since it leaves out heads and whatever was on its way at first.
	written uint64
	// The reader had taken counted bytes at countedAt, and before that took earlier in inFlightFor.
	counted, earlier uint64
	countedAt        time.Time
}

func holdClose(ctx context.Context, w http.ResponseWriter, stream taker) *heldClose {
	taken := stream.Taken()
	return &heldClose{ResponseWriter: w, ctx: ctx, stream: stream, written: taken, counted: taken, countedAt: time.Now()}
}

func (w *heldClose) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *heldClose) Write(p []byte) (int, error) {
	taken := w.stream.Taken()
	if since := time.Since(w.countedAt); since >= inFlightFor {
		w.earlier = uint64(float64(taken-w.counted) * float64(inFlightFor) / float64(since))
		w.counted, w.countedAt = taken, time.Now()
	}
	if allowed := max(leastInFlight, w.earlier, taken-w.counted); w.written > taken+allowed {
		if err := w.stream.AwaitTaken(w.ctx, w.written-allowed); err != nil {
			return 0, err
		}
	}
	w.written += uint64(len(p))
	return w.ResponseWriter.Write(p)
}
