package folder

import (
	"context"
	"sync"
	"time"
)

const (
	// Files up to large are hashed while their reader waits. Larger ones are hashed in the background.
	large = 64 << 20
	// hashWait is how long a reply waits for hashes before it goes without them.
	hashWait = 2 * time.Second
	// hashWaitToCompare is for a reader who already has the file or a part of it, and would otherwise get it all again.
	hashWaitToCompare = time.Minute
)

// hashing reads one file after another, so that a disk is not sent to and fro.
type hashing struct {
	sync.Mutex
	jobs  map[string]*hashJob // by place, until they are done
	queue []string
	// distrusted has the names of files without a hash that followers must not take for unchanged: each has been written to, or a reader is to get it.
	distrusted sync.Map
}

type hashJob struct {
	queued time.Time
	done   chan struct{}
	result facts // without a sum if the file could not be read
}

func (j *hashJob) await(ctx context.Context, e *errand) facts {
	e.aside(elsewhere, func() {
		select {
		case <-j.done:
		case <-ctx.Done():
		}
	})
	select {
	case <-j.done:
		return j.result
	default:
		return facts{}
	}
}

// dueBy returns until when the job is worth waiting for. One that has outlasted the usual wait is taken to be far off,
// so that a player does not pay that wait at each seek. Only a reader with a copy to compare waits anew.
func (j *hashJob) dueBy(patience time.Duration) time.Time {
	if patience >= hashWaitToCompare {
		return time.Now().Add(patience)
	}
	return j.queued.Add(patience)
}

// hashLater has a place hashed as it is when its turn comes.
func (h *Handler) hashLater(place string) *hashJob {
	q := &h.hashing
	q.Lock()
	defer q.Unlock()
	if len(q.jobs) == 0 {
		q.jobs = map[string]*hashJob{}
		go h.hashQueued()
	}
	if q.jobs[place] == nil {
		q.jobs[place], q.queue = &hashJob{queued: time.Now(), done: make(chan struct{})}, append(q.queue, place)
	}
	return q.jobs[place]
}

func (h *Handler) hashQueued() {
	q := &h.hashing
	for more := true; more; {
		q.Lock()
		place := q.queue[0]
		q.Unlock()
		var result facts
		if t, err := h.openTree(); err == nil {
			if h.snapshots.isRestless(slashed(place)) {
				h.takeSnapshot(t, place)
			} else if giveWay(h.Stop) == nil {
				result, _ = h.hashAt(t, place) // the next to ask finds out what is wrong
			}
			t.Close()
		}
		q.Lock()
		q.jobs[place].result = result
		close(q.jobs[place].done)
		delete(q.jobs, place)
		q.queue = q.queue[1:]
		more = len(q.queue) > 0
		q.Unlock()
	}
}

// hashAt returns the facts of a published file, with its sum.
func (h *Handler) hashAt(t *tree, place string) (facts, error) {
	file, err := t.open(place)
	if err != nil {
		return facts{}, err
	}
	defer file.Close()
	if file.stamp.Size > large {
		t.errand.sleep(file.stamp.Unsettled()) // or the work would not be remembered
	}
	known, err := h.published(file)
	if err == nil && !known.hashed() {
		known, err = h.hash(file, known)
	}
	if err != nil {
		return facts{}, err
	}
	return known, nil
}
