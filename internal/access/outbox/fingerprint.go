package outbox

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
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

const fingerprintSuffix = ".sent"

// A fingerprint stands for a delivery that has left the list before the member was told of it. It names no file, inbox or ID,
// and matches only the same name and content for the same inbox.
type fingerprint struct {
	Version int      `json:"version"`
	Nonce   home.Key `json:"nonce"`
	// Hint spares reading a file for each fingerprint. It is too short to confirm a guess of a name and a size.
	Hint byte     `json:"hint"`
	Sum  home.Key `json:"sum"`
}

func (l Label) hint() byte {
	return claim.Derive(l.Nonce, "wick sent hint 1", fmt.Appendf(nil, "%d %s", l.Size, l.Name))[0]
}

func (e Entry) fingerprint() fingerprint {
	return fingerprint{version, e.Nonce, e.hint(), claim.Derive(e.ID, "wick sent 1", []byte(inboxOf(e.Host)))}
}

func fingerprintName(id inbox.ID) string {
	sum := sha256.Sum256(id[:])
	return hex.EncodeToString(sum[:]) + fingerprintSuffix
}

// expire takes a delivered entry off the list. Unless the member has been told of it, its fingerprint is durable before it goes.
func (o Outbox) expire(e Entry) error {
	if e.Told {
		return o.Remove(e.ID)
	} else if err := o.replace(fingerprintName(e.ID), e.fingerprint()); err != nil {
		return err
	}
	return o.removeEntry(e.ID)
}

// expiredAs returns the expired delivery that a new entry repeats, if any. idUnder hashes the new entry's file with a nonce.
func (s *Sending) expiredAs(e Entry, idUnder func(home.Key) (inbox.ID, error)) (_ Entry, found bool, err error) {
	files, _ := os.ReadDir(s.path) // most routers have no outbox
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), fingerprintSuffix) {
			continue
		}
		var kept fingerprint
		text, _ := disk.ReadFile(filepath.Join(s.path, file.Name())) // one that cannot be read matches nothing
		_ = json.Unmarshal(text, &kept)
		if e.Nonce = kept.Nonce; kept.Version != version || kept.Hint != e.hint() {
			continue
		}
		if e.ID, err = idUnder(e.Nonce); err != nil {
			return e, false, err
		} else if e.fingerprint() == kept && !slices.Contains(s.past, e.ID) {
			e.Delivered = time.Now()
			return e, true, nil
		}
	}
	return e, false, nil
}
