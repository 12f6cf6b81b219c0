package tunnel

import "time"

// Some providers throttle UDP, or pass only its small packets, and leave TCP alone.
// That looks like any slow line, so a tunnel that is held back tries TCP, and stays if it is much faster.
const (
	poorRate = 3e6 / 8
	// poorTicks of being held back by a queue are a verdict on UDP. They are many, since the line is
	// usually just slow, and a trial costs it dearly. Other ticks count plainTick times as much.
	poorTicks = 64
	plainTick = 8
	// TCP must be so many times as fast.
	streamGain = 2
	// streamWait is how long TCP has to connect.
	streamWait = 10 * time.Second
	// A verdict holds for firstVerdict, doubling with each trial up to longestVerdict.
	firstVerdict   = 2 * time.Minute
	longestVerdict = time.Hour
	// The friend is asked for TCP with each heartbeat, and may miss those of askedFor.
	askedFor = 2 * time.Second
)

// throttle is one side's opinion of UDP. Either side's wish moves both.
type throttle struct {
	poor       int           // ticks at which the tunnel was held back, less the others
	udpRate    float64       // when it was given up; 0 if payloads did not pass at all
	wantedFrom time.Duration // TCP; longAgo if it is not
	verdict    time.Duration // how long the last one holds
	nextTrial  time.Duration
	askedAt    time.Duration // by the friend
}

func (t *throttle) wantsStream() bool { return t.wantedFrom != longAgo }

// avoidsUDP reports whether either side wants the tunnel on TCP.
func (p *peer) avoidsUDP(now time.Duration) bool {
	return p.throttle.wantsStream() || now-p.throttle.askedAt < p.wishLifetime()
}

func (p *peer) wishLifetime() time.Duration { return askedFor + 2*p.rest() }

// judgeCarrier runs on each tick at which the tunnel works.
func (p *peer) judgeCarrier(now time.Duration) {
	t, c, stream := &p.throttle, &p.congestion, p.way.Carrier.Stream()
	limit := float64(poorRate)
	if stream {
		limit = streamGain * t.udpRate
	} else if c.Uplink() > 0 {
		limit = min(limit, c.Uplink()/streamGain)
	}
	stuck := p.outgoing.len() > 0 && p.outgoing.front().losses >= blackHoleLosses && !c.Crowded()
	slow := (c.Full(now) || p.rate() < c.Rate()) && p.rate() < limit && (p.woken || p.resend.len() > 0)
	switch {
	case p.endpoint.host == nil || !p.up || !stuck && !slow:
		t.poor = max(t.poor-plainTick, 0)
	case stuck || stream || c.DropsWithoutQueue():
		t.poor = min(t.poor+plainTick, poorTicks)
	default:
		t.poor = min(t.poor+1, poorTicks)
	}
	switch {
	case t.wantsStream():
		if stream && t.poor == poorTicks || !stream && now-t.wantedFrom > streamWait || now >= t.nextTrial {
			t.wantedFrom, p.probeAt = longAgo, now+p.wishLifetime()+settleTime
		}
	case !stream && t.poor == poorTicks && now >= t.nextTrial:
		t.verdict = min(max(2*t.verdict, firstVerdict), longestVerdict)
		t.wantedFrom, t.nextTrial, t.udpRate = now, now+t.verdict, p.rate()
		if stuck {
			t.udpRate = 0
		}
		p.probeSoon(now)
	}
}

// receiveWish takes the friend's wish for TCP. Only one of the two may be able to connect, so both try.
func (p *peer) receiveWish(now time.Duration) {
	if !p.avoidsUDP(now) {
		p.probeSoon(now)
	}
	p.throttle.askedAt = now
}

// probeSoon lets the leader go first, so that the two do not each make a connection.
func (p *peer) probeSoon(now time.Duration) {
	p.probeAt = now
	if !p.leader {
		p.probeAt += settleTime
	}
}
