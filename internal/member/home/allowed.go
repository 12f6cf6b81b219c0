package home

import (
	"bytes"
	"cmp"
	"net/url"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/store"
)

// A Path is the name of a file, stored with percent signs since it need not be UTF-8.
type Path string

// MarshalText implements encoding.TextMarshaler.
func (p Path) MarshalText() ([]byte, error) {
	return []byte(strings.ReplaceAll(url.PathEscape(string(p)), "%2F", "/")), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Path) UnmarshalText(text []byte) error {
	plain, err := url.PathUnescape(string(text))
	*p = Path(plain)
	return err
}

// Covers reports whether a place in a published folder is p or lies in it. The top is ".".
func (p Path) Covers(place string) bool {
	return p == "." || place == string(p) || strings.HasPrefix(place, string(p)+"/")
}

// Allowed has the files that name an author or a place, and that are served all the same.
type Allowed struct {
	Version int          `json:"version"`
	Folders []*Agreement `json:"folders,omitempty"`
}

// An Agreement is for one published folder, since a name that may stand on one site may not on another.
type Agreement struct {
	Folder Path          `json:"folder"`
	Always []Path        `json:"always,omitempty"` // places in it where nothing is held back, whatever comes later
	Files  []AllowedFile `json:"files,omitempty"`  // in the order of their sizes
	Names  []string      `json:"names,omitempty"`  // pen names, which hold back no file
	// Batches has those of them that a Batch stands for, by its ID.
	Batches map[string]*Agreement `json:"batches,omitempty"`
}

// An AllowedFile is one version of a file. It stays allowed under another name.
type AllowedFile struct {
	Place Path  `json:"place"` // where it was
	Size  int64 `json:"size"`
	Sum   Key   `json:"sha256"`
	// Inherited says that the member has not agreed, but that a release which held nothing back has served it.
	// Only releases 0.3.0 to 0.4.0 set it. Such a file is not allowed.
	Inherited bool `json:"inherited,omitempty"`
}

// Allowed reads what the member has agreed to. If that is lost, files are only held back again.
func (d *Dir) Allowed() (*Allowed, error) {
	allowed := &Allowed{}
	if err := d.load(store.AllowedFile, allowed, formatVersion); err != nil {
		return nil, err
	}
	allowed.Version = formatVersion
	return allowed, nil
}

// Agree changes the agreement for a published folder durably.
func (d *Dir) Agree(folder string, change func(*Agreement)) error {
	unlock, err := d.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	return d.agree(folder, change)
}

func (d *Dir) agree(folder string, change func(*Agreement)) error {
	d.RemoveLeftovers(store.AllowedFile)
	allowed, err := d.Allowed()
	if err != nil {
		return err
	}
	agreement := allowed.In(folder)
	change(agreement)
	allowed.Folders = slices.DeleteFunc(allowed.Folders, func(a *Agreement) bool { return a == agreement })
	if agreement.size() > 0 {
		allowed.Folders = append(allowed.Folders, agreement)
	}
	return d.ReplaceJSON(store.AllowedFile, allowed)
}

// In returns the agreement for a published folder, which may be empty. It takes a nil Allowed for an empty one.
func (a *Allowed) In(folder string) *Agreement {
	if a != nil {
		if at := slices.IndexFunc(a.Folders, func(in *Agreement) bool { return in.Folder == Path(folder) }); at >= 0 {
			return a.Folders[at]
		}
	}
	return &Agreement{Folder: Path(folder)}
}

func (a *Agreement) size() int { return len(a.Always) + len(a.Files) + len(a.Names) }

// Add allows files. The member's word replaces an inheritance.
func (a *Agreement) Add(files ...AllowedFile) {
	a.Files = append(a.Files, files...)
	slices.SortStableFunc(a.Files, func(x, y AllowedFile) int {
		if order := cmp.Or(cmp.Compare(x.Size, y.Size), bytes.Compare(x.Sum[:], y.Sum[:])); order != 0 || x.Inherited == y.Inherited {
			return order
		} else if x.Inherited {
			return 1
		}
		return -1
	})
	a.Files = slices.CompactFunc(a.Files, func(x, y AllowedFile) bool { return x.Sum == y.Sum })
}

// Find looks for a file by its place and size, and by asking whether it has a sum, which may take reading it.
func (a *Agreement) Find(place string, size int64, is func(Key) bool) bool {
	if slices.ContainsFunc(a.Always, func(p Path) bool { return p.Covers(place) }) {
		return true
	}
	at, _ := slices.BinarySearchFunc(a.Files, size, func(f AllowedFile, size int64) int { return cmp.Compare(f.Size, size) })
	for ; at < len(a.Files) && a.Files[at].Size == size; at++ {
		if !a.Files[at].Inherited && is(a.Files[at].Sum) {
			return true
		}
	}
	return false
}

// Folders returns the folders and files that blocks which are held publish.
func (s *State) Folders() (services []Service) {
	for _, b := range s.Blocks {
		for _, service := range b.Services {
			if b.Standing == Held && service.Folder != "" && !slices.ContainsFunc(services, func(s Service) bool { return s.Folder == service.Folder }) {
				services = append(services, service)
			}
		}
	}
	return services
}

// PublishersOf returns the addresses of the blocks that have a folder, even if it is paused.
func (s *State) PublishersOf(folder string) (addresses []claim.Address) {
	for _, b := range s.Blocks {
		if folder != "" && slices.ContainsFunc(b.AllServices(), func(service Service) bool { return service.Folder == folder }) {
			addresses = append(addresses, b.Address)
		}
	}
	return addresses
}
