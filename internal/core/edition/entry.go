package edition

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// A Folder tells the published folders of one block apart.
type Folder uint32

// FolderAt returns the Folder that is published on a port of one of the block's addresses.
func FolderAt(port uint16, host byte) Folder { return Folder(host)<<16 | Folder(port) }

// A Path names a file or a directory in one of a block's folders.
type Path struct {
	Folder Folder
	Name   string // from the folder's top, with slashes; a directory's ends in one, and the top's is empty
}

func comparePaths(a, b Path) int {
	return cmp.Or(cmp.Compare(a.Folder, b.Folder), strings.Compare(a.Name, b.Name))
}

func (p Path) under(top Path) bool {
	return p.Folder == top.Folder && strings.HasPrefix(p.Name, top.Name)
}

// A Sum is a SHA-256 hash.
type Sum = [sha256.Size]byte

// A Kind says what is at a path.
type Kind uint8

// The kinds of content.
const (
	Absent    Kind = iota // deleted, held back or never there
	File                  // Size and Sum say which
	Directory             // its name ends in a slash
	Unhashed              // a file of which only Size is known yet; the first holder gives it by name
	Unknown               // only in an entry that is in doubt: each rival's content was left behind by another
)

// A Content is the state of a path. The zero Content is Absent. A large file's bytes and the hashes
// of its pieces are both asked for by its Sum.
type Content struct {
	Sum  Sum
	Size int64
	Kind Kind
}

// IsFile reports whether the content is a file, with or without a hash.
func (c Content) IsFile() bool { return c.Kind == File || c.Kind == Unhashed }

// A ShortHash stands for a content that a path once had.
type ShortHash uint64

// Short returns the content's short hash. Only files with a hash and directories have one.
func (c Content) Short() (ShortHash, bool) {
	return ShortHash(binary.BigEndian.Uint64(c.Sum[:])), c.Kind == File || c.Kind == Directory
}

// MaxEarlier is how many earlier contents an entry remembers.
const MaxEarlier = 64

// An Entry is one stamped state of a path.
type Entry struct {
	Stamp   Stamp
	At      int64 // Unix milliseconds on the first holder's clock, or 0; only for history, never for order
	Content Content
	Earlier []ShortHash // the contents that the path had before, the most recent first
	Doubt   bool        // the folder went back unwatched, and Content is what the site had until then
}

// isNew reports whether the entry has a file that the path has never had before.
func (e Entry) isNew() bool {
	short, _ := e.Content.Short()
	return e.Content.Kind == File && !slices.Contains(e.Earlier, short)
}

// Entries are all that an edition has for one path, in the order of their stamps. There are several, called
// rivals, only after a fork, and none if the site never had the path. They must not be changed.
type Entries []Entry

// Sure returns the path's one content. If it reports false, the path is in doubt: every copy keeps what it has, and nobody serves it.
func (r Entries) Sure() (Content, bool) {
	if len(r) == 0 {
		return Content{}, true
	}
	if slices.ContainsFunc(r, func(e Entry) bool { return e.Doubt || e.Content != r[0].Content }) {
		return Content{Kind: Unknown}, false
	}
	return r[0].Content, true
}

// Contested reports whether rivals put the path in doubt. The first holder's next scan mostly ends that.
func (r Entries) Contested() bool {
	_, sure := r.Sure()
	return len(r) > 1 && !sure
}

// Is reports whether the path surely has this content.
func (r Entries) Is(c Content) bool {
	now, sure := r.Sure()
	return sure && now == c
}

// LeftBehind reports whether this content would take some entry back to an earlier state. Every path began Absent.
func (r Entries) LeftBehind(c Content) bool {
	short, known := c.Short()
	return slices.ContainsFunc(r, func(e Entry) bool {
		return e.Content != c && (c.Kind == Absent || known && slices.Contains(e.Earlier, short))
	})
}

// Kept returns a content that no rival has left behind, or else an Unknown one. It is what mending puts into the folder.
func (r Entries) Kept() Content {
	if len(r) == 0 {
		return Content{}
	}
	for _, e := range r {
		if !r.LeftBehind(e.Content) {
			return e.Content
		}
	}
	return Content{Kind: Unknown}
}

// otherThan returns the entries that are known to have another content.
func (r Entries) otherThan(c Content) (others Entries) {
	for _, e := range r {
		if e.Content != c && e.Content.Kind != Unhashed {
			others = append(others, e)
		}
	}
	return others
}

// replacedBy returns the entry with which a content replaces r. A file that counts as new stays so when it prevails over a rival.
func (r Entries) replacedBy(c Content, countsAsNew func(Entry) bool) Entry {
	earlier := r.history()
	if short, _ := c.Short(); slices.ContainsFunc(r, func(e Entry) bool { return e.Content == c && countsAsNew(e) }) && !r.LeftBehind(c) {
		earlier = slices.DeleteFunc(earlier, func(s ShortHash) bool { return s == short })
	}
	return Entry{Content: c, Earlier: earlier}
}

// history returns the Earlier of an entry that replaces r.
// The rivals' histories are taken in turns, so that each keeps its most recent part.
func (r Entries) history() (earlier []ShortHash) {
	add := func(short ShortHash) {
		if len(earlier) < MaxEarlier && !slices.Contains(earlier, short) {
			earlier = append(earlier, short)
		}
	}
	depth := 0
	for _, e := range r {
		depth = max(depth, len(e.Earlier))
		if short, ok := e.Content.Short(); ok {
			add(short)
		}
	}
	for i := range depth {
		for _, e := range r {
			if i < len(e.Earlier) {
				add(e.Earlier[i])
			}
		}
	}
	return earlier
}
