package inbox

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

const (
	ownPlace     = home.InboxPlace
	receiptPlace = "receipts"
	movedFile    = "moved" // has the path of the folder before, until FinishMove
	// EarlierPlace is for deliveries that the router once put in a folder which has since been lost or replaced.
	EarlierPlace = "received before"
	earlierMark  = "+" // starts the staged name of such a one
	// PerhapsEarlier starts the name of a delivery that was on its way to such a folder.
	PerhapsEarlier = "perhaps received before - "
	askedSuffix    = ".asked" // lies beside the receipts until there is one
)

// A Folder is where the member finds what has been delivered, and may move or delete it at any time.
//
// A delivery takes three steps, each durable before the next. It is staged under its ID, it gets an empty receipt,
// and it moves into the folder. The steps after the first are taken up again after any failure, and the receipt stops repeats.
//
// The router has a receipt of its own too. If only that remains, or a follower's word that it was collected, the member may or may not have the file still.
// So it is taken again, and goes to EarlierPlace, where it cannot pass for a new one.
type Folder struct {
	space
	memory string // the directory of the router's receipts
	noting receiptWriter
}

// Prepare makes a folder ready to receive. The router never does, so it writes nothing where a disk is not mounted.
func Prepare(path string) error { return disk.MakeDir(filepath.Join(path, ownPlace, receiptPlace)) }

// CopyReceipts lets a prepared folder go on where another has left off, if that is still there. FinishMove must follow once that takes no more.
func CopyReceipts(from, to string) error {
	own := filepath.Join(to, ownPlace)
	return errors.Join(Machine.Write(filepath.Join(own, movedFile), strings.NewReader(from)), disk.SyncDir(own), copyReceipts(from, to))
}

// FinishMove copies the receipts that have come since CopyReceipts.
func FinishMove(to string) error {
	note := filepath.Join(to, ownPlace, movedFile)
	from, err := os.ReadFile(note)
	if err == nil {
		err = copyReceipts(string(from), to)
	}
	if err != nil {
		return err
	}
	return os.Remove(note)
}

func copyReceipts(from, to string) error {
	old, next := NewFolder(Machine, from, ""), NewFolder(Machine, to, "")
	receipts, _ := os.ReadDir(old.receipts())
	staged, _ := os.ReadDir(old.arriving)
	for _, receipt := range receipts {
		if slices.ContainsFunc(staged, func(unfinished fs.DirEntry) bool { return strings.Contains(unfinished.Name(), receipt.Name()) }) {
			continue
		}
		if err := os.WriteFile(filepath.Join(next.receipts(), receipt.Name()), nil, 0o600); err != nil {
			return err
		}
	}
	return disk.SyncDir(next.receipts())
}

// NewFolder does not touch the disk. A path must have only one Folder at a time, but all may share a memory.
func NewFolder(on Disk, path, memory string) *Folder {
	return &Folder{space: space{disk: on, arriving: filepath.Join(path, ownPlace), counted: path, margin: rand.Float64()}, memory: memory}
}

// Check reports whether the folder is prepared and can be written.
func (f *Folder) Check() error {
	err := os.Chmod(f.receipts(), 0o700)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EROFS) { // memory sticks refuse it, and still work
		return err
	}
	return disk.CheckInPlace(f.counted)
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
	return disk.Exists(filepath.Join(f.receipts(), id.String()))
}

func (f *Folder) askedMark(id ID) string { return filepath.Join(f.receipts(), id.String()+askedSuffix) }

// noteAsking comes before the request for a delivery. One that a follower has first given to this folder is new here, however it comes in the end.
func (f *Folder) noteAsking(d listing) error {
	if d.past != unseen {
		return nil
	}
	return cmp.Or(f.disk.Write(f.askedMark(d.id), strings.NewReader("")), f.disk.SyncDir(f.receipts()))
}

func (f *Folder) take(d Delivery, terms Terms) error { return f.keep(d, terms.Largest, terms) }

func (f *Folder) keep(d Delivery, most int64, terms Terms) error {
	d, id := d.Hashed()
	err := f.receive(d.Content, most, terms.InboxLimits, func(draft Draft) error {
		if repeat, err := f.settledHas(id()); repeat || err != nil {
			return err
		}
		staged := id().String() + "-" + SafeName(d.Name)
		if earlier, _ := disk.Exists(f.memoryOf(id(), terms)); earlier || terms.past == seen {
			staged = earlierMark + staged
		} else if asked, _ := disk.Exists(f.askedMark(id())); terms.past == perhapsSeen && !asked {
			staged = id().String() + "-" + SafeName(PerhapsEarlier+SafeName(d.Name))
		}
		if err := draft.Install(staged); err != nil {
			return err
		}
		return f.settle()
	})
	if err == nil { // also for a repeat, since a crash may have come before this
		f.noting.write(f.disk, f.memoryOf(id(), terms))
	}
	return err
}

// memoryOf returns the path of a router's receipt, which means nothing without the inbox's key.
func (f *Folder) memoryOf(id ID, terms Terms) string {
	return filepath.Join(f.memory, ID(claim.Derive(terms.Secret, "wick inbox receipt 1", id[:])).String())
}

// takeSealed refuses only what a Spool would, which cannot look inside. What does not open leaves a note in its place.
func (f *Folder) takeSealed(id ID, sealed io.Reader, terms Terms) error {
	if err := f.admit(terms.InboxLimits); err != nil {
		return err
	}
	most := terms.mostSealed()
	sealed = atMost(sealed, most)
	if err := f.open(id, sealed, most, terms); !errors.Is(err, ErrDamaged) {
		return err
	}
	if _, err := io.Copy(io.Discard, sealed); err != nil {
		return err
	}
	return f.take(Delivery{home.Key(id), "damaged delivery.txt", strings.NewReader("Somebody has sent a file that does not open.\n")}, terms)
}

func (f *Folder) open(id ID, sealed io.Reader, most int64, terms Terms) error {
	d, err := unseal(id, sealed, terms.Secret)
	if err != nil {
		return err
	}
	return f.keep(d, most, terms)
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
		unmarked, earlier := strings.CutPrefix(entry.Name(), earlierMark)
		text, name, _ := strings.Cut(unmarked, "-")
		into := f.counted
		if earlier && err == nil {
			into = filepath.Join(into, EarlierPlace)
			err = disk.MakeDir(into)
		}
		if id, ok := ParseID(text); ok && err == nil {
			err = f.finish(filepath.Join(f.arriving, entry.Name()), id, into, name)
		}
	}
	return err
}

func (f *Folder) finish(staged string, id ID, into, name string) error {
	for _, step := range []func() error{
		func() error { return f.disk.SyncDir(f.arriving) }, // whoever staged it may have been killed before that
		func() error { return f.disk.Write(filepath.Join(f.receipts(), id.String()), strings.NewReader("")) },
		func() error { return f.disk.SyncDir(f.receipts()) },
		func() error { return f.moveIn(staged, into, name) },
		func() error { return f.disk.SyncDir(into) },
		func() error { return f.disk.SyncDir(f.arriving) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	_ = f.disk.Remove(f.askedMark(id)) // the receipt outranks it
	return nil
}

func (f *Folder) moveIn(staged, into, name string) error {
	for n := 1; ; n++ {
		path := filepath.Join(into, numbered(name, n))
		if taken, err := disk.Exists(path); err != nil {
			return err
		} else if !taken && !strings.EqualFold(filepath.Base(path), EarlierPlace) {
			return f.disk.Rename(staged, path)
		}
	}
}
