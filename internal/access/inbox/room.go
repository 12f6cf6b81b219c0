package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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
)

// A space is where a Folder or a Spool writes, and keeps that within its limits.
type space struct {
	disk     Disk
	arriving string // the directory of partial files
	counted  string // the one whose files take up the room

	mu       sync.Mutex // is held while files get or change their names
	swept    bool
	stored   atomic.Int64 // bytes, as last measured and added to since
	underway atomic.Int64
}

// admit refuses every file if the largest would not fit. So a sender cannot find out by trial how much the others have sent.
func (s *space) admit(limits home.InboxLimits) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.sweep(); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.counted)
	if err != nil {
		return err
	}
	var stored int64
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && !strings.HasPrefix(entry.Name(), Partial) {
			stored += info.Size()
		}
	}
	s.stored.Store(stored)
	if stored+limits.Largest > limits.Room || len(entries) >= MaxFiles {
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
	m := &meter{space: s, from: content, most: most, room: limits.Room + max(0, most-limits.Largest)}
	defer m.release()
	draft, err := WriteDraft(s.disk, s.arriving, m)
	defer draft.Discard()
	if err = cmp.Or(err, s.checkReserve()); err == nil {
		s.mu.Lock()
		s.stored.Add(m.size)
		m.release()
		err = place(draft)
		s.mu.Unlock()
	}
	if disk.Full(err) {
		return errDiskFull
	}
	return err
}

// A meter charges for bytes as they come, so that a sender can hold no room by merely announcing a size.
type meter struct {
	*space
	from             io.Reader
	size, most, room int64
}

func (m *meter) release() {
	m.underway.Add(-m.size)
	m.size = 0
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.from.Read(p)
	m.size += int64(n)
	used := m.stored.Load() + m.underway.Add(int64(n))
	switch {
	case m.size > m.most:
		return 0, ErrTooLarge
	case used > m.room:
		return 0, ErrFull
	}
	return n, err
}
