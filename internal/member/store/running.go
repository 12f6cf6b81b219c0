package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

// A RouterLock admits one running router to a directory. The system lifts it if the process dies.
type RouterLock struct {
	path string
	held *flock.Flock
}

// BeRouter makes this process the directory's running router, or fails with ErrRunning.
func (d *Dir) BeRouter() (*RouterLock, error) {
	l, err := d.lockRouter()
	d.router = err == nil
	return l, err
}

// LockRouter keeps any router from running in the directory, or fails with ErrRunning.
func (d *Dir) LockRouter() (unlock func(), err error) {
	l, err := d.lockRouter()
	return l.Unlock, err
}

func (d *Dir) lockRouter() (*RouterLock, error) {
	if err := checkOwner(d.path); err != nil {
		return nil, err
	}
	l := &RouterLock{path: d.Path(routerLock)}
	if err := l.take(); err != nil {
		return nil, err
	}
	d.expect(StateFile, KeysFile)
	return l, nil
}

func (l *RouterLock) take() error {
	const lookTakes = 10 * time.Millisecond
	for lock := flock.New(l.path); ; time.Sleep(lookTakes) {
		if locked, err := lock.TryLock(); err != nil {
			return err
		} else if locked {
			l.Unlock()
			l.held = lock
			return nil
		}
		// It may only be held by somebody who is looking.
		if running, err := Running(filepath.Dir(l.path)); err != nil {
			return err
		} else if running {
			return fmt.Errorf("%s: %w: see \"wick status\"", filepath.Dir(l.path), ErrRunning)
		}
	}
}

// Lost reports whether the lock's file has been deleted or replaced.
func (l *RouterLock) Lost() bool {
	held, err := l.held.Stat()
	named, _ := os.Stat(l.path)
	return err == nil && !os.SameFile(held, named)
}

// Renew takes the lock again if it is lost.
func (l *RouterLock) Renew() error {
	if !l.Lost() {
		return nil
	}
	return l.take()
}

// Unlock lets another router start.
func (l *RouterLock) Unlock() {
	if l.held != nil {
		_ = l.held.Unlock() // closing the file cannot leave it locked
	}
}

// Running reports whether a router holds the lock of the directory at path. It writes nothing.
func Running(path string) (bool, error) {
	look := flock.New(filepath.Join(path, routerLock), flock.SetFlag(os.O_RDONLY))
	free, err := look.TryRLock()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return !free, look.Unlock()
}
