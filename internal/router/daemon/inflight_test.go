package daemon

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// A steadyTaker reads so many bytes a second, and says so after a round trip.
type steadyTaker struct {
	rate  float64
	trip  time.Duration
	began time.Time
	ends  []takenBy
}

type takenBy struct {
	n  uint64
	at time.Time
}

func (s *steadyTaker) wrote(n int) {
	last := takenBy{at: s.began}
	if len(s.ends) > 0 {
		last = s.ends[len(s.ends)-1]
	}
	at := last.at.Add(time.Duration(float64(n) / s.rate * float64(time.Second)))
	if soonest := time.Now().Add(s.trip); at.Before(soonest) {
		at = soonest
	}
	s.ends = append(s.ends, takenBy{last.n + uint64(n), at})
}

func (s *steadyTaker) Taken() (n uint64) {
	for _, end := range s.ends {
		if !end.at.After(time.Now()) {
			n = end.n
		}
	}
	return n
}

func (s *steadyTaker) AwaitUntaken(_ context.Context, most uint64) error {
	for len(s.ends) > 0 && s.Taken()+most < s.ends[len(s.ends)-1].n {
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func TestAFollowerStaysCloseToASlowReaderAndHoldsNoQuickOneBack(t *testing.T) {
	const piece, size = 64 << 10, 32 << 20
	for _, rate := range []float64{250e3, 2e6} {
		synctest.Test(t, func(t *testing.T) {
			reader := &steadyTaker{rate: rate, trip: 600 * time.Millisecond, began: time.Now()}
			to := httptest.NewRecorder()
			to.Body = nil
			w, p := holdClose(t.Context(), to, reader), make([]byte, piece)
			for written := uint64(piece); written <= size; written += piece {
				_, err := w.Write(p)
				check(t, err)
				if reader.wrote(piece); float64(written-reader.Taken()) > max(leastInFlight, rate*inFlightFor.Seconds())+3*piece {
					t.Fatalf("at %v bytes a second, %d are on their way", rate, written-reader.Taken())
				}
			}
			if took := reader.ends[len(reader.ends)-1].at.Sub(reader.began); took.Seconds() > size/rate+2 {
				t.Errorf("at %v bytes a second, it takes %v", rate, took)
			}
		})
	}
}
