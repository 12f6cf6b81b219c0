package inbox

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

const (
	ownPlace     = home.InboxPlace
	receiptPlace = "receipts"
)

// A Folder is where the member finds what has been delivered, and may move or delete it at any time.
//
// A delivery takes three steps, each durable before the next. It is staged under its ID, it gets an empty receipt,
// and it moves into the folder. The steps after the first are taken up again after any failure, and the receipt stops repeats.
type Folder struct{ space }

// Prepare makes a folder ready to receive. The router never does, so it writes nothing where a disk is not mounted.
func Prepare(path string) error { return disk.MakeDir(filepath.Join(path, ownPlace, receiptPlace)) }

// NewFolder does not touch the disk. A path must have only one Folder at a time.
func NewFolder(on Disk, path string) *Folder {
	return &Folder{space{disk: on, arriving: filepath.Join(path, ownPlace), counted: path}}
}

// Check reports whether the folder is prepared and can be written.
func (f *Folder) Check() error {
	err := os.Chmod(f.receipts(), 0o700)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EROFS) { // memory sticks refuse it, and still work
		return err
	}
	return nil
}

func (f *Folder) receipts() string { return filepath.Join(f.arriving, receiptPlace) }

func (f *Folder) has(id ID) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.settledHas(id)
}

func (f *Folder) settledHas(id ID) (bool, error) {
	if err := f.settle(); err != nil {
		return false, err
	}
	return exists(filepath.Join(f.receipts(), id.String()))
}

func exists(path string) (bool, error) {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (f *Folder) take(d Delivery, terms Terms) error {
	d, id := d.Hashed()
	return f.receive(d.Content, terms.Largest, terms.InboxLimits, func(draft Draft) error {
		if repeat, err := f.settledHas(id()); repeat || err != nil {
			return err
		}
		if err := draft.Install(id().String() + "-" + SafeName(d.Name)); err != nil {
			return err
		}
		return f.settle()
	})
}

func (f *Folder) takeSealed(id ID, sealed io.Reader, terms Terms) error {
	d, err := unseal(id, sealed, terms.Secret)
	if err != nil {
		return err
	}
	return f.take(d, terms)
}

// Settle finishes the deliveries that a crash or a full disk has interrupted.
func (f *Folder) Settle() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.sweep(), f.settle())
}

func (f *Folder) settle() error {
	staged, err := os.ReadDir(f.arriving)
	for _, entry := range staged {
		text, name, _ := strings.Cut(entry.Name(), "-")
		if id, ok := ParseID(text); ok && err == nil {
			err = f.finish(filepath.Join(f.arriving, entry.Name()), id, name)
		}
	}
	return err
}

func (f *Folder) finish(staged string, id ID, name string) error {
	for _, step := range []func() error{
		func() error { return f.disk.SyncDir(f.arriving) }, // whoever staged it may have been killed before that
		func() error { return f.disk.Write(filepath.Join(f.receipts(), id.String()), strings.NewReader("")) },
		func() error { return f.disk.SyncDir(f.receipts()) },
		func() error { return f.moveIn(staged, name) },
		func() error { return f.disk.SyncDir(f.counted) },
		func() error { return f.disk.SyncDir(f.arriving) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) moveIn(staged, name string) error {
	for n := 1; ; n++ {
		path := filepath.Join(f.counted, numbered(name, n))
		if taken, err := exists(path); err != nil {
			return err
		} else if !taken {
			return f.disk.Rename(staged, path)
		}
	}
}
