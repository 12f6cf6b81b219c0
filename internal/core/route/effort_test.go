package route

import (
	"testing"
	"time"
)

func TestOnlyASlowHostRestsFromVerifying(t *testing.T) {
	for _, c := range []struct {
		each        time.Duration // that a record takes
		least, most float64       // share of the time spent on them
	}{{200 * time.Microsecond, 0.99, 1}, {3 * ms, 0.2, 0.35}} {
		m, liar := withLiar(t, 1, fakeVerifier{})
		m.run(time.Minute)
		table := m.routers[0].table
		var messages []Message
		for i := range maxPulls {
			messages = append(messages, advertisement(i, fakeDoor(i), 1))
		}
		if err := table.Receive(m.now, liar.peer.friend, encode(messages...)); err != nil {
			t.Fatal(err)
		}
		now := m.now
		for done := table.Stats().Verified; done < maxPulls && now < m.now+time.Minute; done = table.Stats().Verified {
			now = max(now, table.Deadline())
			table.Tick(now)
			now += time.Duration(table.Stats().Verified-done) * c.each
		}
		if share := float64(maxPulls*c.each) / float64(now-m.now); share < c.least || share > c.most {
			t.Errorf("at %v a record, verifying took %.2f of the time", c.each, share)
		}
	}
}
