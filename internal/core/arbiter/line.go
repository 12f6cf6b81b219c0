package arbiter

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door that disagrees is asked again after againAfter, which doubles up to Lease.
	againAfter = 250 * time.Millisecond
	// A flow that breaks is opened again after the same time, which then doubles up to reopenWithin, since that costs a hello.
	reopenWithin = 2 * time.Minute
	// A flow is given up when an answer has taken leastPatience, which doubles up to Lease.
	leastPatience = 3 * time.Second
	// slowestLine is in bytes a second. A long question has more time for its first answer, since all doors' flows share the line.
	slowestLine = 4000
	// tooOldFor is how long a door of an earlier release is left alone, unless it restarts.
	tooOldFor = 10 * time.Minute
)

// A line is a poll's flow to one door. Records are sealed and keep their order, so each answer is to the oldest open question.
type line struct {
	poll    *poll
	door    claim.Address
	channel *channel.Channel
	asked   []time.Duration // when each unanswered question left
	unsent  []claim.Address // those of the question that the flow has yet to take

	answered bool // the flow has had an answer to the whole question

	agreedAt time.Duration // when the last question left to which the door has agreed
	agreedOn digest
	clearAt  time.Duration // when the leases have ended that it had granted before it agreed on that
	trip     time.Duration // of the last answer

	disagreed, broken int           // how often in a row the door has, and its flow
	retryAt           time.Duration // when it may next be asked
	tooOld            bool
}

func (l *line) hasFailed() bool {
	return l.disagreed+l.broken > 0 || l.tooOld || !l.poll.Reaches(l.door)
}

// cost orders the lines. Those that have just agreed come first, so that the same flows stay in use.
func (l *line) cost() time.Duration {
	if l.agreedAt < l.poll.began {
		return Lease + l.trip
	}
	return l.trip
}

// open reports whether it has begun a flow.
func (l *line) open() bool {
	p, now := l.poll, l.poll.Loop.Now()
	guards := p.Guards()
	if len(guards) == 0 || !p.Reaches(l.door) { // which may be what has broken it
		l.broken, l.retryAt = 0, min(l.retryAt, now+againAfter)
		return false
	} else if now < l.retryAt {
		return false
	}
	first := min(len(p.padded), aboutInRecord)
	content := fixed.Append(fixed.Append(nil, &head{p.Token, p.Leasing, uint16(first)}), p.padded[:first])
	l.channel = guards[l.broken%len(guards)].Control(l.door, flow.Path(min(l.broken, int(flow.Stray))), leg.AskArbiter, content)
	if l.channel == nil {
		return false
	}
	l.channel.End.Watch(&p.task)
	l.asked, l.unsent = []time.Duration{now}, p.padded[first:]
	return true
}

func (l *line) askAgain() {
	if len(l.asked) == 0 && l.poll.Loop.Now() >= l.retryAt {
		l.send(nil)
	}
}

func (l *line) send(addresses []claim.Address) {
	l.channel.Send(fixed.Append(nil, addresses))
	l.asked = append(l.asked, l.poll.Loop.Now())
}

// hear takes in the answers that have come, and gives up a flow that has failed.
func (l *line) hear() {
	for len(l.asked) > 0 {
		record, ok := l.channel.Next()
		if !ok {
			break
		}
		l.take(record)
	}
	if l.channel == nil {
		return
	}
	now := l.poll.Loop.Now()
	late := len(l.asked) > 0 && now > l.asked[0]+l.patience()
	if late || l.channel.End.Closed() && len(l.asked) > 0 {
		l.retryAt = now + sched.Doubled(againAfter, l.broken, reopenWithin)
		l.broken++
	}
	if late || l.channel.End.Closed() {
		l.hangUp()
	}
}

func (l *line) patience() time.Duration {
	patience := max(sched.Doubled(leastPatience, l.broken, Lease), 2*l.trip) + time.Duration(len(l.asked)-1)*answerGap
	if !l.answered {
		patience += l.poll.crossing(len(l.poll.lines))
	}
	return patience
}

func (l *line) take(record []byte) {
	now, asked := l.poll.Loop.Now(), l.asked[0]
	l.asked, l.trip, l.broken = l.asked[1:], now-asked, 0
	var a answer
	if l.tooOld = len(record) >= leg.ControlReplySize; l.tooOld {
		l.retryAt = now + tooOldFor
		l.hangUp()
		return
	}
	for part := range slices.Chunk(l.unsent, aboutInRecord) {
		l.send(part)
	}
	if l.unsent = nil; len(l.asked) > 0 { // the door has yet to get all addresses
		return
	}
	if !l.answered { // the other doors have had as long for the list
		l.answered, l.poll.spreadAt = true, min(l.poll.spreadAt, now+l.trip/2+lookEvery)
	}
	if _, ok := fixed.Cut(record, &a); !ok || a.Digest != l.poll.own() {
		l.retryAt = now + sched.Doubled(againAfter, l.disagreed/2, Lease)
		l.disagreed++
		return
	}
	if l.agreedAt == never || l.agreedOn != a.Digest {
		l.agreedOn, l.clearAt = a.Digest, now+time.Duration(a.Wait)*waitUnit
	}
	l.agreedAt, l.disagreed = asked, 0
}

func (l *line) hangUp() {
	if l.channel != nil {
		l.channel.End.Close()
	}
	l.channel, l.asked, l.unsent, l.answered = nil, nil, nil, false
}
