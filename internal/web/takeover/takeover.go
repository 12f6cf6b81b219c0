// Package takeover decides what a reader does about a holder that is missing or lost. It has no clock, goroutine or
// stream of its own, so that web/fetch and the simulator follow the same rules.
//
// A reader cannot tell a dead holder from one that is cut off, so it goes on waiting for its own. But if its request is
// safe to repeat, it also asks another. If that answer is the same as far as the program has it, it supplies the rest.
// If no holder that is there can do so, the connection is reset in the end, so that the program can ask anew. With no
// other holder that would serve it, a reset would gain nothing, and the connection waits as long as any.
package takeover

import (
	"errors"
	"os"
	"time"

	"lanternwick.org/wick/internal/core/session"
)

const (
	// leastTry is how long another holder has to show the same answer, even if the silence has been long by then.
	leastTry = 9 * time.Second
	// leastSearch outlasts the seconds for which heralds pass over a holder that was late, as when its path led through the lost one.
	leastSearch = 5 * time.Second
	// An answer that comes over quickTrip after its hello is taken to have begun by then, and to have been queued, but for no more than longestQueue.
	quickTrip, longestQueue = 800 * time.Millisecond, 3 * time.Second
	// The pause between two tries doubles from firstPause to longestPause.
	firstPause, longestPause = time.Second / 2, 4 * time.Second
)

// Why another holder's answer cannot finish one.
var (
	ErrDiffers = errors.New("it is another answer")
	ErrAlike   = errors.New("it may be another version")
	ErrNotNow  = errors.New("the folder cannot give the file for now")
)

// IsLost reports whether a stream has failed for its holder's sake. A program's own reset is final.
// So is the end of a stream that was never answered, since nothing says which holder a second try must avoid.
func IsLost(err error) bool {
	return errors.Is(err, session.ErrGone) || errors.Is(err, session.ErrReplaced) ||
		errors.Is(err, session.ErrUnreachable) && !errors.Is(err, session.ErrUnanswered)
}

// Facts are what a connection knows while its holder is missing or lost.
type Facts struct {
	Lost    error     // why its stream has ended; nil while its holder is only missing
	HeardAt time.Time // when it last had bytes from a holder
	Written uint64    // how many bytes its stream has been given

	Datagrams bool // it carries those, and so has no requests
	Idle      bool // it has been used, and every request on it has had its whole answer
	Asks      bool // it awaits answers, and all that it has written since the last is safe to repeat
	Repeats   bool // it asks, and neither the answer nor a holder's word forbids repeating the request
	Begun     bool // its program has the head of the oldest answer
	OfFolder  bool // that head says that a router publishes the file itself
	ToFolder  bool // its holder has said that the service is a folder

	// Tried is the try that the last step called for, if that has just ended without moving the connection.
	Tried *Try
}

// An Action is what a connection does next.
type Action byte

// The actions. Decide is asked again after each that does not end the connection, unless its holder is back by then.
const (
	// Look has it read its own stream again.
	Look Action = iota
	// End ends it in good order, and Fail with Facts.Lost.
	End
	Fail
	// Repeat has it ask another holder, and move there if that answer can finish its own.
	Repeat
	// FindTaker has it only find out whether another holder would take a new connection.
	FindTaker
	// Await has it wait for its own holder, and reset it once its patience has run out.
	Await
	// Sleep has it wait, with no holder to wait for.
	Sleep
)

// A Step is an action and its limits.
type Step struct {
	Action Action
	// Until ends Await and Sleep. The zero time sets no limit.
	Until time.Time
	// Patience is that of Await.
	Patience Patience
	// Taken is how much the connection's own holder must have read on its return, for a try to be given up. Until then it
	// may still give the request back, and the other holder, whose program has that by now, would refuse a second copy.
	Taken uint64
}

// An Outage lasts from when a connection misses its holder until it hears from one. The zero value is none.
type Outage struct {
	// Patience limits the wait for its own holder.
	Patience Patience

	began    time.Time // or when its holder was lost
	sought   time.Time // since when the search counts; later than began if it has waited for a reboot
	deadline time.Time // for another holder's answer to catch up, and for the search if its own will not return
	next     time.Time // of the next try
	pause    time.Duration
	lost     bool // its own holder will not return
	settled  bool // there will be no further try
}

// Decide returns the next step through an outage, and the outage as it then stands.
func Decide(o Outage, f Facts, now time.Time) (Step, Outage) {
	lost := f.Lost != nil
	switch {
	case f.Tried != nil:
		return o.afterTry(f, now)
	case f.Idle && errors.Is(f.Lost, session.ErrGone): // a reset could destroy the end of an answer that the program has yet to read
		return Step{Action: End}, o
	case lost && !f.Repeats:
		return Step{Action: Fail}, o
	case !f.Asks && !f.Datagrams:
		return Step{Action: Await}, o
	}

	if o.pause == 0 || o.lost != lost { // a holder that has just said that it will not return calls for a try at once
		o.begin(f, now)
	}
	switch due := !o.settled && !now.Before(o.next); {
	case lost && (o.settled || !now.Before(o.deadline)):
		return Step{Action: Fail}, o
	case due && !f.Repeats:
		return Step{Action: FindTaker}, o
	case due && f.Begun:
		return Step{Action: Repeat}, o
	case due:
		return Step{Action: Repeat, Taken: f.Written - 1}, o // a holder that owes a receipt stays one byte short
	case lost && o.deadline.Before(o.next):
		return Step{Action: Sleep, Until: o.deadline}, o
	case lost:
		return Step{Action: Sleep, Until: o.next}, o
	case o.settled:
		return Step{Action: Await, Patience: o.Patience}, o
	}
	return Step{Action: Await, Patience: o.Patience, Until: o.next}, o
}

func (o *Outage) begin(f Facts, now time.Time) {
	lost, since := f.Lost != nil, f.HeardAt
	if lost && o.pause == 0 {
		since = now
	}
	o.lost, o.began, o.sought, o.next, o.pause = lost, now, now, now, firstPause
	o.deadline = later(since.Add(session.LongSilence), now.Add(leastTry))
	if !lost && now.Sub(since) >= session.LongSilence { // the connection then waits this long for its own holder anyway
		o.deadline = now.Add(session.LongSilence)
	}
}

func (o Outage) afterTry(f Facts, now time.Time) (Step, Outage) {
	t := f.Tried
	if t.Returned {
		return Step{Action: Look}, Outage{}
	}
	o.deadline = later(o.deadline, t.deadline)
	if mayBeRebooting(f) && now.Sub(o.began) < session.LongestOutage {
		o.sought, o.deadline = now, later(o.deadline, now.Add(session.LongSilence))
	}
	if errors.Is(t.Err, ErrMissing) && !f.Begun { // that holder has gone too, and the time was spent in waiting for its answer
		o.sought, o.deadline = now, later(o.deadline, now.Add(leastTry))
	}
	o.settle(f, now)
	pause := o.pause
	if o.lost && foundNobody(t.Err) {
		pause = min(pause, searchTime(f)-now.Sub(o.sought))
	}
	if pause <= 0 {
		return Step{Action: Fail}, o
	}
	o.next, o.pause = now.Add(pause), min(2*o.pause, longestPause)
	return Step{Action: Look}, o
}

// settle takes what a try has shown of another holder: since when that has been there, and whether to ask it again.
func (o *Outage) settle(f Facts, now time.Time) {
	switch t := f.Tried; {
	case !f.Repeats:
		if t.Err == nil {
			o.settled, o.Patience = true, Patience{Found: t.began, Long: true}
		}
	case errors.Is(t.Err, session.ErrUnanswered) && !f.OfFolder:
		o.settled, o.Patience = true, Patience{Found: now, Long: true}
	case errors.Is(t.Err, ErrDiffers), errors.Is(t.Err, ErrAlike), errors.Is(t.Err, os.ErrDeadlineExceeded):
		queued := min(max(t.began.Sub(t.GreetedAt)-quickTrip, 0), longestQueue)
		o.settled, o.Patience = true, Patience{Found: t.began.Add(-queued), Long: !errors.Is(t.Err, ErrDiffers)}
	case o.Patience.Found.IsZero() && (errors.Is(t.Err, session.ErrNoOther) || errors.Is(t.Err, ErrNotNow)):
		o.Patience = Patience{Found: t.began, Long: true}
	}
}

// foundNobody reports whether a try that ended so gives no hope that the next will fare better.
func foundNobody(err error) bool {
	return (errors.Is(err, session.ErrUnreachable) || errors.Is(err, session.ErrRefused)) && !errors.Is(err, session.ErrNotYet)
}

// mayBeRebooting reports whether a folder's download has lost its holder, and a try has met only silence. A holder that says
// goodbye then gets as long as one that loses its power: it can give the rest, and a reset would waste what has come.
func mayBeRebooting(f Facts) bool {
	silence := errors.Is(f.Tried.Err, session.ErrUnreachable) && foundNobody(f.Tried.Err)
	return errors.Is(f.Lost, session.ErrGone) && f.Begun && f.ToFolder && silence
}

// searchTime returns how long tries go on that find nobody to take the place of a lost stream. A folder's own holder may do so when it is back.
func searchTime(f Facts) time.Duration {
	switch {
	case errors.Is(f.Lost, session.ErrUnreachable): // it has looked for minutes
		return 0
	case f.ToFolder, !f.Begun: // a new connection would wait too, so an error gains its program nothing
		return session.LongSilence
	}
	return leastSearch
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
