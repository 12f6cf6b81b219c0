package outbox

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// A Sending is one command's use of the outbox.
//
// One file for one inbox is one delivery, by whichever links and however many commands it is sent, until the member
// has been told that it is delivered. Only a command that begins after that sends it anew.
type Sending struct {
	Outbox
	running *flock.Flock // is shared by all commands
	past    []inbox.ID
}

// Begin starts a Sending, which must be ended.
func (o Outbox) Begin() (*Sending, error) {
	s := &Sending{Outbox: o, running: flock.New(o.path + "-use.lock")}
	err := s.running.RLock()
	s.past = o.told()
	return s, err
}

func (o Outbox) told() (ids []inbox.ID) {
	entries, _ := o.List() // one that cannot be read is not delivered either
	for _, e := range entries {
		if e.Told {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Told notes that the member knows that an entry is delivered.
func (s *Sending) Told(e Entry) {
	e.Note = Note{Delivered: cmp.Or(e.Delivered, time.Now()), Told: true}
	if s.note(e) != nil {
		_ = s.Remove(e.ID) // which a full disk allows
	}
}

// End has the last command erase what the member has been told of.
func (s *Sending) End() {
	_ = s.running.Unlock() // or the next command erases it
	defer s.running.Close()
	if last, _ := s.running.TryLock(); last {
		for _, id := range s.told() {
			_ = s.Remove(id) // likewise
		}
	}
}

// Add stores a copy of a file durably, or returns the entry that it repeats.
// vet can refuse the copy, which unlike the file cannot change afterwards.
func (s *Sending) Add(host, name string, content *io.SectionReader, vet func(*io.SectionReader) error) (Entry, error) {
	turn := flock.New(s.path + "-add.lock")
	if err := turn.Lock(); err != nil {
		return Entry{}, err
	}
	defer turn.Close()
	e := Entry{Label: Label{version, host, inbox.SafeName(name), content.Size(), home.RandomKey(), time.Now()}, Hosts: []string{host}}
	hashed := func(nonce home.Key) (inbox.Delivery, func() inbox.ID) {
		return inbox.Delivery{Nonce: nonce, Name: e.Name, Content: io.NewSectionReader(content, 0, e.Size)}.Hashed()
	}
	idUnder := func(nonce home.Key) (inbox.ID, error) {
		d, id := hashed(nonce)
		_, err := io.Copy(io.Discard, d.Content)
		return id(), err
	}
	earlier, _ := s.List() // one that cannot be read is not delivered either
	for _, other := range earlier {
		if inboxOf(other.Host) == inboxOf(host) && other.Name == e.Name && other.Size == e.Size && !slices.Contains(s.past, other.ID) {
			if id, err := idUnder(other.Nonce); err != nil {
				return e, err
			} else if id == other.ID {
				return other, s.prefer(other, host)
			}
		}
	}
	if expired, found, err := s.expiredAs(e, idUnder); found || err != nil { // after the list, which an entry leaves only once it has a fingerprint
		return expired, err
	}
	label, err := json.Marshal(e.Label)
	if err = cmp.Or(err, disk.MakeDir(s.path)); err != nil {
		return e, err
	}
	d, id := hashed(e.Nonce)
	left := &io.LimitedReader{R: d.Content, N: e.Size}
	copied, err := inbox.WriteDraft(s.disk, s.path, io.MultiReader(bytes.NewReader(append(label, '\n')), left))
	defer copied.Discard()
	if err == nil && left.N > 0 {
		err = errors.New("the file has changed while it was being read")
	}
	if err != nil {
		return e, err
	}
	e.ID, e.start = id(), int64(len(label)+1)
	if err := e.withContent(copied.Path, vet); err != nil {
		return e, err
	}
	if err := copied.Install(e.ID.String()); err != nil {
		return e, errors.Join(err, s.Remove(e.ID))
	}
	return e, nil
}

// inboxOf returns a text that is the same for all links to one inbox. Fingerprints depend on it, so it must never change.
func inboxOf(host string) string {
	link, err := claim.ParseLink(host)
	if err != nil {
		return host
	}
	return fmt.Sprintf("%x %d", link.Block[:], claim.HostOf(host))
}

// prefer puts a link before an entry's others. Those stay, since any of them may be the one that is not revoked.
func (o Outbox) prefer(e Entry, host string) error {
	if e.Hosts[0] == host {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(e.Hosts), func(other string) bool { return other == host })
	return o.replace(e.ID.String()+hostsSuffix, append([]string{host}, others...))
}
