// Package editionstore keeps what a router knows about one block's files, an [edition.Holder], in one file.
// Each save appends what has changed. docs/stored-formats.md has the layout.
package editionstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

const (
	magic   = "wick edition\n"
	version = 2

	frameHeader = 8
	// slack is how much may be appended to even the smallest file before it is written anew.
	slack = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Store is one block's file. It holds nothing open between saves.
type Store struct {
	path      string
	asWritten bool
	damaged   bool

	mu        sync.Mutex
	saved     edition.Holder
	file      fs.FileInfo // nil until it exists
	end       int64       // of the last whole frame
	sum       uint32      // of all frames up to there
	compactAt int64
	outdated  bool // the file is of an earlier version
	torn      bool // bytes of a write that failed may follow end
}

// Open reads a file, which need not exist. It refuses one of a later release. Of a damaged one it returns what
// comes before the damage, which is an older disk, and marks that as put back.
func Open(path string) (*Store, edition.Holder, error) {
	s := &Store{path: path}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, s.saved, nil
	} else if err != nil {
		return nil, s.saved, err
	}
	frames, ours := bytes.CutPrefix(data, []byte(magic))
	if ours && len(frames) > 0 && frames[0] > version {
		return nil, s.saved, fmt.Errorf("%s has version %d, and this release reads %d: upgrade wick", path, frames[0], version)
	}
	if ours && len(frames) > 0 && frames[0] > 0 {
		s.replay(frames[1:])
		s.outdated = frames[0] < version
	}
	end, asWritten := s.readStamp()
	s.torn = s.end < int64(len(data))
	s.damaged, s.asWritten = s.end == 0 || s.end < end && end <= int64(len(data)), asWritten
	holder := s.saved
	if s.damaged {
		holder.PutBack()
	} else if s.file, err = os.Stat(path); err != nil {
		return nil, holder, err
	}
	return s, holder, nil
}

func frameSize(data []byte) int64 { return frameHeader + int64(binary.BigEndian.Uint32(data)) }

func (s *Store) replay(data []byte) {
	for end := int64(len(magic) + 1); len(data) >= frameHeader && frameSize(data) <= int64(len(data)); {
		size := frameSize(data)
		update := data[frameHeader:size]
		sum := crc32.Update(s.sum, castagnoli, update)
		if sum != binary.BigEndian.Uint32(data[4:]) || s.saved.Update(update) != nil {
			return
		}
		end += size
		if s.end == 0 {
			s.compactAt = 2*end + slack
		}
		data, s.end, s.sum = data[size:], end, sum
	}
}

// Exists reports whether there is a file.
func (s *Store) Exists() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file != nil || s.damaged
}

// Damaged reports whether Open has had to leave out a part that was once saved.
func (s *Store) Damaged() bool { return s.damaged }

// AsWritten reports whether Open has surely found the last file that was written here, whatever has happened to its owner or mode.
// A backup that is copied over the directory brings another content, or the stamp of an earlier one.
func (s *Store) AsWritten() bool { return s.asWritten }

// Save returns once a snapshot is durable. It writes nothing if nothing has changed. After an error, as on a full disk,
// the file opens as this snapshot or as the last that was saved, and the next Save makes up for it.
func (s *Store) Save(h edition.Holder) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isOurs() || !h.Edition().Covers(s.saved.Edition().Vector()...) {
		return s.rewrite(h)
	}
	frame, sum := appendFrame(nil, &h, &s.saved, s.sum)
	if len(frame) == frameHeader && !s.torn {
		return nil
	}
	if s.outdated {
		return s.rewrite(h)
	} else if s.end+int64(len(frame)) > s.compactAt {
		if s.rewrite(h) == nil {
			return nil
		}
		if !s.isOurs() {
			return s.rewrite(h)
		}
		// An append needs less room.
		s.compactAt += s.compactAt / 4
	}
	if len(frame) == frameHeader {
		frame, sum = nil, s.sum
	}
	if err := s.append(frame); err != nil {
		return err
	}
	s.note(h, s.end+int64(len(frame)), sum)
	return nil
}

// isOurs reports whether the file is the one that was last read or written.
func (s *Store) isOurs() bool {
	now, err := os.Stat(s.path)
	return s.file != nil && err == nil && os.SameFile(now, s.file) && (now.Size() == s.end || s.torn && now.Size() > s.end)
}

func appendFrame(b []byte, h, since *edition.Holder, sum uint32) ([]byte, uint32) {
	start := len(b)
	b = h.AppendUpdate(append(b, make([]byte, frameHeader)...), since)
	update := b[start+frameHeader:]
	sum = crc32.Update(sum, castagnoli, update)
	binary.BigEndian.PutUint32(b[start:], uint32(len(update)))
	binary.BigEndian.PutUint32(b[start+4:], sum)
	return b, sum
}

func (s *Store) append(frame []byte) error {
	file, err := os.OpenFile(s.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if s.torn {
		err = file.Truncate(s.end)
	}
	s.torn = true
	if err == nil {
		_, err = file.WriteAt(frame, s.end)
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (s *Store) rewrite(h edition.Holder) error {
	data, sum := appendFrame(append([]byte(magic), version), &h, &edition.Holder{}, 0)
	if err := disk.MakeDir(filepath.Dir(s.path)); err != nil {
		return err
	}
	if err := store.WriteFile(s.path, data); err != nil {
		return err
	}
	file, err := os.Stat(s.path)
	if err != nil {
		return err
	}
	s.file, s.compactAt, s.outdated = file, 2*int64(len(data))+slack, false
	s.note(h, int64(len(data)), sum)
	return nil
}

func (s *Store) note(h edition.Holder, end int64, sum uint32) {
	s.saved, s.end, s.sum, s.torn = h, end, sum, false
	s.writeStamp()
}
