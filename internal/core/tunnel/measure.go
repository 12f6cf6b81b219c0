package tunnel

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// A router that was not told its uplink measures it as it comes online. It sends a friend a volley of packets at once,
// and is told how far apart the first and the last arrived. Whatever else it has to send waits, so the result does not
// depend on what visitors ask for. See journal/measured-uplinks.md.
const (
	// Volleys grow by volleyGrowth until one takes leastVolleyTime, beside which jitter is small. They aim for volleyTime.
	volleyGrowth, largestVolley = 5, 100
	leastVolleyTime, volleyTime = 15 * time.Millisecond, 25 * time.Millisecond
	// TCP and thrifty tunnels get no more than smallVolley, which shows only a slow line.
	smallVolley = 5
	// A tunnel gets mostVolleys, and each report is awaited for volleyPatience and a round trip.
	mostVolleys, volleyPatience = 8, time.Second
	// A friend nearer than leastWideTrip is on this side of the uplink.
	leastWideTrip = 2 * time.Millisecond

	// The second best of up to mostResults tunnels counts, so neither one liar nor two slow friends decide.
	mostResults = 4
	// A router that comes online again measures again, but once in surveyGap at most. Its first result is awaited for firstResultWithin.
	surveyGap, firstResultWithin = time.Hour, 1500 * time.Millisecond

	// Results are rounded to gradesPerDecade steps, from leastKbit to mostKbit. Volleys cannot tell faster lines apart.
	gradesPerDecade     = 5
	leastKbit, mostKbit = 10, 158_489
)

// Graded returns the uplink that a line of this rate is measured to have.
func Graded(kbit float64) int {
	grade := math.Round(gradesPerDecade * math.Log10(min(max(kbit, leastKbit), mostKbit)))
	return int(math.Round(math.Pow(10, grade/gradesPerDecade)))
}

// survey is the measuring of the router's uplink.
type survey struct {
	began   time.Duration // or longAgo
	results []float64     // in kbit/s, one for each tunnel
	before  int           // Config.MeasuredKbit as it began
	freeAt  time.Duration // when the last volley has left
}

// volleys is one tunnel's part in a survey.
type volleys struct {
	wanted  bool
	sent    uint8 // which numbers them
	packets int   // of the next, or the one whose report is awaited
	awaited bool
	dueAt   time.Duration
	best    float64 // of those that took long enough

	// Of the friend's last volley.
	number     uint8
	firstAt    time.Duration
	firstBytes uint64
}

// joinSurvey runs as a tunnel comes up.
func (p *peer) joinSurvey(now time.Duration) {
	e, s := p.endpoint, &p.endpoint.survey
	if !e.config.Measure || e.config.UplinkKbit != 0 {
		return
	}
	if now-s.began >= surveyGap && !slices.ContainsFunc(e.peers, func(q *peer) bool { return q.up && q != p }) {
		*s = survey{began: now, before: e.config.MeasuredKbit}
		for _, q := range e.peers {
			q.volleys = volleys{}
		}
	}
	if v := &p.volleys; v.sent == 0 && s.began != longAgo {
		v.wanted, v.packets, v.dueAt = true, 1, now
	}
}

// measureAt waits for the path's size, which the first answers show.
func (p *peer) measureAt() time.Duration {
	s := &p.endpoint.survey
	if !p.volleys.wanted || !p.up || len(s.results) == mostResults || p.path.tried > 0 && p.acked <= p.path.tried {
		return Never
	}
	return max(p.volleys.dueAt, s.freeAt)
}

func (p *peer) measure(now time.Duration) {
	e, v := p.endpoint, &p.volleys
	if v.sent == mostVolleys || p.rtt.long.Least() < leastWideTrip {
		p.endVolleys()
		return
	}
	v.sent++
	v.awaited, v.dueAt = true, now+p.rtt.smoothed+volleyPatience
	p.sendControlFrame(now, controlVolley, []byte{v.sent, 0})
	for range v.packets {
		p.sendControl(now, 0, p.path.datagram)
	}
	p.sendControlFrame(now, controlVolley, []byte{v.sent, 1})
	if v.packets > 1 { // a line that shares itself out among tunnels would mix their packets in
		e.survey.freeAt = now + volleyTime
		for _, q := range e.peers {
			q.congestion.PauseUntil(now + volleyTime + rate.MaxBurst)
		}
	}
}

// hearVolley takes the packet before or after a friend's volley. The report on it has its number, its bytes (4) and its microseconds (4).
func (p *peer) hearVolley(now time.Duration, body []byte) {
	v, at := &p.volleys, now-p.endpoint.waited
	switch {
	case len(body) < 2:
	case body[1] == 0:
		v.number, v.firstAt, v.firstBytes = body[0], at, p.receivedBytes
	case body[0] == v.number:
		report := binary.BigEndian.AppendUint32(body[:1:1], uint32(p.receivedBytes-v.firstBytes))
		p.sendControlFrame(now, controlVolleyReport, binary.BigEndian.AppendUint32(report, microseconds(max(at-v.firstAt, 0))))
	}
}

func (p *peer) hearVolleyReport(now time.Duration, body []byte) {
	v := &p.volleys
	if len(body) < 9 || !v.wanted || !v.awaited || body[0] != v.sent {
		return
	}
	bytes, took := binary.BigEndian.Uint32(body[1:]), time.Duration(max(binary.BigEndian.Uint32(body[5:]), 1))*time.Microsecond
	v.awaited, v.dueAt = false, now
	kbit, largest := float64(bytes)/125/took.Seconds(), largestVolley
	if p.rest() > 0 || p.way.Carrier.Stream() {
		largest = smallVolley
	}
	switch {
	case int(bytes) < v.packets*p.path.datagram*3/4: // a policer may have passed its first packets at any rate
	case v.packets == largestVolley, took >= leastVolleyTime && v.best > 0:
		v.best = max(v.best, kbit)
		p.endVolleys()
	case took >= leastVolleyTime: // a holdup may have stretched it, so another follows
		v.best = kbit
	case v.packets == largest:
		p.endVolleys()
	default:
		v.packets, v.best = min(volleyGrowth*v.packets, v.packets*int(volleyTime/time.Microsecond)/int(took/time.Microsecond)+1, largest), 0
	}
}

// endVolleys takes a tunnel's result. One result alone stands only once no other is coming.
func (p *peer) endVolleys() {
	e, s := p.endpoint, &p.endpoint.survey
	if p.volleys.wanted = false; p.volleys.best > 0 && len(s.results) < mostResults {
		s.results = append(s.results, p.volleys.best)
		slices.Sort(s.results)
	}
	n := len(s.results)
	if n == 0 || n == 1 && e.sendsVolleys() {
		return
	}
	kbit := Graded(s.results[max(n-2, min(n-1, 1))])
	// A line that lies between two grades would change its routes with each start.
	if float64(max(kbit, s.before)) < math.Pow(10, 1.5/gradesPerDecade)*float64(min(kbit, s.before)) {
		kbit = s.before
	}
	e.config.MeasuredKbit = kbit
}

func (e *Endpoint) sendsVolleys() bool {
	return slices.ContainsFunc(e.peers, func(p *peer) bool { return p.up && p.volleys.wanted })
}

// uplinkKbit is what friends are told, and where a new tunnel's rate starts.
func (e *Endpoint) uplinkKbit() int { return cmp.Or(e.config.UplinkKbit, e.config.MeasuredKbit) }

// Measured returns the uplink as it was last measured, or 0, and whether a first result is about to come.
func (e *Endpoint) Measured(now time.Duration) (kbit int, coming bool) {
	return e.config.MeasuredKbit, e.config.MeasuredKbit == 0 && now < e.survey.began+firstResultWithin && e.sendsVolleys()
}
