package folder

import (
	"errors"
	"maps"
	"path"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A file is restless if it changes before a follower has fetched it, or before it has been hashed. It is then stamped from
// snapshots, so that every version in the edition can be had.
const (
	// calmAfter is how long a restless file must stay the same to be an ordinary one again.
	calmAfter = 3 * time.Second
	// A snapshot stays for keptUnread after a scan last reported it, and for keptRead after it was last read.
	keptUnread = 10 * time.Second
	keptRead   = 30 * time.Second
	// A file's next snapshot waits for snapshotRest times as long as the last one took.
	snapshotRest = 10
	// mostSnapshots bounds the descriptors that one folder's take.
	mostSnapshots = 128
)

type snapshots struct {
	sync.Mutex
	restless map[string]*restless // by place, with slashes
	unhashed map[string]facts     // at the last scan
	kept     map[filelist.Sum]*keptSnapshot
}

type restless struct {
	stamp   disk.Stamp
	since   time.Time // it has had that stamp
	latest  facts     // of the last snapshot
	takenAt time.Time
	rested  time.Time
}

type keptSnapshot struct {
	*snapshot
	size    int64
	utf8    bool
	readers int
	until   time.Time
}

func (s *snapshots) markRestless(place string) {
	s.Lock()
	defer s.Unlock()
	s.mark(place)
}

// mark runs under the lock.
func (s *snapshots) mark(place string) {
	if s.restless == nil {
		s.restless = map[string]*restless{}
	}
	if s.restless[place] == nil {
		s.restless[place] = &restless{}
	}
}

func (s *snapshots) isRestless(place string) bool {
	s.Lock()
	defer s.Unlock()
	return s.restless[place] != nil
}

// follow is told the stamp that a scan has found, and reports whether the file is still restless.
func (s *snapshots) follow(place string, stamp disk.Stamp) bool {
	s.Lock()
	defer s.Unlock()
	if r := s.restless[place]; r != nil && r.stamp != stamp {
		r.stamp, r.since = stamp, time.Now()
	} else if r != nil && time.Since(r.since) >= calmAfter {
		delete(s.restless, place)
	}
	return s.restless[place] != nil
}

// afterScan is told which files a scan has left without a hash, and can ask which are still published.
func (s *snapshots) afterScan(unhashed map[string]facts, published func(place string) bool) {
	s.Lock()
	defer s.Unlock()
	maps.DeleteFunc(s.restless, func(place string, _ *restless) bool { return !published(place) })
	for place, now := range unhashed {
		if before, was := s.unhashed[place]; was && before.Stamp != now.Stamp {
			s.mark(place)
		}
	}
	s.unhashed = unhashed
}

// latest returns the facts of a restless file's last snapshot, if any, which then stays a while longer.
func (s *snapshots) latest(place string) (_ facts, takenAt time.Time) {
	s.Lock()
	defer s.Unlock()
	r := s.restless[place]
	if r == nil || s.kept[r.latest.Sum] == nil {
		return facts{}, time.Time{}
	}
	s.kept[r.latest.Sum].keepFor(keptUnread)
	return r.latest, r.takenAt
}

func (k *keptSnapshot) keepFor(d time.Duration) {
	if until := time.Now().Add(d); until.After(k.until) {
		k.until = until
	}
}

// takeSnapshot keeps a restless file's present version, unless it has just done so.
func (h *Handler) takeSnapshot(t *tree, place string) {
	s := &h.snapshots
	s.Lock()
	r, full := s.restless[slashed(place)], len(s.kept) >= mostSnapshots
	due := r != nil && !time.Now().Before(r.rested) && (r.latest.Stamp != r.stamp || s.kept[r.latest.Sum] == nil)
	s.Unlock()
	if !due {
		return
	}
	began, err := time.Now(), errNoSnapshot
	var v *version
	var taken *snapshot
	if !full {
		v, taken, err = h.snapshotAt(t, place)
	}
	s.Lock()
	defer s.Unlock()
	r.rested = time.Now().Add(snapshotRest * time.Since(began))
	if errors.Is(err, errChanged) {
		return // it was overwritten faster than it could be read
	} else if err != nil {
		delete(s.restless, slashed(place)) // followers may still catch a version
		return
	}
	judged := h.memory.get(place)
	r.latest, r.takenAt = facts{Stamp: v.stamp, Sum: v.sum, Traces: judged.Traces, Linked: judged.Linked}, began
	r.latest.Stamp.Size = v.size
	if s.kept[v.sum] != nil {
		taken.release()
	} else {
		s.keep(v.sum, &keptSnapshot{snapshot: taken, size: v.size, utf8: v.utf8})
	}
	s.kept[v.sum].keepFor(keptUnread)
}

func (h *Handler) snapshotAt(t *tree, place string) (*version, *snapshot, error) {
	file, err := t.open(place)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	v := &version{host: h, source: file, stamp: file.stamp, at: -1}
	if err := v.read(file.stamp.Size); err != nil {
		return nil, nil, err
	}
	taken, err := h.snapshot(v, &lentToFollowers)
	return v, taken, err
}

// keep runs under the lock.
func (s *snapshots) keep(sum filelist.Sum, k *keptSnapshot) {
	if s.kept == nil {
		s.kept = map[filelist.Sum]*keptSnapshot{}
	}
	s.kept[sum] = k
	var expire func()
	expire = func() {
		s.Lock()
		defer s.Unlock()
		if left := time.Until(k.until); left > 0 || k.readers > 0 {
			time.AfterFunc(max(left, time.Second), expire)
			return
		}
		delete(s.kept, sum)
		k.release()
	}
	time.AfterFunc(keptUnread, expire)
}

func (s *snapshots) open(e filelist.Entry) (*content, error) {
	s.Lock()
	defer s.Unlock()
	k := s.kept[e.Sum]
	if k == nil {
		return nil, errLacks
	}
	k.readers++
	return &content{k, path.Base(e.Name), k.size, e.Sum, k.utf8, func() {
		s.Lock()
		defer s.Unlock()
		k.readers--
		k.keepFor(keptRead)
	}}, nil
}
