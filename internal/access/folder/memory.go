package folder

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/disk"
)

const (
	// memoryFolder is in the router's directory. It may be deleted at any time.
	memoryFolder = "folder-cache"
	// worthSaving is how much reading it takes before the facts are written down again.
	worthSaving     = 5 * time.Second
	worthSavingEach = 200 * time.Microsecond // more for each file, since all are written
)

// facts are what is known of a file's content at one stamp.
type facts struct {
	Stamp  disk.Stamp
	Traces metadata.Traces
	Sum    filelist.Sum // zero until it is hashed
	// Again is the Unix nanosecond after which a file that was changed in place is to be hashed once more, or zero.
	Again int64
}

func (f facts) hashed() bool { return f.Sum != filelist.Sum{} }

// memory has the facts of each place, so that no file is read twice, even after a restart.
type memory struct {
	sync.Mutex
	known       map[string]facts
	corrections int           // how often a hash has turned out wrong
	pruned      int           // how many were known after the last pruning
	unsaved     time.Duration // of reading
	urgent      bool          // a saved hash has turned out wrong
	savedAt     time.Time
	written     time.Time // the saved file's time, when it was last read

	spellings spelling.Index // has its own lock
}

type savedMemory struct {
	Edition int
	Known   map[string]facts
}

func (m *memory) get(place string) facts {
	m.Lock()
	defer m.Unlock()
	return m.known[place]
}

func (m *memory) put(place string, f facts) {
	m.Lock()
	defer m.Unlock()
	if m.known == nil {
		m.known = map[string]facts{}
	}
	old := m.known[place]
	if f.Again = 0; old.Stamp.File == f.Stamp.File && old.Stamp != f.Stamp {
		f.Again = time.Now().Add(writtenOut).UnixNano()
	} else if old.Stamp == f.Stamp || old.Stamp == (disk.Stamp{}) {
		f.Again = old.Again
	}
	if f.hashed() || old.Stamp != f.Stamp {
		m.known[place] = f
	}
}

// recheck is told a file's hash by a reading that began at some time. It reports whether its facts stand, and forgets them if not.
func (m *memory) recheck(place string, sum filelist.Sum, began time.Time) bool {
	m.Lock()
	defer m.Unlock()
	f := m.known[place]
	if f.Sum != sum {
		m.known[place], m.urgent = facts{Again: f.Again}, true
		m.corrections++
		return false
	}
	if began.UnixNano() > f.Again {
		f.Again = 0
		m.known[place] = f
	}
	return true
}

func (m *memory) corrected() int {
	m.Lock()
	defer m.Unlock()
	return m.corrections
}

// places returns those that are hashed, in order.
func (m *memory) places() (places []string) {
	m.Lock()
	for place, f := range m.known {
		if f.hashed() {
			places = append(places, place)
		}
	}
	m.Unlock()
	slices.Sort(places)
	return places
}

func (m *memory) spent(since time.Time) {
	m.Lock()
	defer m.Unlock()
	m.unsaved += time.Since(since)
}

// saves is false for a copy, whose files are not judged.
func (h *Handler) saves() bool { return h.Private != "" && h.Copy == nil }

func (h *Handler) memoryPath() string {
	return filepath.Join(h.Private, memoryFolder, filelist.Sum(sha256.Sum256([]byte(h.Path))).String()[:16])
}

// recall takes up what an earlier run or a command has saved. Facts hold only for their stamp, so old ones do no harm.
func (h *Handler) recall() {
	if !h.saves() {
		return
	}
	info, err := os.Stat(h.memoryPath())
	m := &h.memory
	m.Lock()
	defer m.Unlock()
	if err != nil || info.ModTime().Equal(m.written) {
		return
	}
	m.written = info.ModTime()
	data, _ := os.ReadFile(h.memoryPath()) // what cannot be read is worked out again
	split := max(0, len(data)-sha256.Size)
	var saved savedMemory
	if sum := sha256.Sum256(data[:split]); !bytes.Equal(sum[:], data[split:]) ||
		gob.NewDecoder(bytes.NewReader(data)).Decode(&saved) != nil || saved.Edition != metadata.Edition || saved.Known == nil {
		return
	}
	for place, own := range m.known {
		if other, both := saved.Known[place]; !both || own.Stamp.Changed > other.Stamp.Changed || own.Stamp == other.Stamp && own.hashed() {
			saved.Known[place] = own
		}
	}
	m.known = saved.Known
}

// due returns the known places if it is time to tidy them, which is then the caller's job.
func (m *memory) due(saves bool) (places []string, save bool) {
	m.Lock()
	defer m.Unlock()
	cost := time.Duration(len(m.known)) * worthSavingEach
	if save = saves && (m.unsaved > worthSaving+cost || m.urgent && time.Since(m.savedAt) > cost); save {
		m.unsaved, m.urgent, m.savedAt = 0, false, time.Now()
	} else if len(m.known) < 2*m.pruned+1000 {
		return nil, false
	}
	m.pruned = len(m.known)
	return slices.Collect(maps.Keys(m.known)), save
}

// tidy forgets files that have gone, once there may be many, and saves the rest if they were costly to learn.
func (h *Handler) tidy(t *tree) {
	m := &h.memory
	places, save := m.due(h.saves())
	if len(places) == 0 {
		return
	}
	e := h.site().Holder().Edition()
	gone := slices.DeleteFunc(places, func(place string) bool { // away from the lock, since the disk may stall
		if t.shunned.cover(slashed(place)) || h.hasAnyAt(e, slashed(place)) {
			return false
		}
		t.errand.turnTo(place)
		defer t.errand.progress()
		_, err := os.Lstat(filepath.Join(t.top, place))
		return !disk.Absent(err)
	})
	m.Lock()
	defer m.Unlock()
	for _, place := range gone {
		delete(m.known, place)
	}
	if m.pruned = len(m.known); !save {
		return
	}
	var data bytes.Buffer
	_ = gob.NewEncoder(&data).Encode(savedMemory{metadata.Edition, m.known}) // a buffer cannot fail
	sum := sha256.Sum256(data.Bytes())
	data.Write(sum[:])
	// A failure costs only time, and the sum shows a write that was cut short.
	_ = os.Mkdir(filepath.Dir(h.memoryPath()), 0o700)
	_ = os.WriteFile(h.memoryPath(), data.Bytes(), 0o600)
	if info, err := os.Stat(h.memoryPath()); err == nil {
		m.written = info.ModTime()
	}
}
