package fetch

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/web/takeover"
)

func TestTheOtherAnswersWayCountsTowardsTheWaitForAReset(t *testing.T) {
	const answer = "HTTP/1.1 200 OK\r\n\r\n" + film
	for trip, want := range map[time.Duration]time.Duration{time.Second / 2: time.Second / 2, 2 * time.Second: 800 * time.Millisecond, 5 * time.Second: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{{without(10, answer), takeover.ErrMissing}, whole(strings.Replace(answer, "200", "404", 1))}, piece: 7}
			own, asked := &missed{scripted: s.dial(0)}, time.Now()
			own.other = &lagging{scripted: s.dial(1), due: asked.Add(trip), begun: true}
			conn := Follow(own)
			_, _ = io.WriteString(conn, aGet)
			_, err := io.ReadAll(conn)
			if began := conn.outage.Patience.Found.Sub(asked); err == nil || began != want {
				t.Errorf("after a trip of %v the wait began at %v, and ended with %v", trip, began, err)
			}
		})
	}
}
