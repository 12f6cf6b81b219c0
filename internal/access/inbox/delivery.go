// Package inbox receives files from strangers, and stores each durably and once.
//
// A Handler is the site that senders visit. Behind it is the member's Folder, or on a second router a Spool,
// which keeps deliveries sealed until a Collector fetches them. Send is the sender's side. docs/stored-formats.md has the formats.
package inbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"slices"

	"lanternwick.org/wick/internal/member/home"
)

// An ID is the hash of a Delivery. So a repeat has the same one, and nobody can give it to other content.
type ID [sha256.Size]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID reads the result of String.
func ParseID(text string) (_ ID, ok bool) {
	var raw home.Key
	err := raw.UnmarshalText([]byte(text))
	return ID(raw), err == nil
}

// A Delivery is one file on its way.
type Delivery struct {
	Nonce   home.Key // keeps anybody who can guess the file from working out the ID
	Name    string   // of at most 255 bytes
	Content io.Reader
}

func (d Delivery) head() []byte {
	return slices.Concat(d.Nonce[:], []byte{byte(len(d.Name))}, []byte(d.Name))
}

func (d Delivery) encode() io.Reader { return io.MultiReader(bytes.NewReader(d.head()), d.Content) }

func decode(r io.Reader) (Delivery, error) {
	var fixed [len(home.Key{}) + 1]byte
	if _, err := io.ReadFull(r, fixed[:]); err != nil {
		return Delivery{}, err
	}
	name := make([]byte, fixed[len(fixed)-1])
	_, err := io.ReadFull(r, name)
	return Delivery{home.Key(fixed[:]), string(name), r}, err
}

// Hashed returns the same delivery, and a function that gives its ID once that has been read.
func (d Delivery) Hashed() (Delivery, func() ID) {
	hash := sha256.New()
	hash.Write(d.head())
	d.Content = io.TeeReader(d.Content, hash)
	return d, func() ID { return ID(hash.Sum(nil)) }
}

// checked returns a delivery whose content ends in ErrDamaged unless it has an ID.
func (d Delivery) checked(want ID) Delivery {
	hashed, id := d.Hashed()
	d.Content = mapErrors{hashed.Content, func(err error) error {
		if err == io.EOF && id() != want { //nolint:errorlint // a reader's end is never wrapped
			return ErrDamaged
		}
		return err
	}}
	return d
}

// mapErrors passes each error of a reader, and its end, through a function.
type mapErrors struct {
	from io.Reader
	to   func(error) error
}

func (m mapErrors) Read(p []byte) (int, error) {
	n, err := m.from.Read(p)
	if err != nil {
		err = m.to(err)
	}
	return n, err
}
