package statuspage

import (
	"math"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

// maxPoints is the length of every series: five minutes, at full resolution.
const maxPoints = 150

// point is the bytes that have passed up to some time.
type point struct {
	at             time.Time
	sent, received uint64
}

// series is a pair of counters over time.
type series struct {
	points  []point
	reading point // the router's own counters, which start again when it does
	total   point
	// A growing series never forgets. When it is full, it drops every other point and doubles its gap.
	growing bool
	gap     time.Duration
}

func (s *series) record(reading point) {
	s.total = point{reading.at, s.total.sent + increase(s.reading.sent, reading.sent), s.total.received + increase(s.reading.received, reading.received)}
	s.reading = reading
	if n := len(s.points); n > 0 && reading.at.Sub(s.points[n-1].at) <= s.gap {
		return
	}
	s.points = append(s.points, s.total)
	switch {
	case len(s.points) <= maxPoints:
	case s.growing:
		for i := range maxPoints/2 + 1 {
			s.points[i] = s.points[2*i]
		}
		s.points = s.points[:maxPoints/2+1]
		s.gap = s.span()/(maxPoints/2) - sampleEvery/2
	default:
		s.points = s.points[1:]
	}
}

func increase(before, after uint64) uint64 {
	if after < before {
		return after
	}
	return after - before
}

func (s *series) span() time.Duration {
	if len(s.points) == 0 { // the router has started since the last sample
		return 0
	}
	return s.points[len(s.points)-1].at.Sub(s.points[0].at)
}

// rates returns the bits a second between point i and the one before it.
func (s *series) rates(i int) (sent, received float64) {
	from, to := s.points[i-1], s.points[i]
	perByte := 8 / to.at.Sub(from.at).Seconds()
	return float64(to.sent-from.sent) * perByte, float64(to.received-from.received) * perByte
}

// ceiling is a round rate above all of the series.
func (s *series) ceiling() float64 {
	peak := 1e4
	for i := 1; i < len(s.points); i++ {
		sent, received := s.rates(i)
		peak = max(peak, sent, received)
	}
	unit := math.Pow10(int(math.Log10(peak)))
	return math.Ceil(peak/unit) * unit
}

// plot draws the series in a box of 1000 by 100, which the style sheet stretches.
func (s *series) plot(label string) markup {
	var sentLine, receivedLine markup
	ceiling := s.ceiling()
	x := func(i int) float64 { return 1000 * s.points[i].at.Sub(s.points[0].at).Seconds() / s.span().Seconds() }
	step := func(i int, rate float64) markup {
		return format("%.1f,%.1f %.1f,%.1[2]f ", x(i-1), 100-100*rate/ceiling, x(i))
	}
	for i := 1; i < len(s.points); i++ {
		sent, received := s.rates(i)
		sentLine += step(i, sent)
		receivedLine += step(i, received)
	}
	return format(`<svg viewBox="0 0 1000 100" preserveAspectRatio="none" role="img" aria-label="%s, up to %s">`+
		`<polygon class="received" points="0,100 %s 1000,100"/><polyline class="sent" points="%s"/></svg>`,
		label, amount(ceiling, "bit/s"), receivedLine, sentLine)
}

// traffic is what the page has seen since it started.
type traffic struct {
	recent, whole series
	friends       map[string]*series
}

func (t *traffic) record(now time.Time, status control.Status) {
	t.whole.growing = true
	all := point{now, status.Counters.SentBytes, status.Counters.ReceivedBytes}
	t.recent.record(all)
	t.whole.record(all)
	friends := make(map[string]*series, len(status.Friends))
	for _, friend := range status.Friends {
		s := t.friends[friend.Name]
		if s == nil {
			s = new(series)
		}
		s.record(point{now, friend.SentBytes, friend.ReceivedBytes})
		friends[friend.Name] = s
	}
	t.friends = friends
}
