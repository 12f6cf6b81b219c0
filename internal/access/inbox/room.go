package inbox

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// The reasons for which an inbox refuses a delivery.
var (
	ErrTooLarge = errors.New("the file is too large for this inbox")
	ErrFull     = errors.New("the inbox is full")
	ErrDamaged  = errors.New("the delivery is damaged")
)

const (
	// MaxFiles bounds the work of measuring an inbox, which each delivery takes.
	MaxFiles = 10_000
	// diskReserve is left free for the member's other files, but at most a twentieth of a disk.
	diskReserve = 256 << 20
	// widestMargin is the share of the room that may stay unused.
	widestMargin = 1.0 / 8
)

// A space is where a Folder or a Spool writes, and keeps that within its limits.
type space struct {
	disk     Disk
	arriving string // the directory of partial files
	counted  string // the one whose files take up the room

	mu       sync.Mutex // is held while files get or change their names
	swept    bool
	stored   int64   // bytes, as last measured
	margin   float64 // from 0 to 1; see admit
	underway atomic.Int64
	refused  atomic.Bool // the disk has had no room for a file
}

// admit refuses every file unless the largest would fit, beside a secret margin that is drawn anew whenever room is made.
// So the only way to learn how much others have sent is to fill the inbox, which gives one blurred figure.
func (s *space) admit(limits home.InboxLimits) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkRoom(limits)
}

func (s *space) checkRoom(limits home.InboxLimits) error {
	if err := s.sweep(); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.counted)
	if err != nil {
		return err
	}
	var stored int64
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && disk.IsFile(info) && !strings.HasPrefix(entry.Name(), Partial) {
			stored += info.Size()
		}
	}
	if stored < s.stored {
		s.margin = rand.Float64()
	}
	s.stored = stored
	if float64(stored) > float64(limits.Room-limits.Largest)*(1-s.margin*widestMargin) || len(entries) >= MaxFiles {
		return ErrFull
	}
	return s.checkReserve()
}

var errDiskFull = fmt.Errorf("%w, since its disk is", ErrFull)

func (s *space) checkReserve() error {
	if free, total, err := disk.Room(s.arriving); err == nil && free < min(diskReserve, total/20) {
		return errDiskFull
	}
	return nil
}

func (s *space) checkRefused(largest int64) error {
	if !s.refused.Load() {
		return nil
	} else if free, _, err := disk.Room(s.arriving); err == nil && free < largest {
		return errDiskFull
	}
	s.refused.Store(false)
	return nil
}

// sweep removes what a killed router has left, before this one writes anything.
func (s *space) sweep() error {
	if s.swept {
		return nil
	}
	entries, err := os.ReadDir(s.arriving)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), Partial) {
			_ = s.disk.Remove(filepath.Join(s.arriving, entry.Name())) // it only takes room
		}
	}
	s.swept = err == nil
	return err
}

// receive writes a draft of at most so many bytes. Then it calls place under the lock, which may install that.
func (s *space) receive(content io.Reader, most int64, limits home.InboxLimits, place func(Draft) error) error {
	if err := s.admit(limits); err != nil {
		return err
	}
	m := &meter{underway: &s.underway, from: content, most: most, room: max(limits.Room, most)}
	defer m.release()
	draft, err := WriteDraft(s.disk, s.arriving, m)
	defer draft.Discard()
	if err == nil {
		s.mu.Lock()
		if err = s.checkRoom(limits); err == nil {
			err = place(draft)
		}
		s.mu.Unlock()
	}
	if disk.Full(err) {
		s.refused.Store(true)
		return errDiskFull
	}
	return err
}

// A meter charges for bytes as they come, so that a sender can hold no room by merely announcing a size.
// Uploads under way have a room of their own, or ones that never end would measure what is stored.
type meter struct {
	underway         *atomic.Int64
	from             io.Reader
	size, most, room int64
}

// atMost fails with ErrTooLarge after so many bytes.
func atMost(from io.Reader, most int64) io.Reader {
	return &meter{underway: new(atomic.Int64), from: from, most: most, room: most}
}

func (m *meter) release() { m.underway.Add(-m.size) }

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.from.Read(p)
	m.size += int64(n)
	used := m.underway.Add(int64(n))
	switch {
	case m.size > m.most:
		return 0, ErrTooLarge
	case used > m.room:
		return 0, ErrFull
	}
	return n, err
}
