package folder

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// A stamp only hints that a file is as it was. Some disks let programs set all its times, and an edit through a memory
// mapping may change none. So files are hashed again. See journal/folder-scans.md.
const (
	// slowRate is the bytes a second that are read for that at most, on average. They come in bursts, between which a disk can sleep.
	slowRate      = 256 << 10
	slowBurst     = 256 << 20
	leastSlowRest = 15 * time.Second
	fileWeight    = 16 << 10 // what opening a file costs, in bytes

	// Hashing that others ask for is followed by a rest of askedRest times as long.
	askedRest      = 4
	leastAskedRest = time.Second

	// writtenOut is how long Linux may keep a mapped page dirty. Until then, further edits leave the file's times alone.
	writtenOut = 35 * time.Second

	mostTickets = 16
)

// rehash returns a file's facts by its present bytes.
func (h *Handler) rehash(t *tree, place string) (facts, error) {
	file, err := t.open(place)
	if err != nil {
		return facts{}, err
	}
	defer file.Close()
	known, began := h.memory.get(place), time.Now()
	if known.Stamp == file.stamp && known.hashed() {
		var d *digest
		if err := h.readThrough(slashed(place), file.stamp, func() (err error) {
			d, err = digestOf(io.NewSectionReader(file, 0, file.stamp.Size), t.errand.giveWay)
			return err
		}); err != nil {
			return facts{}, err
		}
		if h.memory.recheck(place, d.sum, began) {
			return known, nil
		}
		h.digests.forget(reading{place, file.stamp, file.stamp.Size})
	}
	h.hints.add(slashed(place))
	return h.hashAt(t, place)
}

// hashAgainIfDue is for a file that was lately changed in place. A small one is read at each scan meanwhile.
func (h *Handler) hashAgainIfDue(ctx context.Context, t *tree, place string, known facts) facts {
	switch size, due := known.Stamp.Size, time.Now().UnixNano() > known.Again; {
	case known.Again == 0 || !due && size > alwaysRead:
	case size > large || ctx.Err() != nil:
		if due {
			h.suspect(place)
		}
	default:
		if again, err := h.rehash(t, place); err == nil {
			return again
		}
	}
	return known
}

// rehashAll returns how long the next that is asked for must wait.
func (h *Handler) rehashAll(places []string) (rest time.Duration) {
	if h.Copy != nil {
		for _, place := range places {
			h.Copy.Recheck(place)
		}
		return leastAskedRest
	}
	began := time.Now()
	for chunk := range slices.Chunk(places, 256) {
		t, err := h.openTree()
		if err != nil {
			break
		}
		stalled := h.stalls()
		for _, place := range chunk {
			if giveWay(h.Stop) == nil && !stalled.cover(slashed(place)) {
				_, _ = h.rehash(t, place) // the next scan finds out what is wrong
			}
		}
		t.Close()
	}
	return max(askedRest*time.Since(began), leastAskedRest)
}

// suspect has a file hashed again, since its bytes have not matched.
func (h *Handler) suspect(place string) *round[map[string]bool] {
	return h.mismatches.join(h.Stop, func(places *map[string]bool) {
		if *places == nil {
			*places = map[string]bool{}
		}
		(*places)[place] = true
	}, func(places *map[string]bool) time.Duration { return h.rehashAll(sortedKeys(*places)) })
}

// verifying has the rounds in which all files are hashed again. Each has a ticket, by which a mirror waits for it.
type verifying struct {
	rounds[string]
	recentMu sync.Mutex
	recent   []*round[string]
}

// verify returns the round with a ticket, or else one that has not begun.
func (h *Handler) verify(ticket string) *round[string] {
	v := &h.verifying
	v.recentMu.Lock()
	defer v.recentMu.Unlock()
	if at := slices.IndexFunc(v.recent, func(r *round[string]) bool { return r.value == ticket }); at >= 0 {
		return v.recent[at]
	}
	next := v.join(h.Stop, func(ticket *string) {
		if *ticket == "" {
			*ticket = rand.Text()
		}
	}, func(*string) time.Duration {
		if h.Copy != nil {
			return h.verifyCopy()
		}
		var places []string
		for place := range h.memory.hashedFrom("") {
			places = append(places, place)
		}
		return h.rehashAll(places)
	})
	if !slices.Contains(v.recent, next) {
		v.recent = append(v.recent[max(0, len(v.recent)-mostTickets+1):], next)
	}
	return next
}

// verifyCopy reads a follower's files, which takes about as long as it does the first holder.
func (h *Handler) verifyCopy() (rest time.Duration) {
	began := time.Now()
	for name, c := range h.site().Holder().Edition().List(h.Folder) {
		if c.Kind != edition.File || giveWay(h.Stop) != nil {
			continue
		}
		if file, err := h.Copy.Open(name, c.Sum); err == nil {
			if d, err := digestOf(io.NewSectionReader(file, 0, c.Size), func() error { return giveWay(h.Stop) }); err != nil || d.sum != c.Sum {
				h.Copy.Recheck(name)
			}
			file.Close()
		}
	}
	return max(askedRest*time.Since(began), leastAskedRest)
}

// slowHashing belongs to whoever has set busy.
type slowHashing struct {
	busy atomic.Bool
	due  time.Time
	next string // the place to go on from
	left int    // files in this pass
}

// rehashSlowly starts the next burst if that is due. Each pass begins at a random file, so that a router which is often restarted gets to all.
func (h *Handler) rehashSlowly() {
	s := &h.slow
	if s.busy.Swap(true) {
		return
	}
	s.due = cmp.Or(s.due, time.Now().Add(leastSlowRest))
	if time.Now().Before(s.due) {
		s.busy.Store(false)
		return
	}
	go func() {
		defer s.busy.Store(false)
		skipped := 0
		if s.left <= 0 {
			s.left, s.next = h.memory.count(), ""
			skipped = mathrand.IntN(s.left + 1)
		}
		var places []string
		var weight int64
		for _, from := range []string{s.next, ""} {
			for place, known := range h.memory.hashedFrom(from) {
				if weight >= slowBurst || s.left <= 0 {
					break
				} else if skipped > 0 {
					skipped--
					continue
				}
				places, weight = append(places, place), weight+fileWeight+known.Stamp.Size
				s.left, s.next = s.left-1, place+"\x00"
			}
		}
		h.rehashAll(places)
		s.due = time.Now().Add(max(time.Duration(weight/slowRate)*time.Second, leastSlowRest))
	}()
}
