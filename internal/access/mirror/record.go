package mirror

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// The mirror's own files lie in a hidden folder of the copy, which no list can name and no router serves.
const (
	ownFolder = filelist.MirrorFolder
	// ChangedFolder is where files that were changed in the copy are moved to.
	ChangedFolder = ownFolder + "/changed"
	// BinFolder is where the site's files are kept for a while once it has dropped or replaced them.
	BinFolder   = ownFolder + "/bin"
	partsFolder = ownFolder + "/parts"
	wholeFolder = ownFolder + "/whole"
	listFile    = ownFolder + "/list"
	recordFile  = ownFolder + "/record"
	lockFile    = ownFolder + "/lock"

	recordHeading = "wick-mirror 1 "
)

// A copied file or folder is one that came from the site.
type copied struct {
	filelist.Entry
	stamp uint64 // a checksum of what the file system said of it then
}

func (c copied) line() string { return fmt.Sprintf("%x %s\n", c.stamp, c.Entry) }

func checksum(s disk.Stamp) uint64 {
	sum := fnv.New64a()
	fmt.Fprint(sum, s.File, s.Size, s.Modified, s.Changed)
	return sum.Sum64()
}

// The record tells the site's files from the member's. Whatever it lacks counts as the member's, so its loss loses no file.
type record struct {
	sync.Mutex
	files    map[string]copied
	replaced map[string]copied // the version before, which a visitor may just have opened
	read     fs.FileInfo       // the file, as it was when files matched it
	log      *os.File          // while a pass adds lines
	dirty    bool
	ours     atomic.Bool // the file is there, and is of this site
}

func (m *Mirror) heading() string {
	return fmt.Sprintf("%s%.8x\n", recordHeading, sha256.Sum256([]byte(m.Site+"/"+strings.Trim(m.Within, "/"))))
}

// own returns the name of this mirror's recordFile or listFile. The first site or part to be copied into a folder has the plain one.
func (m *Mirror) own(name string) string {
	suffix := "-" + strings.TrimSpace(strings.TrimPrefix(m.heading(), recordHeading))
	if _, err := os.Lstat(filepath.Join(m.Folder, recordFile+suffix)); err == nil {
		return name + suffix
	}
	file, err := os.Open(filepath.Join(m.Folder, recordFile))
	if err != nil {
		return name
	}
	defer file.Close()
	heading := make([]byte, len(m.heading()))
	if _, err := io.ReadFull(file, heading); err == nil && bytes.HasPrefix(heading, []byte(recordHeading)) && string(heading) != m.heading() {
		return name + suffix
	}
	return name
}

// load reads the record, unless it is known. Later lines replace earlier ones, and damaged ones are passed over.
func (m *Mirror) load() error {
	r, path := &m.record, filepath.Join(m.Folder, m.own(recordFile))
	info, _ := os.Stat(path) // reading tells what is wrong
	if info != nil && r.read != nil && os.SameFile(info, r.read) && info.Size() == r.read.Size() {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lines, ours := strings.CutPrefix(string(data), m.heading())
	if !ours && strings.HasPrefix(lines, "wick-mirror ") && !strings.HasPrefix(lines, recordHeading) {
		return fmt.Errorf("%s is a copy that a newer wick made: upgrade wick", m.Folder)
	}
	r.files, r.replaced, r.read, r.dirty = map[string]copied{}, map[string]copied{}, info, !ours || !strings.HasSuffix(string(data), "\n")
	r.ours.Store(ours)
	for line := range strings.Lines(lines) {
		line, whole := strings.CutSuffix(line, "\n")
		stamp, rest, _ := strings.Cut(line, " ")
		if e, err := filelist.ParseEntry(rest); ours && whole && err == nil {
			number, _ := strconv.ParseUint(stamp, 16, 64) // a wrong stamp only has the file read again
			r.files[e.Name] = copied{e, number}
		}
	}
	return nil
}

// Has reports whether a file in the copy came from the site as it is. It is part of folder.Copy.
func (m *Mirror) Has(name string, size int64, is func(filelist.Sum) bool) bool {
	return slices.ContainsFunc(m.versions(name), func(c copied) bool { return c.Name != "" && c.Size == size && is(c.Sum) })
}

// SumAt returns the sum of a file that has not changed since it was verified, or else zero.
func (m *Mirror) SumAt(name string, stamp disk.Stamp) filelist.Sum {
	if c := m.versions(name)[0]; c.stamp == checksum(stamp) {
		return c.Sum
	}
	return filelist.Sum{}
}

func (m *Mirror) versions(name string) []copied {
	r := &m.record
	r.Lock()
	defer r.Unlock()
	if r.log == nil && r.read == nil {
		_ = m.load() // a record that cannot be read has nothing
	}
	return []copied{r.files[name], r.replaced[name]}
}

// Changed returns the files that lie in ChangedFolder, named from the copy's top.
func (m *Mirror) Changed() (names []string) {
	_ = filepath.WalkDir(filepath.Join(m.Folder, ChangedFolder), func(path string, entry fs.DirEntry, err error) error {
		if name, _ := filepath.Rel(m.Folder, path); err == nil && !entry.IsDir() {
			names = append(names, filepath.ToSlash(name))
		}
		return nil
	})
	return names
}

// openRecord readies the record for a pass.
func (m *Mirror) openRecord(root *os.Root) (err error) {
	r := &m.record
	r.Lock()
	defer r.Unlock()
	if err = m.load(); err == nil {
		err = m.rewrite(root)
	}
	if err == nil {
		r.log, err = disk.OpenIn(root, m.own(recordFile), os.O_WRONLY|os.O_APPEND)
	}
	return err
}

func (m *Mirror) closeRecord(root *os.Root) error {
	r := &m.record
	r.Lock()
	defer r.Unlock()
	err := r.log.Close()
	r.log = nil
	return errors.Join(err, m.rewrite(root))
}

// rewrite leaves one line for each file.
func (m *Mirror) rewrite(root *os.Root) error {
	r := &m.record
	if !r.dirty {
		return nil
	}
	text := bytes.NewBufferString(m.heading())
	for _, name := range slices.Sorted(maps.Keys(r.files)) {
		text.WriteString(r.files[name].line())
	}
	name := m.own(recordFile)
	err := replace(root, name, text)
	if err == nil {
		r.dirty = false
		r.ours.Store(true)
		r.read, err = root.Stat(name)
	}
	return err
}

// replace gives a file a new content in one step.
func replace(root *os.Root, name string, text *bytes.Buffer) error {
	file, err := disk.OpenIn(root, name+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = text.WriteTo(file)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = root.Remove(name + ".new") // it may have taken the disk's last room
		return err
	}
	return root.Rename(name+".new", name)
}

func (r *record) get(name string) copied {
	r.Lock()
	defer r.Unlock()
	return r.files[name]
}

func (r *record) all() []copied {
	r.Lock()
	defer r.Unlock()
	return slices.Collect(maps.Values(r.files))
}

// put records a file as place leaves it. Has waits meanwhile, so it knows the file from its first moment.
func (r *record) put(e filelist.Entry, place func() (disk.Stamp, error)) error {
	r.Lock()
	defer r.Unlock()
	stamp, err := place()
	if err != nil {
		return err
	}
	if old := r.files[e.Name]; old.Name != "" && old.Sum != e.Sum {
		r.replaced[e.Name] = old
	}
	r.files[e.Name], r.dirty = copied{e, checksum(stamp)}, true
	_, err = r.log.WriteString(r.files[e.Name].line())
	return err
}

// doubt records a file that must be read before it counts as the entry's.
func (r *record) doubt(e filelist.Entry) error {
	return r.put(e, func() (disk.Stamp, error) { return disk.Stamp{}, nil })
}

func (r *record) forget(name string) {
	r.Lock()
	defer r.Unlock()
	delete(r.files, name)
	delete(r.replaced, name)
	r.dirty = true
}
