package session

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAnAnswerTakesTheWayWithTheLeastLoadOnceThereIsACrowd(t *testing.T) {
	straight, one, two, former := claim.Address{}, claim.Address{1}, claim.Address{2}, claim.Address{3}
	type pages struct {
		n    int
		age  time.Duration
		ways []claim.Address
	}
	by := func(n int, age time.Duration, ways ...claim.Address) pages { return pages{n, age, ways} }
	for name, c := range map[string]struct {
		underWay          []pages
		came, entry, want claim.Address
	}{
		"a few readers":            {[]pages{by(10, quiet/2, straight)}, one, straight, straight},
		"one that is stuck":        {[]pages{by(1, longestWait, straight)}, one, straight, straight},
		"many that have left":      {[]pages{by(40, goneAge, straight)}, one, straight, straight},
		"a crowd":                  {[]pages{by(40, quiet/2, straight)}, two, straight, two},
		"a crowd from that door":   {[]pages{by(40, quiet/2, straight)}, two, two, one},
		"a few that are late":      {[]pages{by(40, quiet/2, straight), by(20, quiet/2, two), by(3, freshFor, one)}, former, straight, two},
		"a way that fails at once": {[]pages{by(20, quiet/2, one, straight), by(5, quiet/2, two)}, former, straight, two},
		// The herald that the hello came through is left at just four times another's load, and its lead.
		"seven late near the reader": {[]pages{by(40, quiet/2, straight), by(20, quiet/2, two), by(7, freshFor, one)}, one, straight, one},
		"eight late near the reader": {[]pages{by(40, quiet/2, straight), by(20, quiet/2, two), by(8, freshFor, one)}, one, straight, two},
		"a near way that fails":      {[]pages{by(37, quiet/2, one, straight), by(5, quiet/2, two)}, one, straight, two},
		"every way late":             {[]pages{by(12, freshFor, straight), by(8, freshFor, two), by(16, freshFor, one)}, one, straight, one},
	} {
		g := newGuardedRig(inMemory)
		g.step(60 * second)
		g.holder.Heralds = []claim.Address{one, two}
		for _, some := range c.underWay {
			for range some.n {
				v := &visitor{m: g.server, holder: &g.holder, pipe: &pipe{}}
				v.pipe.out.Write(make([]byte, 50<<10))
				for _, herald := range some.ways {
					v.ways = append(v.ways, way{herald, g.loop.Now() - some.age})
				}
				g.server.pool.visitors = append(g.server.pool.visitors, v)
			}
		}
		if got := g.server.pool.chooseWay(&g.holder, c.came, c.entry); got != c.want {
			t.Errorf("with %s it takes %d, and not %d", name, got[0], c.want[0])
		}
	}
}
