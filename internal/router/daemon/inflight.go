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
	AwaitUntaken(ctx context.Context, most uint64) error
}

// heldClose writes one answer to a stream.
type heldClose struct {
	http.ResponseWriter
	ctx    context.Context
	stream taker
	// The reader had taken counted bytes at countedAt, and before that took earlier in inFlightFor.
	counted, earlier uint64
	countedAt        time.Time
}

func holdClose(ctx context.Context, w http.ResponseWriter, stream taker) *heldClose {
	return &heldClose{ResponseWriter: w, ctx: ctx, stream: stream, counted: stream.Taken(), countedAt: time.Now()}
}

func (w *heldClose) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *heldClose) Write(p []byte) (int, error) {
	taken := w.stream.Taken()
	if since := time.Since(w.countedAt); since >= inFlightFor {
		w.earlier = uint64(float64(taken-w.counted) * float64(inFlightFor) / float64(since))
		w.counted, w.countedAt = taken, time.Now()
	}
	if err := w.stream.AwaitUntaken(w.ctx, max(leastInFlight, w.earlier, taken-w.counted)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}
