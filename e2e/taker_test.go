package e2e

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// A holder takes a stream before it finds that its program is down.
func TestAFeedWaitsForItsHolderIfTheOthersProgramIsDown(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		body, interval := film(1, 2*half), make(chan struct{})
		c := newCinema(t, 2, func(s showing) { s.play("a length", "Content-Type: text/event-stream\r\n", body, interval) })
		v := c.view(c.reader, c.host)
		v.ask("/film")
		rest := v.begin(half)
		own, other := c.holders[0], c.holders[1]
		if c.asked()[0] != own {
			own, other = other, own
		}
		down := c.openPort()
		c.check(down.Close())
		c.run(other, "serve", "library", "80", down.Addr().String())
		cutOff(own, time.Minute)
		close(interval)
		v.gets(body, rest)
	})
}

func TestAPortIsNotCalledClosedWhileItsOnlyHolderIsOutOfReach(t *testing.T) {
	long.Test(t)
	t.Parallel()
	body := film(1, 2*half)
	for _, lacking := range [][]string{{"unserve", "library", "80"}, {"serve", "library", "80", "127.0.0.1:1"}} {
		for _, after := range []time.Duration{0, 2 * time.Second, time.Minute} {
			inVirtualTimeAs(t, lacking[0]+" "+after.String(), func(t testing.TB) {
				c := newCinema(t, 2, func(s showing) { s.play("a length", "", body, nil) })
				c.run(c.holders[0], lacking...)
				cutOff(c.holders[1], after+15*time.Second)
				time.Sleep(after)
				v := c.view(c.reader, c.host)
				v.ask("/film")
				v.gets(body, v.begin(half))
			})
		}
	}
}
