// Package outbox keeps what a member has sent until its inbox has it. Commands add to an Outbox, and the router's Courier delivers from it.
package outbox

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

const (
	version     = 1
	noteSuffix  = ".note"
	hostsSuffix = ".hosts"
	// remembered is how long the member can look up a delivery that no command has seen succeed.
	remembered = 7 * 24 * time.Hour
)

// An Outbox has a file for each delivery, named by its ID: a line of JSON, and the content.
// A note beside it says how that has fared, and another file lists its links if it has several.
type Outbox struct {
	disk inbox.Disk
	path string
}

// In returns the outbox of a router's directory.
func In(on inbox.Disk, dir string) Outbox { return Outbox{on, filepath.Join(dir, "outbox")} }

// An Entry is one delivery.
type Entry struct {
	Label
	Note
	ID    inbox.ID
	Hosts []string // all by which it was sent, the latest first
	start int64    // of the content
}

// A Label never changes.
type Label struct {
	Version int       `json:"version"`
	Host    string    `json:"host"`
	Name    string    `json:"name"`
	Size    int64     `json:"size"`
	Nonce   home.Key  `json:"nonce"`
	Queued  time.Time `json:"queued"`
}

// A Note may be lost, which costs one more attempt.
type Note struct {
	Reached   int       `json:"reached,omitempty"` // how many attempts the inbox has seen
	Trouble   string    `json:"trouble,omitempty"` // with the last attempt
	Delivered time.Time `json:"delivered,omitzero"`
	Told      bool      `json:"told,omitempty"` // see Sending
}

func (o Outbox) pathOf(id inbox.ID) string { return filepath.Join(o.path, id.String()) }

func (e Entry) withContent(path string, use func(*io.SectionReader) error) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(io.NewSectionReader(file, e.start, e.Size))
}

// List returns the entries that can be read, oldest first, and says why any other cannot.
func (o Outbox) List() (entries []Entry, failure error) {
	files, err := os.ReadDir(o.path)
	if !errors.Is(err, fs.ErrNotExist) {
		failure = err
	}
	for _, file := range files {
		id, ok := inbox.ParseID(file.Name())
		if !ok {
			continue
		}
		if e, err := o.read(id); err == nil {
			entries = append(entries, e)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return a.Queued.Compare(b.Queued) })
	return entries, failure
}

func (o Outbox) read(id inbox.ID) (Entry, error) {
	file, err := disk.Open(o.pathOf(id))
	if err != nil {
		return Entry{}, err
	}
	defer file.Close()
	line, err := bufio.NewReader(file).ReadSlice('\n')
	e := Entry{ID: id, start: int64(len(line))}
	if err != nil || json.Unmarshal(line, &e.Label) != nil || e.Version != version {
		return e, fmt.Errorf("%s is damaged or from a newer wick, so it is not sent", file.Name())
	}
	note, _ := disk.ReadFile(o.pathOf(id) + noteSuffix) // see Note
	_ = json.Unmarshal(note, &e.Note)
	if hosts, _ := disk.ReadFile(o.pathOf(id) + hostsSuffix); json.Unmarshal(hosts, &e.Hosts) != nil || len(e.Hosts) == 0 {
		e.Hosts = []string{e.Host}
	}
	return e, nil
}

func (o Outbox) send(ctx context.Context, e Entry, to inbox.Target) error {
	return e.withContent(o.pathOf(e.ID), func(content *io.SectionReader) error {
		return inbox.Send(ctx, to, e.ID, inbox.Delivery{Nonce: e.Nonce, Name: e.Name, Content: whileKept{content, o.pathOf(e.ID)}}, e.Size)
	})
}

// whileKept reads an entry's content until the member takes that out. An open file alone would outlast its name.
type whileKept struct {
	content io.Reader
	path    string
}

func (w whileKept) Read(p []byte) (int, error) {
	if _, err := os.Lstat(w.path); err != nil {
		return 0, err
	}
	return w.content.Read(p)
}

// note stores an entry's Note. Once that says it is delivered, the content goes.
func (o Outbox) note(e Entry) error {
	err := o.replace(e.ID.String()+noteSuffix, e.Note)
	if err == nil && !e.Delivered.IsZero() {
		_ = o.replace(e.ID.String(), e.Label) // or it goes with the entry
	}
	return err
}

func (o Outbox) replace(name string, value any) error {
	line, _ := json.Marshal(value) // it has no part that could fail
	draft, err := inbox.WriteDraft(o.disk, o.path, bytes.NewReader(append(line, '\n')))
	defer draft.Discard()
	if err != nil {
		return err
	}
	return draft.Install(name)
}

// Remove takes an entry out, whether or not it was delivered, and leaves no fingerprint of it.
func (o Outbox) Remove(id inbox.ID) error {
	if err := o.disk.Remove(filepath.Join(o.path, fingerprintName(id))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return o.removeEntry(id)
}

func (o Outbox) removeEntry(id inbox.ID) error {
	for _, path := range []string{o.pathOf(id), o.pathOf(id) + noteSuffix, o.pathOf(id) + hostsSuffix} {
		if err := o.disk.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return o.disk.SyncDir(o.path)
}

// Cancellation returns the notice with which a router takes a delivery back, so that an older disk of its own does not send it.
// It derives from the router's secret, so the inbox cannot tell it from any other.
func Cancellation(secret [32]byte, id inbox.ID) home.Notice {
	return claim.Derive(secret, "wick cancelled delivery 1", id[:])
}

// sweep removes notes that have lost their entries, and what killed commands have left.
func (o Outbox) sweep() {
	SweepStaged(filepath.Dir(o.path))
	files, _ := os.ReadDir(o.path) // most routers have no outbox
	for _, file := range files {
		path := filepath.Join(o.path, file.Name())
		info, err := os.Stat(strings.TrimSuffix(strings.TrimSuffix(path, noteSuffix), hostsSuffix))
		if errors.Is(err, fs.ErrNotExist) || err == nil && strings.HasPrefix(file.Name(), inbox.Partial) && time.Since(info.ModTime()) > time.Hour {
			_ = o.disk.Remove(path) // the next sweep tries again
		}
	}
}
