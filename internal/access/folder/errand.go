package folder

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A call to a disk that has stopped answering cannot be interrupted, and holds a thread until the disk is back.
// So requests take turns at a folder's disk, and whoever waits for one can give it up. See journal/disk-turns.md.
const (
	diskTurns = 8
	// stallTime is how long one call may take before its disk counts as stalled. A sleeping disk wakes within it.
	stallTime = 10 * time.Second
	// stallTimeMidway is for a reply that has begun, and can only be cut off.
	stallTimeMidway = time.Minute
)

var errStalled = errors.New("the folder's disk does not answer")

// An activity is what an errand is doing.
type activity int

const (
	elsewhere activity = iota // nothing that the disk can hold up
	queued                    // waiting for a turn
	atDisk                    // using the disk
	behind                    // waiting for another errand's work
)

// errands are those of one folder.
type errands struct {
	sync.Mutex
	inside map[*errand]bool
	turns  map[queue]chan struct{}
}

// A queue has diskTurns. Each disk in a folder has its own, so that one that hangs holds up no other.
type queue struct {
	disk    string // its mount point, or "."
	holders bool   // visitors may have used up all theirs on a share that no scan has found yet
}

// join runs while the errand has no turn.
func (e *errand) join(q queue) {
	e.all.Lock()
	defer e.all.Unlock()
	if e.all.turns[q] == nil {
		e.all.turns[q] = make(chan struct{}, diskTurns)
	}
	e.queue, e.turns = q, e.all.turns[q]
}

// moveTo gives up the errand's turn for one at another disk.
func (e *errand) moveTo(disk string) error {
	e.changing.Lock()
	defer e.changing.Unlock()
	select {
	case <-e.givenUp:
		return errStalled
	default:
	}
	from := e.queue
	if e.turns == nil || e.asides > 0 || from.disk == disk {
		return nil
	}
	<-e.turns
	if e.join(queue{disk, from.holders}); e.enter(e.givenUp) {
		return nil
	}
	e.join(from)
	e.enter(nil)
	return errStalled
}

// An errand is one request's or one background job's use of a folder.
type errand struct {
	all     *errands
	stop    <-chan struct{}
	turns   chan struct{} // nil unless it takes turns, which a job whose number is bounded otherwise need not
	queue   queue
	givenUp chan struct{} // closed once nobody waits for it
	begun   atomic.Bool   // its reply has

	changing sync.Mutex // a reply of several ranges has two goroutines
	asides   int

	// These are under the lock of all.
	doing activity
	since time.Time // it last made progress
	// The place that it last turned to is the name atName in at, or else at itself.
	at, atName string
}

func (h *Handler) newErrand() *errand {
	all := &h.errands
	all.Lock()
	defer all.Unlock()
	if all.turns == nil {
		all.turns, all.inside = map[queue]chan struct{}{}, map[*errand]bool{}
	}
	return &errand{all: all, stop: h.Stop, givenUp: make(chan struct{})}
}

func (e *errand) note(doing activity) {
	e.all.Lock()
	defer e.all.Unlock()
	e.doing, e.since = doing, time.Now()
	if doing == atDisk {
		e.all.inside[e] = true
	} else {
		delete(e.all.inside, e)
	}
}

// progress says that the disk has answered.
func (e *errand) progress() {
	e.all.Lock()
	defer e.all.Unlock()
	e.since = time.Now()
}

// turnTo says which place the disk is asked about next.
func (e *errand) turnTo(place string) {
	e.all.Lock()
	defer e.all.Unlock()
	e.at, e.atName = place, ""
}

// turnToIn is turnTo for a name in a directory, and also says that the disk has answered.
func (e *errand) turnToIn(directory, name string) {
	e.all.Lock()
	defer e.all.Unlock()
	e.at, e.atName, e.since = directory, name, time.Now()
}

func (e *errand) place() string {
	e.all.Lock()
	defer e.all.Unlock()
	return filepath.Join(".", e.at, e.atName)
}

// stalledAt returns, in order, the places at which the disk has kept errands waiting for so long that it counts as stalled.
func (all *errands) stalledAt() (places []string) {
	all.Lock()
	defer all.Unlock()
	for e := range all.inside {
		if time.Since(e.since) > stallTime {
			places = append(places, filepath.Join(".", e.at, e.atName))
		}
	}
	slices.Sort(places)
	return places
}

// enter waits for a turn, and reports whether that came before the signal.
func (e *errand) enter(signal <-chan struct{}) bool {
	if e.turns != nil {
		e.note(queued)
		select {
		case e.turns <- struct{}{}:
		case <-signal:
			return false
		}
	}
	e.note(atDisk)
	return true
}

// leave gives up the turn: for good, or until aside takes it again.
func (e *errand) leave(to activity) {
	e.changing.Lock()
	defer e.changing.Unlock()
	e.asides++
	if e.asides == 1 {
		e.note(to)
		if e.turns != nil {
			<-e.turns
		}
	}
}

// aside lets others have the turn during a wait. Even an errand that was given up takes it again, since it has files to close.
func (e *errand) aside(doing activity, wait func()) {
	e.leave(doing)
	defer func() {
		e.changing.Lock()
		defer e.changing.Unlock()
		e.asides--
		if e.asides == 0 {
			e.enter(nil)
		}
	}()
	wait()
}

func (e *errand) sleep(d time.Duration) {
	if d > 0 {
		e.aside(elsewhere, func() { time.Sleep(d) })
	}
}

// giveWay is for long work, which must keep neither short requests nor the router's tunnels waiting.
func (e *errand) giveWay() (err error) {
	e.aside(elsewhere, func() { err = giveWay(e.stop) })
	return err
}

// take waits for a place in a channel, which the caller frees by receiving from it.
func (e *errand) take(places chan<- struct{}) (err error) {
	select {
	case places <- struct{}{}:
		return nil
	default:
	}
	e.aside(behind, func() {
		select {
		case places <- struct{}{}:
		case <-e.givenUp:
			err = errStalled
		}
	})
	return err
}

// borrow is take for places that all folders share. Each is lent for a time only, since its folder's disk may stall.
func (e *errand) borrow(places chan struct{}) (giveBack func(), _ error) {
	if err := e.take(places); err != nil {
		return nil, err
	}
	free := sync.OnceFunc(func() { <-places })
	due := time.AfterFunc(stallTime, free)
	return func() { due.Stop(); free() }, nil
}

// stuck reports whether the errand waits for a stalled disk, and not just for a busy one.
func (e *errand) stuck() bool {
	limit := stallTime
	if e.begun.Load() {
		limit = stallTimeMidway
	}
	e.all.Lock()
	defer e.all.Unlock()
	late, lateTurns := false, 0
	for other := range e.all.inside {
		if time.Since(other.since) > limit {
			late = true
			if other.turns == e.turns {
				lateTurns++
			}
		}
	}
	waited := time.Since(e.since) > limit
	return e.doing == atDisk && waited || e.doing == behind && waited && late || e.doing == queued && lateTurns == diskTurns
}

// attend does the errand's work, and waits for it unless it gets stuck or the folder is withdrawn. The work then ends
// whenever the disk lets it, so it must share nothing with the caller.
func (e *errand) attend(work func() error) (err error) {
	var failed error
	ended := make(chan any, 1)
	go func() {
		defer func() { ended <- recover() }()
		if e.enter(e.givenUp) {
			defer e.leave(elsewhere)
			failed = work()
		}
	}()
	defer close(e.givenUp)
	watch := time.NewTicker(stallTime / 20)
	defer watch.Stop()
	for sightings := 0; sightings < 2 && err == nil; { // one may only show that the router itself was paused
		select {
		case panicked := <-ended:
			if panicked != nil {
				panic(panicked)
			}
			return failed
		case <-e.stop:
			err = errStopped
		case <-watch.C:
			sightings++
			if !e.stuck() {
				sightings = 0
			}
		}
	}
	return cmp.Or(err, errStalled)
}
