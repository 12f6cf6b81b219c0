package play

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/audit/record"
)

// Two holders' answers are alike, but the kernel knows whose files were opened.

// watchCopy records what a follower's copy holds, and when each of its files is opened, until ctx ends.
func (r *router) watchCopy(ctx context.Context, folder, host string) error {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("inotify_init1", err)
	}
	if _, err := unix.InotifyAddWatch(fd, folder, unix.IN_OPEN|unix.IN_MOVE|unix.IN_CREATE|unix.IN_DELETE|unix.IN_CLOSE_WRITE); err != nil {
		unix.Close(fd)
		return os.NewSyscallError("inotify_add_watch", err)
	}
	note := func(from record.Time, file string, opened bool) {
		g := record.Glimpse{From: from, Router: r.id, Host: host, File: file, Opened: opened}
		if !opened {
			g.Number = versionAt(filepath.Join(folder, file))
		}
		g.Until = r.clock.now()
		r.record.Add(record.Entry{Glimpse: &g})
	}
	from := r.clock.now()
	for _, file := range folderFiles {
		note(from, file.name, false)
	}
	go func() {
		defer unix.Close(fd)
		// An event has no time, but it came after the last read that left nothing behind.
		for buffer := make([]byte, 1<<16); sleep(ctx, pollGap); {
			now := r.clock.now()
			for n, err := unix.Read(fd, buffer); err == nil; n, err = unix.Read(fd, buffer) {
				eachEvent(buffer[:n], func(mask uint32, name string) {
					if mask&unix.IN_Q_OVERFLOW != 0 {
						r.note(record.Crash, 0, "the audit has lost sight of its copy")
					} else if slices.ContainsFunc(folderFiles, func(f folderFile) bool { return f.name == name }) {
						note(from, name, mask&unix.IN_OPEN != 0)
					}
				})
			}
			from = now
		}
	}()
	return nil
}

func eachEvent(events []byte, visit func(mask uint32, name string)) {
	for len(events) > 0 {
		var e unix.InotifyEvent
		n, _ := binary.Decode(events, binary.NativeEndian, &e) // the kernel gives whole events
		end := n + int(e.Len)
		visit(e.Mask, string(bytes.TrimRight(events[n:end], "\x00")))
		events = events[end:]
	}
}

// versionAt returns the number of the edit that a file holds, or 0.
func versionAt(path string) int {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	head, _ := io.ReadAll(io.LimitReader(file, 64)) // nothing is no version
	return record.NumberOf(head)
}
