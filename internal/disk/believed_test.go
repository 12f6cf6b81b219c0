package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALeapOfTheClockCountsOnlyAfterThirtyDays(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		for _, c := range []struct{ steps, days, lag int }{{3, 1, 0}, {1, 40, 39}, {29, 1, 39}, {1, 1, 0}, {1, 35, 34}, {5, 35, 34}} {
			var lag time.Duration
			for range c.steps {
				time.Sleep(time.Duration(c.days) * day)
				lag = time.Since(BelievedTime(folder, "clock", func() []time.Time { return nil }))
			}
			if lag != time.Duration(c.lag)*day {
				t.Errorf("after %d steps of %d days it lags by %v", c.steps, c.days, lag)
			}
		}
	})
}
