package rate

import "time"

// A lineTrial takes the packets that are sent in at least lineTrialTime.
const lineTrialTime = 60 * time.Millisecond

// lineTrial sums up the samples of all tunnels. Only the queue that every one of them meets can be the uplink's.
type lineTrial struct {
	samples    int
	tunnels    uint32
	leastQueue time.Duration
	lossy      uint32 // the tunnels that lost packets
	tally
	expectedLosses float64 // by the paths' own loss
	pressed        bool    // some tunnel had more to send
	heldUp         bool    // the line stood still, so its delay says nothing of its rate

	first, last, quickest mark
	took                  time.Duration // from the last verdict to its own
	offered, carried      float64       // bytes a second that went into the modem, and that came out of it
}

func (t *lineTrial) several() bool { return several(t.tunnels) }

func several(tunnels uint32) bool { return tunnels&(tunnels-1) != 0 }

// overflowed reports whether several tunnels lost more than their paths explain. Beside a queue, less is proof.
func (t *lineTrial) overflowed(queued bool) bool {
	lost := float64(t.lostPackets) - 2*t.expectedLosses
	return several(t.lossy) && (queued && lost >= 2 || lost >= 2+mildLoss*float64(t.packets))
}

func (t *lineTrial) arrivedShare() float64 { return 1 - float64(t.lostBytes)/float64(max(t.bytes, 1)) }

// mark says when the modem had sent so many bytes.
type mark struct {
	at    time.Duration
	total uint32
}

func (m mark) after(other mark) bool { return int32(m.total-other.total) > 0 }

// rateSince is 0 if the marks are too close for their jitter.
func (m mark) rateSince(earlier mark) float64 {
	if earlier == (mark{}) || !m.after(earlier) || m.at-earlier.at < lineTrialTime/2 {
		return 0
	}
	return float64(m.total-earlier.total) / (m.at - earlier.at).Seconds()
}

// lineTrials divides samples into trials. Each begins as the last is judged, so that its packets were sent at the new rate.
type lineTrials struct {
	from    time.Duration
	total   uint32 // of the line, at from
	present lineTrial
	marks   [4]mark // the quickest of the last trials, newest first
}

// add returns the trial that a sample ends, if it does.
func (ts *lineTrials) add(now time.Duration, total, tunnel uint32, s Sample, pressed bool) (_ lineTrial, ended bool) {
	if s.Sent < ts.from {
		return lineTrial{}, false
	}
	t, m := &ts.present, mark{s.Sent + s.waited, s.LineTotal}
	if t.samples++; t.samples == 1 || s.waited < t.leastQueue {
		t.leastQueue, t.quickest = s.waited, m
	}
	if t.samples == 1 || t.first.after(m) {
		t.first = m
	}
	if t.samples == 1 || m.after(t.last) {
		t.last = m
	}
	t.tunnels, t.pressed, t.heldUp = t.tunnels|tunnel, t.pressed || pressed, t.heldUp || s.heldUp
	t.join(s.news)
	t.expectedLosses += s.ownLoss * float64(s.news.packets)
	if s.news.lostPackets > 0 {
		t.lossy |= tunnel
	}
	if t.samples < minTrialSamples || s.Sent < ts.from+lineTrialTime {
		return lineTrial{}, false
	}
	// The modem may have stood idle between two marks, so the fastest stretch is the nearest to its rate.
	for _, earlier := range ts.marks {
		t.carried = max(t.carried, t.quickest.rateSince(earlier))
		if t.leastQueue > 2*highQueue && t.carried > 0 { // it was busy throughout
			break
		}
	}
	t.took = now - ts.from
	t.offered = float64(total-ts.total) / t.took.Seconds()
	if within := t.last.rateSince(t.first); t.carried < 0.9*within {
		t.carried = within
	}
	if t.leastQueue > highQueue {
		t.carried *= t.arrivedShare()
	}
	done := *t
	copy(ts.marks[1:], ts.marks[:])
	ts.marks[0], ts.from, ts.total, ts.present = t.quickest, now, total, lineTrial{}
	return done, true
}
