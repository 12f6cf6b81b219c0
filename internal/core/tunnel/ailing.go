package tunnel

import "time"

// A tunnel ails while it works, but so badly that pages are better off without it: either router keeps standing
// still, or its line has narrowed. Each end tells the other what it finds, so both come to one verdict. No finding
// rests on what the tunnel carries, or a visitor could move a site's paths. See journal/ailing-routers.md.
const (
	// Findings go when they change, with each pair, and in every findingTicks while the router stutters or wants
	// something. A friend's last for findingsLast more than its rest.
	findingTicks = 4
	findingsLast = 4 * scoutTicks * heartbeatInterval
	// Routes leave a tunnel once it has been worse than another for so long. What strikes all friends has been heard of from all by then.
	worseFor = 3 * time.Second

	// A router stutters once it owes stutterDebt of time in which it stood still, and until it has paid all back.
	// One pause counts for mostPerPause, and running pays a third of its time, so short or rare pauses never add up.
	stutterDebt, mostDebt = 4 * time.Second, 6 * time.Second
	mostPerPause          = 1500 * time.Millisecond
	paidPerTick           = heartbeatInterval / 3
)

// findings is the body of controlFindings.
type findings byte

const (
	findsAiling findings = 1 << iota
	wantsPairs           // the width of its line is on trial
	wantsLarge           // and it can spare large pairs
	wantsHush            // and the next pair should follow a pause
)

// stutter follows how much of the time this router stands still, as one does whose machine swaps.
type stutter struct {
	debt     time.Duration
	stutters bool
}

// tick takes the lateness of a tick. Ticks are due whatever the traffic.
func (s *stutter) tick(late time.Duration) {
	if late >= heartbeatInterval {
		s.debt += min(late, mostPerPause)
	}
	s.debt = min(max(s.debt-paidPerTick, 0), mostDebt)
	s.stutters = s.debt >= stutterDebt || s.stutters && s.debt > 0
}

// ailment is what is known of one tunnel.
type ailment struct {
	width   widthGauge // of what the friend sends
	inflow  inflow
	begunAt time.Duration // of the present sequence
	told    findings
	toldAt  time.Duration
	sent    findings
	sentAt  time.Duration
	worseAt time.Duration // since when it has ailed beside a sound tunnel, or Never
	left    bool
}

func (p *peer) ownFindings(now time.Duration) findings {
	f := p.ailment.width.findings(now)
	if p.endpoint.stutter.stutters {
		f |= findsAiling
	}
	return f
}

func (p *peer) friendsFindings(now time.Duration) findings {
	if now-p.ailment.toldAt > findingsLast+p.rest() {
		return 0
	}
	return p.ailment.told
}

func (p *peer) ails(now time.Duration) bool {
	return (p.ownFindings(now)|p.friendsFindings(now))&findsAiling != 0
}

// tellFindings runs on the tick, and stands in for its heartbeat.
func (p *peer) tellFindings(now time.Duration) {
	a, f := &p.ailment, p.ownFindings(now)
	pressing := f&^findsAiling != 0 || p.endpoint.stutter.stutters
	if f != a.sent || pressing && now-a.sentAt >= findingTicks*heartbeatInterval+p.rest() {
		p.sendFindings(now)
	}
}

func (p *peer) sendFindings(now time.Duration) {
	a := &p.ailment
	a.sent, a.sentAt = p.ownFindings(now), now
	p.sendControlFrame(now, controlFindings, []byte{byte(a.sent)})
}

func (p *peer) hearFindings(now time.Duration, body []byte) {
	if len(body) > 0 {
		p.ailment.told, p.ailment.toldAt = findings(body[0]), now
	}
}

// reviewAilments runs on the tick. A verdict outlasts the tunnel's outages, of which a stutterer has many.
func (e *Endpoint) reviewAilments(now time.Duration) {
	sound := false
	for _, p := range e.peers {
		sound = sound || p.up && !p.lossy() && !p.ails(now)
	}
	for _, p := range e.peers {
		a := &p.ailment
		a.inflow.tick(p.receivedBytes)
		if a.worseAt = min(a.worseAt, now); !sound || !p.ails(now) {
			a.worseAt = Never
		}
		a.left = a.worseAt <= now-worseFor
	}
}

// Ailing has a bit for each friend whose tunnel is Lossy, or ails while another is sound. It is worth keeping only for
// what no other reaches. So where all routers are slow, no route changes.
func (e *Endpoint) Ailing() uint32 {
	friends := e.Lossy()
	for _, p := range e.peers {
		if p.ailment.left {
			friends |= 1 << p.id
		}
	}
	return friends
}
