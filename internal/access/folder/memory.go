package folder

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/core/packed"
	"lanternwick.org/wick/internal/disk"
)

const (
	// memoryFolder is in the router's directory. It may be deleted at any time.
	memoryFolder = "folder-cache"
	// worthSaving is how much reading it takes before the facts are written down again.
	worthSaving     = 5 * time.Second
	worthSavingEach = 20 * time.Microsecond // more for each file, since all are written
	recalledAtOnce  = 4 << 20
	// openingTime is what each file counts for besides, on a disk that has not been read since it was switched on.
	openingTime = 200 * time.Microsecond
)

// facts are what is known of a file's content at one stamp.
type facts struct {
	Stamp  disk.Stamp
	Traces metadata.Traces
	Linked metadata.Sites
	Sum    filelist.Sum // zero until it is hashed
	// Again is the Unix nanosecond after which a file that was changed in place is to be hashed once more, or zero.
	Again int64
}

func (f facts) hashed() bool { return f.Sum != filelist.Sum{} }

func (f facts) pack(b []byte) []byte {
	s := f.Stamp
	b = binary.BigEndian.AppendUint64(b, uint64(s.Changed)) // whose first bytes neighbours share
	b = packed.AppendNumbers(append(b, f.Sum[:]...), int64(s.Type), int64(s.Links), int64(s.File), s.Size, s.Modified-s.Changed, f.Again, int64(len(f.Linked)))
	b = append(b, f.Linked...)
	if f.Traces != (metadata.Traces{}) {
		text, _ := json.Marshal(f.Traces) // all its fields can be
		b = append(b, text...)
	}
	return b
}

func unpackFacts(value []byte) (f facts) {
	if len(value) < 8+len(f.Sum) {
		return f
	}
	var kind, links, file, linked int64
	s := &f.Stamp
	s.Changed, f.Sum = int64(binary.BigEndian.Uint64(value)), filelist.Sum(value[8:])
	text := packed.CutNumbers(value[8+len(f.Sum):], &kind, &links, &file, &s.Size, &s.Modified, &f.Again, &linked)
	linked = min(max(linked, 0), int64(len(text)))
	f.Linked, text = metadata.Sites(text[:linked]), text[linked:]
	s.Type, s.Links, s.File, s.Modified = fs.FileMode(kind), uint32(links), uint64(file), s.Modified+s.Changed
	if len(text) > 0 {
		var traces metadata.Traces
		_ = json.Unmarshal(bytes.Clone(text), &traces) // pack has written it
		f.Traces = traces
	}
	return f
}

// memory has the facts of each place, so that no file is read twice, even after a restart.
type memory struct {
	sync.Mutex
	known   packed.Map
	pruned  int           // how many were known after the last pruning
	unsaved time.Duration // of reading
	urgent  bool          // a saved hash has turned out wrong
	savedAt time.Time
	written time.Time             // the saved file's time, when it was last read
	busy    chan struct{}         // while that is being read or written
	former  map[disk.Stamp]string // by keptByRename, where a file has lain, or "" if in several places

	spellings spelling.Index // has its own lock
}

// memoryHeading begins the saved file. It has all that the saved traces depend on.
var memoryHeading = fmt.Sprintf("wick folder cache 3 %d%s\n", metadata.Edition, strings.Join(metadata.MemberNames(), ""))

func (m *memory) get(place string) facts {
	m.Lock()
	defer m.Unlock()
	return m.at(place)
}

// at and set run under the lock.
func (m *memory) at(place string) facts {
	value, _ := m.known.Get(make([]byte, 0, 96), place)
	return unpackFacts(value)
}

func (m *memory) set(place string, f facts) { m.known.Put(place, f.pack(make([]byte, 0, 96))) }

// snapshot returns all that is known now.
func (m *memory) snapshot() packed.Map {
	m.Lock()
	defer m.Unlock()
	defer m.known.Fork()
	return m.known
}

func (m *memory) put(place string, f facts) {
	m.Lock()
	defer m.Unlock()
	old := m.at(place)
	if old.Stamp.Modified != 0 && keptByRename(old.Stamp) != keptByRename(f.Stamp) {
		m.noteFormer(place, old.Stamp)
	}
	f.Again = 0
	if old.Stamp.File == f.Stamp.File && old.Stamp != f.Stamp {
		f.Again = time.Now().Add(writtenOut).UnixNano()
	} else if old.Stamp == f.Stamp || old.Stamp == (disk.Stamp{}) {
		f.Again = old.Again
	}
	if f != old && (f.hashed() || old.Stamp != f.Stamp) {
		m.set(place, f)
	}
	if f.hashed() && !old.hashed() {
		m.unsaved += openingTime
	}
}

// recheck is told a file's hash by a reading that began at some time. It reports whether its facts stand, and forgets them if not.
func (m *memory) recheck(place string, sum filelist.Sum, began time.Time) bool {
	m.Lock()
	defer m.Unlock()
	f := m.at(place)
	if f.Sum != sum {
		m.set(place, facts{Again: f.Again})
		m.urgent = true
		return false
	}
	if began.UnixNano() > f.Again {
		f.Again = 0
		m.set(place, f)
	}
	return true
}

func (m *memory) count() int {
	m.Lock()
	defer m.Unlock()
	return m.known.Len()
}

// hashedFrom goes in order through the places from one on that are hashed.
func (m *memory) hashedFrom(from string) iter.Seq2[string, facts] {
	return func(yield func(string, facts) bool) {
		for place, value := range m.snapshot().From(from) {
			if f := unpackFacts(value); f.hashed() && !yield(string(place), f) {
				return
			}
		}
	}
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
// A million take seconds, for which no visitor waits.
func (h *Handler) recall() {
	if !h.saves() {
		return
	}
	info, err := os.Stat(h.memoryPath())
	m := &h.memory
	m.Lock()
	due := err == nil && m.busy == nil && !info.ModTime().Equal(m.written)
	if due {
		m.written, m.busy = info.ModTime(), make(chan struct{})
	}
	m.Unlock()
	if due && info.Size() > recalledAtOnce {
		go h.readMemory()
	} else if due {
		h.readMemory()
	}
}

// awaitRecall is for a walk, which would otherwise read the files again.
func (m *memory) awaitRecall(e *errand) {
	m.Lock()
	busy := m.busy
	m.Unlock()
	if busy != nil {
		e.aside(elsewhere, func() { <-busy })
	}
}

func (m *memory) endBusy() {
	m.Lock()
	defer m.Unlock()
	close(m.busy)
	m.busy = nil
}

func (h *Handler) readMemory() {
	m := &h.memory
	defer m.endBusy()
	data, _ := os.ReadFile(h.memoryPath()) // what cannot be read is worked out again
	split := max(0, len(data)-sha256.Size)
	records, ours := bytes.CutPrefix(data[:split], []byte(memoryHeading))
	if sum := sha256.Sum256(data[:split]); !bytes.Equal(sum[:], data[split:]) || !ours {
		return
	}
	saved := readFacts(records)
	m.Lock()
	defer m.Unlock()
	for place, value := range m.known.From("") {
		theirs, both := saved.Get(nil, string(place))
		if own, other := unpackFacts(value), unpackFacts(theirs); !both || own.Stamp.Changed > other.Stamp.Changed || own.Stamp == other.Stamp && own.hashed() {
			saved.Put(string(place), value)
		}
	}
	m.known, m.pruned = saved, saved.Len()
}

// writeFacts writes each place and its facts after their lengths, and then a hash of all.
func writeFacts(file io.Writer, known packed.Map) {
	sum, record := sha256.New(), []byte(nil)
	w := bufio.NewWriterSize(io.MultiWriter(sum, file), 1<<16)
	_, _ = w.WriteString(memoryHeading)
	for place, value := range known.From("") {
		record = append(append(packed.AppendNumbers(record[:0], int64(len(place)), int64(len(value))), place...), value...)
		_, _ = w.Write(record)
	}
	if w.Flush() == nil {
		_, _ = file.Write(sum.Sum(nil))
	}
}

func readFacts(records []byte) (known packed.Map) {
	for {
		var place, value int64
		records = packed.CutNumbers(records, &place, &value)
		if left := int64(len(records)); place <= 0 || value < 0 || value > left-place {
			return known
		}
		known.Put(string(records[:place]), records[place:place+value])
		records = records[place+value:]
	}
}

// due reports whether it is time to tidy, which is then the caller's job.
func (m *memory) due(saves bool) (due, save bool) {
	m.Lock()
	defer m.Unlock()
	cost := time.Duration(m.known.Len()) * worthSavingEach
	save = saves && m.busy == nil && (m.unsaved > worthSaving+cost || m.urgent && time.Since(m.savedAt) > cost)
	if save {
		m.unsaved, m.urgent, m.savedAt, m.busy = 0, false, time.Now(), make(chan struct{})
	} else if m.known.Len() < 2*m.pruned+1000 {
		return false, false
	}
	m.pruned = m.known.Len()
	return true, save
}

// tidy forgets files that have gone, once there may be many, and saves the rest if they were costly to learn.
func (h *Handler) tidy(t *tree) {
	m := &h.memory
	due, save := m.due(h.saves())
	if !due {
		return
	}
	var gone []string
	e := h.site().Holder().Edition()
	for key := range m.snapshot().From("") { // away from the lock, since the disk may stall
		if place := string(key); !t.shunned.cover(slashed(place)) && !h.hasAnyAt(e, slashed(place)) {
			t.errand.turnTo(place)
			if _, err := os.Lstat(filepath.Join(t.top, place)); disk.Absent(err) {
				gone = append(gone, place)
			}
		}
		t.errand.progress()
	}
	m.Lock()
	for _, place := range gone {
		m.known.Delete(place)
	}
	m.pruned = m.known.Len()
	m.Unlock()
	if save {
		t.errand.aside(elsewhere, h.saveMemory)
	}
}

func (h *Handler) saveMemory() {
	m := &h.memory
	defer m.endBusy()
	// A failure costs only time, and the sum shows a write that was cut short.
	_ = os.Mkdir(filepath.Dir(h.memoryPath()), 0o700)
	if file, err := os.OpenFile(h.memoryPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		writeFacts(file, m.snapshot())
		file.Close()
	}
	if info, err := os.Stat(h.memoryPath()); err == nil {
		m.Lock()
		defer m.Unlock()
		m.written = info.ModTime()
	}
}
