package folder

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/core/packed"
)

// A directory's watch tells of no write through a memory mapping, nor through a hard link elsewhere. But a mapping keeps its
// file open, and a watch on a file itself follows it under any name. Package fsnotify offers no opens, and keeps much memory for each watch.
const (
	directoryEvents = unix.IN_OPEN | unix.IN_CLOSE | unix.IN_CREATE | unix.IN_MOVE | unix.IN_ONLYDIR
	fileEvents      = unix.IN_OPEN | unix.IN_CLOSE | unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_DONT_FOLLOW
	// eventRest lets the router's own many opens share a read.
	eventRest = 2 * time.Millisecond
)

// spareWatches counts those that all folders together may still put on files. Half of the account's limit is left to directories and other programs.
var spareWatches = sync.OnceValue(func() *atomic.Int64 {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches") // or no file is watched
	limit, _ := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
	spare := new(atomic.Int64)
	spare.Store(limit / 2)
	return spare
})

// A fileWatch knows which files may have changed although their directories have not said so.
type fileWatch struct {
	top     string
	inotify *os.File
	raw     syscall.RawConn

	mu      sync.Mutex // is never held while a disk is asked
	closed  bool
	buffer  [16 << 10]byte
	places  packed.Map          // by watch
	created map[string][]string // the names that have no watch yet, by their directory's
	open    map[source]int
	moving  int // how often the file is open that is being renamed
	changed map[source]bool
	lost    bool
}

// A source is a watch, with a name if that is a directory's.
type source struct{ watch, name string }

func watchKey(descriptor uint32) string {
	return string(binary.BigEndian.AppendUint32(nil, descriptor))
}

// newFileWatch returns nil, which knows of nothing, if the system refuses.
func newFileWatch(top string) *fileWatch {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil
	}
	w := &fileWatch{top: top, inotify: os.NewFile(uintptr(fd), "inotify"), created: map[string][]string{}, open: map[source]int{}, changed: map[source]bool{}}
	w.raw, _ = w.inotify.SyscallConn() // which fails only for no file
	go func() {
		_ = w.raw.Read(func(fd uintptr) bool { // until it is closed
			w.readEvents(fd)
			time.Sleep(eventRest)
			return false
		})
	}()
	return w
}

func (w *fileWatch) readEvents(fd uintptr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		n, err := unix.Read(int(fd), w.buffer[:])
		if err != nil {
			return
		}
		for events := w.buffer[:n]; len(events) > 0; {
			field := func(i int) uint32 { return binary.NativeEndian.Uint32(events[4*i:]) } // as in unix.InotifyEvent
			end := unix.SizeofInotifyEvent + field(3)
			w.hear(source{watchKey(field(0)), unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end])}, field(1))
			events = events[end:]
		}
	}
}

func (w *fileWatch) hear(from source, event uint32) {
	switch {
	case event&unix.IN_Q_OVERFLOW != 0:
		w.lost = true
	case event&unix.IN_IGNORED != 0:
		delete(w.created, from.watch)
		if _, known := w.places.Get(nil, from.watch); known {
			w.places.Delete(from.watch)
			spareWatches().Add(1)
		}
	case event&unix.IN_ISDIR != 0:
	case event&unix.IN_OPEN != 0:
		w.open[from]++
	case event&unix.IN_CLOSE_NOWRITE != 0:
		w.open[from]--
	case event&unix.IN_CLOSE_WRITE != 0:
		w.open[from]--
		w.changed[from] = true
	case event&unix.IN_MOVED_FROM != 0:
		w.moving, w.open[from] = w.open[from], 0
	case event&unix.IN_MOVED_TO != 0:
		w.open[from], w.moving = w.open[from]+w.moving, 0
		fallthrough
	case event&unix.IN_CREATE != 0:
		if !leftOut(from.name) && len(w.created[from.watch]) < mostHints {
			w.created[from.watch], w.changed[from] = append(w.created[from.watch], from.name), true
		}
	default:
		w.changed[from] = true
	}
	if w.open[from] <= 0 || len(w.open) > mostHints {
		delete(w.open, from)
	}
	if len(w.changed) > mostHints {
		w.changed, w.lost = map[source]bool{}, true
	}
}

// cover watches a directory and the files in it, before a scan looks at those. It calls progress whenever the disk has answered.
func (w *fileWatch) cover(directory string, progress func()) {
	if w == nil {
		return
	}
	watch, isNew := w.add(directory, directoryEvents)
	_ = w.raw.Control(w.readEvents) // a closed one has none
	w.mu.Lock()
	names := w.created[watch]
	delete(w.created, watch)
	w.mu.Unlock()
	if isNew && spareWatches().Load() > 0 {
		entries, _ := os.ReadDir(filepath.Join(w.top, directory)) // the scan finds out what is wrong
		for _, entry := range entries {
			if entry.Type().IsRegular() && !leftOut(entry.Name()) {
				names = append(names, entry.Name())
			}
		}
	}
	for i := 0; i < len(names) && spareWatches().Load() > 0; i++ {
		w.add(filepath.Join(directory, names[i]), fileEvents)
		progress()
	}
}

// add returns the watch on a place, if it can have one, and whether that was not known under this name.
func (w *fileWatch) add(place string, events uint32) (watch string, isNew bool) {
	_ = w.raw.Control(func(fd uintptr) { // a closed one watches nothing
		if descriptor, err := unix.InotifyAddWatch(int(fd), filepath.Join(w.top, place), events); err == nil {
			watch = watchKey(uint32(descriptor))
		}
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	was, known := w.places.Get(nil, watch)
	if watch == "" || w.closed || string(was) == place {
		return watch, false
	} else if !known {
		spareWatches().Add(-1)
	}
	w.places.Put(watch, []byte(place))
	return watch, true
}

// suspects returns the names that have been written to since the last call, and those that are open.
func (w *fileWatch) suspects() (names []string) {
	if w == nil || w.raw.Control(w.readEvents) != nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	found := map[string]bool{}
	note := func(from source) (known bool) {
		place, known := w.places.Get(nil, from.watch)
		if known && (from.name == "" || !leftOut(from.name)) {
			found[slashed(filepath.Join(string(place), from.name))] = true
		}
		return known
	}
	for from := range w.open {
		known := note(from)
		if !known {
			delete(w.open, from)
		}
	}
	for from := range w.changed {
		note(from)
	}
	if w.lost {
		found["."] = true
	}
	w.changed, w.lost = map[source]bool{}, false
	return sortedKeys(found)
}

// close waits for any call that a disk holds up.
func (w *fileWatch) close() {
	if w == nil {
		return
	}
	w.inotify.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	spareWatches().Add(int64(w.places.Len()))
	w.closed, w.places = true, packed.Map{}
}
