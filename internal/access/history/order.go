package history

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// An Order has followers erase what a path, and all under it, had lost when the order was given. It does not name the path,
// since the first holder keeps it and repeats it at each meeting.
type Order struct {
	// Token is random. Whoever cancels the order gives the mesh its notice, so that no old disk revives it.
	Token string `json:"token"`
	// Hash is that of the path, with the Token as its key. Blind is the path as sealed versions are labelled.
	Hash  []byte `json:"hash,omitempty"`
	Blind string `json:"blind,omitempty"`
	Scope
	// Seen are the changes that had been made when it was given.
	Seen edition.Vector `json:"seen,omitempty"`
	// Marks has one for each folder that was published then, and for each file that those had under the path.
	// Without any, a follower cannot tell whether a version that it has ended later was still the site's.
	Marks Set `json:"marks,omitempty"`
	// Only is empty, except in an order that has come back from friends. Its Marks then speak only of the names with these marks.
	Only Set `json:"only,omitempty"`
	// Spares has the marks of the files in an order of release 0.7.0, unless those were over 200.
	Spares *[]uint64 `json:"spares,omitempty"`
	// At is when it was given, in Unix milliseconds. An order of release 0.7.0 has only the Day.
	At  int64  `json:"at,omitempty"`
	Day string `json:"day,omitempty"`
	// Waits is until when its first holder knows it to wait in some copy, in Unix milliseconds. A rekey before then cancels it.
	Waits int64 `json:"waits,omitempty"`
}

// A Scope says of which folders an order is.
type Scope struct {
	// Folders are those that the member means. An order of release 0.6.0 has none, and is for all of its copy.
	Folders []FolderID `json:"folders,omitempty"`
	// Port is where the folder was published. Former says that the order is also for all that the copy of that port has had before.
	Port   uint16 `json:"port,omitempty"`
	Former bool   `json:"former,omitempty"`
	// Last says that the last versions go too, unless the folder has been published again.
	Last bool `json:"last,omitempty"`
}

// Concerns reports whether a copy may have versions of the scope.
func (s Scope) Concerns(spans Spans) bool { return spans.Has(s.Folders) || s.isOnPort(spans) }

func (s Scope) isOnPort(spans Spans) bool {
	return s.Port != 0 && len(spans) > 0 && spans[len(spans)-1].Port == s.Port
}

// hasAll reports whether every version of a copy is of the scope.
func (s Scope) hasAll(spans Spans) bool {
	return len(s.Folders) == 0 || spans.HasOnly(s.Folders) || s.Former && s.isOnPort(spans)
}

// NewOrder returns one for a path of a site, as in Keeper. The path has no final slash, and is empty for all.
func NewOrder(site, path string, scope Scope, now time.Time) Order {
	o := Order{Token: rand.Text(), Blind: blind(site, path), Scope: scope, At: now.UnixMilli(), Day: now.UTC().Format(time.DateOnly)}
	o.Hash = o.hash(path)
	return o
}

func (o Order) hash(text string) []byte {
	mac := hmac.New(sha256.New, []byte(o.Token))
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// IsFor reports whether the order was given for just this path.
func (o Order) IsFor(path string) bool { return hmac.Equal(o.Hash, o.hash(path)) }

// IsUnder reports whether the order's path is known to be one of a site, or to lie under that.
func (o Order) IsUnder(site, path string) bool {
	return path == "" || o.IsFor(path) || o.Blind != "" && IsUnder(o.Blind, blind(site, path))
}

// blind replaces each step of a name by a hash, so that IsUnder still holds of it.
func blind(site, name string) string {
	steps, hash := strings.Split(name, "/"), sha256.Sum256([]byte("wick blind path 1 "+site))
	for i, step := range steps {
		if step != "" {
			hash = sha256.Sum256(append(hash[:], step...))
			steps[i] = fmt.Sprintf("%.8x", hash)
		}
	}
	return strings.Join(steps, "/")
}

// IsUnder reports whether a name is a path's, or lies in that folder.
func IsUnder(name, top string) bool {
	rest, found := strings.CutPrefix(name, top)
	return found && (top == "" || rest == "" || rest[0] == '/')
}

// mark takes an entry without a hash for all contents of its name.
func (o Order) mark(e filelist.Entry) uint64 {
	if e.Pending() {
		e.Size = 0
	}
	return binary.BigEndian.Uint64(o.hash(e.String()))
}

func (o Order) folderMark(id FolderID) uint64 {
	return binary.BigEndian.Uint64(o.hash("folder " + string(id)))
}

// Mark is told the folders that the site publishes now, and all that those have under the order's path.
func (o *Order) Mark(published []FolderID, present iter.Seq[filelist.Entry]) {
	var marks []uint64
	for _, id := range published {
		marks = append(marks, o.folderMark(id))
	}
	for e := range present {
		marks = append(marks, o.mark(e))
	}
	o.Marks = setOf(marks)
}

func (o Order) nameMark(name string) uint64 { return binary.BigEndian.Uint64(o.hash("name " + name)) }

// speaksOf reports whether the order says what the site had at a name.
func (o Order) speaksOf(name string) bool {
	return o.Spares != nil || len(o.Marks) > 0 && (len(o.Only) == 0 || o.Only.Has(o.nameMark(name)))
}

// had reports whether the site may still have had a file when the order was given.
func (o Order) had(e filelist.Entry) bool {
	if o.Spares != nil {
		return slices.Contains(*o.Spares, o.mark(e))
	}
	return !o.speaksOf(e.Name) || o.Marks.Has(o.mark(e)) || o.Marks.Has(o.mark(filelist.Entry{Name: e.Name}))
}

// Lacks reports whether an order is for the copy, which has yet to take it. It needs a result of Summaries.
func (s Summary) Lacks(o Order) bool {
	return o.Concerns(s.Spans) && !slices.Contains(s.Settled, o.Token) && !slices.ContainsFunc(s.Erasures, func(e Erasure) bool { return e.Token == o.Token })
}

// A Set has hashes in rising order. It is never changed in place.
type Set []uint64

func setOf(lists ...[]uint64) Set {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// Has reports whether a hash is in it.
func (s Set) Has(hash uint64) bool {
	_, found := slices.BinarySearch(s, hash)
	return found
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) {
	packed, err := binary.Append(nil, binary.BigEndian, []uint64(s))
	return base64.StdEncoding.AppendEncode(nil, packed), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(packed)%8 != 0 {
		return errors.New("a set of hashes is damaged")
	}
	hashes := make([]uint64, len(packed)/8)
	_, err = binary.Decode(packed, binary.BigEndian, hashes)
	*s = setOf(hashes)
	return err
}
