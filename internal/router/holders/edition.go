package holders

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// An edition is how far a holder has come. The first holder counts its changes, since a clock would identify its machine.
type edition struct {
	Heard  uint64   `json:"heard,omitempty"`  // the number of its links
	Digest home.Key `json:"digest,omitzero"`  // of its home.Shared
	Copied uint64   `json:"copied,omitempty"` // none of its files is older than this number
	Tag    string   `json:"tag,omitempty"`    // of their list; empty while a copy is being written, or is damaged
	// Seal is the key under which mirrors are told the numbers. It is the first holder's, and no other router's.
	Seal home.Key `json:"seal,omitzero"`
}

// reached returns a number that the first holder has surely taken. A copy that was deleted has only that of its links.
func (e *edition) reached() uint64 { return cmp.Or(e.Copied, e.Heard) }

// Stored is what a Site starts from.
type Stored struct {
	edition
	Ending home.Link `json:"ending,omitzero"` // of the folder whose files were numbered
	Disk   home.Path `json:"disk,omitempty"`  // where the disk was mounted that a follower's copy lies on
	Floor  uint64    `json:"floor,omitempty"` // the highest that it knows of
	AsIs   uint64    `json:"as_is,omitempty"` // up to which a follower's member has chosen to serve what is out of date
	// PutBack says that the directory is a copy. No holder has vouched for a follower's files since, and a first holder makes it a doubt.
	PutBack bool `json:"put_back,omitempty"`
	// Former is what Copied was when a follower's folder was unpublished.
	Former uint64 `json:"former,omitempty"`
	// Foreign says that a follower's numbers are from under an earlier Seal. If it has also joined anew since it
	// took that as the follower Self, it is Wary, and loses no file to the new first holder.
	Foreign bool   `json:"foreign,omitempty"`
	Wary    bool   `json:"wary,omitempty"`
	Self    uint64 `json:"self,omitempty"`
	Void    uint64 `json:"void,omitempty"` // as in answer
	Lent    uint64 `json:"lent,omitempty"` // the highest number that a follower may have passed to another
	// Origin is the past from which a follower's files have come.
	Origin past `json:"origin,omitzero"`
	count
}

var errNotNow = errors.New("the files have no number just now")

// keep changes what is stored, and returns it.
func (s *Site) keep(change func(*Stored)) Stored {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	before := s.kept
	if change(&s.kept); s.kept != before {
		if s.unsaved = s.Keep(s.kept) != nil; s.Following == nil {
			s.chooseMark(&before)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shown = s.kept
	return s.kept
}

func (s *Site) stored() Stored { return s.keep(func(*Stored) {}) }

// Edition implements folder.Editions.
func (s *Site) Edition(after, tag string) (string, error) {
	if s.Following != nil {
		return s.editionOfCopy(after, tag)
	}
	had, known := unseal(s.Seal, after)
	e := s.keep(func(e *Stored) { s.hear(e, had.latest, had.tag) })
	switch {
	case !e.owns(had.latest):
		return "", folder.ErrOlder
	case tag != "" && tag != e.Tag:
		return "", errNotNow
	}
	number := e.Copied
	if e.Later != 0 { // hear may have lowered that
		number = max(number, had.latest)
	}
	edition := span{number, number, e.Tag}.seal(s.Seal)
	if after != "" && !known {
		return edition, folder.ErrUnordered
	}
	return edition, nil
}

func (s *Site) editionOfCopy(after, tag string) (string, error) {
	e := s.stored()
	had, known := unseal(e.Seal, after)
	switch {
	case e.Seal == home.Key{}:
		return "", nil // the first holder is of release 0.3.0
	case after != "" && !known, tag != "" && tag != e.Tag:
		return "", errNotNow
	case had.tag == e.Tag:
	case had.latest > e.Copied, !e.Origin.mayLead(had.latest, s.latest(e)): // after a leap, a higher number need not be later
		return "", folder.ErrOlder
	}
	return span{e.Copied, max(s.latest(e), had.latest), e.Tag}.seal(e.Seal), nil
}

// latest returns the highest number from which a follower has any file.
func (s *Site) latest(e Stored) uint64 {
	taken, _ := unseal(e.Seal, s.copy.Edition())
	return max(e.Copied, taken.latest)
}

// listed returns the number up to which a follower knows what the site has. A list from another follower says less than its latest file.
func (s *Site) listed(e Stored) uint64 {
	taken, _ := unseal(e.Seal, s.copy.Edition())
	return max(e.Copied, taken.oldest)
}

// A span is the numbers between which a list's files lie. They differ for a copy that lacks some of the latest.
type span struct {
	oldest, latest uint64
	tag            string
}

const nonceSize = 12

func sealer(key home.Key) cipher.AEAD {
	derived := claim.Derive(key, "wick edition key 1")
	block, _ := aes.NewCipher(derived[:]) // neither fails with these sizes
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

// seal hides how often a site has changed, and keeps readers from making numbers up. One span always gives one text.
func (s span) seal(key home.Key) string {
	plain := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.oldest), s.latest), s.tag...)
	nonce := claim.Derive(key, "wick edition nonce 1", plain)
	return hex.EncodeToString(nonce[:nonceSize]) + hex.EncodeToString(sealer(key).Seal(nil, nonce[:nonceSize], plain, nil))
}

func unseal(key home.Key, text string) (_ span, ok bool) {
	sealed, err := hex.DecodeString(text)
	if err != nil || len(sealed) < nonceSize {
		return span{}, false
	}
	plain, err := sealer(key).Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil)
	if err != nil || len(plain) < 16 {
		return span{}, false
	}
	return span{binary.BigEndian.Uint64(plain), binary.BigEndian.Uint64(plain[8:]), string(plain[16:])}, true
}
