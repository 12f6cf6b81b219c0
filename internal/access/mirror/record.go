package mirror

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/core/packed"
	"lanternwick.org/wick/internal/disk"
)

// The copy's own files lie in a hidden folder, which no list can name and no router serves.
const (
	ownFolder = filelist.MirrorFolder
	// ChangedFolder is where files that were changed in the copy are moved to.
	ChangedFolder = ownFolder + "/changed"
	// BinFolder is where the site's files are kept once it has dropped or replaced them.
	BinFolder = ownFolder + "/bin"
	// PlacesFile lists the disks that have been mounted in a copy.
	PlacesFile = ownFolder + "/places"
	// SealedFolder, UnsealedFolder and OrdersFile are those of package history.
	UnsealedFolder = ownFolder + "/unsealed"
	SealedFolder   = ownFolder + "/sealed"
	OrdersFile     = historyFolder + "/orders.json"
	historyFolder  = ownFolder + "/history"
	partsFolder    = ownFolder + "/parts"
	wholeFolder    = ownFolder + "/whole"
	listFile       = ownFolder + "/list"
	recordFile     = ownFolder + "/record"
	lockFile       = ownFolder + "/lock"

	// Version 1 of the record lacks the moments, and the lines that forget a name. The kept list still has its heading.
	firstHeading  = "wick-mirror 1 "
	recordHeading = "wick-mirror 2 "
	forgotten     = "gone"
)

// A copied file or folder is one that came from the site.
type copied struct {
	filelist.Entry
	stamp uint64 // a checksum of what the file system said of it then
	since Moment
}

func (c copied) line() string { return fmt.Sprintf("%x@%s %s\n", c.stamp, c.since, c.Entry) }

func (m Moment) String() string {
	if m.Stamp.Count == 0 {
		return strconv.FormatInt(m.Time, 10)
	}
	return fmt.Sprintf("%d:%x:%d", m.Time, m.Stamp.Run, m.Stamp.Count)
}

// MarshalText implements encoding.TextMarshaler.
func (m Moment) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Moment) UnmarshalText(text []byte) error {
	*m = parseMoment(string(text))
	return nil
}

// parseMoment leaves unknown whatever it cannot read.
func parseMoment(text string) (m Moment) {
	fields := strings.Split(text, ":")
	m.Time, _ = strconv.ParseInt(fields[0], 10, 64)
	if len(fields) == 3 {
		run, _ := hex.DecodeString(fields[1])
		copy(m.Stamp.Run[:], run)
		m.Stamp.Count, _ = strconv.ParseUint(fields[2], 10, 64)
	}
	return m
}

func checksum(s disk.Stamp) uint64 {
	sum := fnv.New64a()
	fmt.Fprint(sum, s.File, s.Size, s.Modified, s.Changed)
	return sum.Sum64()
}

// The record tells the site's files from the member's. Whatever it lacks counts as the member's, so its loss loses no file.
// Lines are added to it, and it is written anew once most of them are outdated.
type record struct {
	naming  sync.RWMutex // is held from when a file takes a name until the record knows of it
	loading sync.Mutex   // is held while the file is read or written anew
	loaded  atomic.Bool

	// Whoever holds loading uses these, and so does a pass, since nobody else loads a record that has been loaded.
	name     string
	read     fs.FileInfo // the file, as it was when files matched it
	log      *os.File    // while a pass adds lines
	lines    int
	unsynced bool
	unfit    bool // no line can be added to the file as it is
	holding  bool // lines wait in held
	held     strings.Builder

	mu    sync.Mutex // guards the rest, and is never held while the disk is used
	files packed.Map
	bySum packed.Map // has a sumKey for each file that is not empty
}

// id tells the sites, and the parts of a site, that are copied into one folder apart.
func (c *Copy) id() string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(c.Site+"/"+strings.Trim(c.Within, "/"))))
}

// headingOf returns the id in the first line of a record of a known version.
func headingOf(text string) (id string, known bool) {
	line, _, whole := strings.Cut(text, "\n")
	for _, heading := range []string{firstHeading, recordHeading} {
		id, known = strings.CutPrefix(line, heading)
		if known {
			break
		}
	}
	return id, known && whole
}

// own returns the name of this copy's recordFile or listFile. The first site or part to be copied into a folder has the plain one.
func (c *Copy) own(name string) string {
	suffix := "-" + c.id()
	if _, err := os.Lstat(filepath.Join(c.Folder, recordFile+suffix)); err == nil {
		return name + suffix
	}
	file, err := os.Open(filepath.Join(c.Folder, recordFile))
	if err != nil {
		return name
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, int64(len(recordHeading)+len(suffix)))) // what cannot be read is no other's
	if id, known := headingOf(string(start)); known && id != c.id() {
		return name + suffix
	}
	return name
}

// loadOnce reads the record and the history, unless that has been done.
func (c *Copy) loadOnce() error {
	r := &c.record
	if r.loaded.Load() {
		return nil
	}
	r.loading.Lock()
	defer r.loading.Unlock()
	if r.loaded.Load() { // a pass has done it meanwhile
		return nil
	}
	_, err := c.load()
	return err
}

// load reads the record unless it is known, and reports whether it did. Later lines replace earlier ones, and damaged ones are passed over.
func (c *Copy) load() (anew bool, _ error) {
	r := &c.record
	r.name = c.own(recordFile)
	path := filepath.Join(c.Folder, r.name)
	info, _ := os.Stat(path) // reading tells what is wrong
	if r.matches(info) {
		return false, nil
	}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	text := string(data)
	id, known := headingOf(text)
	if !known && strings.HasPrefix(text, "wick-mirror ") && !strings.HasPrefix(text, firstHeading) && !strings.HasPrefix(text, recordHeading) {
		return false, fmt.Errorf("%s is a copy that a newer wick made: upgrade wick", c.Folder)
	}
	found := &record{}
	r.held.Reset()
	r.read, r.lines, r.unfit = info, 0, id != c.id() || !strings.HasPrefix(text, recordHeading) || !strings.HasSuffix(text, "\n")
	for line := range strings.Lines(text) {
		line, whole := strings.CutSuffix(line, "\n")
		first, rest, _ := strings.Cut(line, " ")
		e, err := filelist.ParseEntry(rest)
		r.lines++
		if id != c.id() || !whole || err != nil {
			continue
		} else if first == forgotten {
			found.set(e.Name, copied{})
			continue
		}
		stamp, since, dated := strings.Cut(first, "@")
		had := copied{Entry: e, since: parseMoment(since)}
		had.stamp, _ = strconv.ParseUint(stamp, 16, 64)
		if !dated { // a wrong stamp only has the file read again
			if info, err := os.Lstat(filepath.Join(c.Folder, e.Name)); err == nil && !e.IsFolder() {
				had.since.Time = info.ModTime().UnixMilli()
			}
		}
		found.set(e.Name, had)
	}
	c.readHistory(found)
	r.mu.Lock()
	r.files, r.bySum = found.files, found.bySum
	r.mu.Unlock()
	r.loaded.Store(info != nil) // or else its disk may yet be mounted
	return true, nil
}

func (r *record) matches(info fs.FileInfo) bool {
	return info != nil && r.read != nil && os.SameFile(info, r.read) && (info.Size() == r.read.Size() || r.log != nil)
}

// isIn reports whether a folder has the record as it is known. Only the goroutine that writes the folder may ask.
func (r *record) isIn(root *os.Root) bool {
	if r.log == nil {
		r.loading.Lock()
		defer r.loading.Unlock()
	}
	info, _ := root.Stat(r.name)
	return r.matches(info)
}

// Changed returns the files that lie in a ChangedFolder, named from the copy's top.
func (c *Copy) Changed() (names []string) {
	for _, place := range c.allPlaces() {
		_ = filepath.WalkDir(filepath.Join(c.Folder, place, ChangedFolder), func(path string, entry fs.DirEntry, err error) error {
			if name, _ := filepath.Rel(c.Folder, path); err == nil && !entry.IsDir() {
				names = append(names, filepath.ToSlash(name))
			}
			return nil
		})
	}
	return names
}

// openRecord readies the record for a pass, and reports whether it has had to read it.
func (c *Copy) openRecord(root *os.Root) (anew bool, err error) {
	r := &c.record
	r.loading.Lock()
	defer r.loading.Unlock()
	anew, err = c.load()
	if err == nil {
		err = c.rewrite(root)
	}
	if err == nil {
		r.loaded.Store(true)
		r.log, err = disk.OpenIn(root, r.name, os.O_WRONLY|os.O_APPEND)
	}
	return anew, err
}

func (c *Copy) reopenRecord(root *os.Root) (err error) {
	if err = c.closeRecord(root); err == nil {
		_, err = c.openRecord(root)
	}
	return err
}

func (c *Copy) closeRecord(root *os.Root) error {
	r := &c.record
	if r.log == nil {
		return nil
	}
	r.loading.Lock()
	defer r.loading.Unlock()
	r.read, _ = r.log.Stat() // without it, the record is read again
	err := r.log.Close()
	r.log = nil
	return errors.Join(err, c.rewrite(root))
}

// outdated reports whether most of the record's lines are.
func (r *record) outdated() bool { return r.lines > 2*r.size()+100 }

// rewrite leaves one line for each file, if the record needs that.
func (c *Copy) rewrite(root *os.Root) error {
	r := &c.record
	if !r.unfit && (r.holding || !r.outdated()) {
		return nil
	}
	text := bytes.NewBufferString(recordHeading + c.id() + "\n")
	for had := range r.from("") {
		text.WriteString(had.line())
	}
	err := replace(root, r.name, text)
	if err == nil {
		r.unfit, r.lines = false, r.size()
		r.held.Reset()
		r.read, err = root.Stat(r.name)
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

func (c copied) pack(b []byte) []byte {
	b = packed.AppendNumbers(append(b, c.since.Stamp.Run[:]...), c.since.Time, int64(c.since.Stamp.Count), c.Size, int64(c.stamp))
	return append(b, c.Sum[:]...)
}

func unpack(name string, value []byte) (c copied) {
	var count, stamp int64
	run := edition.Run(value)
	c.Sum = filelist.Sum(packed.CutNumbers(value[len(run):], &c.since.Time, &count, &c.Size, &stamp))
	c.Name, c.stamp, c.since.Stamp = name, uint64(stamp), edition.Stamp{Run: run, Count: uint64(count)}
	return c
}

// shortSum is how much of a hash a sumKey has.
const shortSum = 4

func sumKey(sum filelist.Sum, name string) string { return string(sum[:shortSum]) + name }

func (r *record) get(name string) copied {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.at(name)
}

// at runs under mu.
func (r *record) at(name string) copied {
	if value, found := r.files.Get(make([]byte, 0, 96), name); found {
		return unpack(name, value)
	}
	return copied{}
}

// from goes in order through all that is recorded now, from a name on.
func (r *record) from(first string) iter.Seq[copied] {
	r.mu.Lock()
	defer r.mu.Unlock()
	files := r.files
	r.files.Fork()
	return func(yield func(copied) bool) {
		for name, value := range files.From(first) {
			if !yield(unpack(string(name), value)) {
				return
			}
		}
	}
}

// names returns all names in order.
func (r *record) names() (names []string) {
	for had := range r.from("") {
		names = append(names, had.Name)
	}
	return names
}

// namesOf returns a few of the names that have a hash.
func (r *record) namesOf(sum filelist.Sum) (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key := range r.bySum.From(sumKey(sum, "")) {
		if !bytes.HasPrefix(key, sum[:shortSum]) || len(names) == 3 {
			break
		} else if had := r.at(string(key[shortSum:])); had.Sum == sum {
			names = append(names, had.Name)
		}
	}
	return names
}

// set forgets a name if it is given nothing.
func (r *record) set(name string, now copied) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.at(name); old.Size > 0 {
		r.bySum.Delete(sumKey(old.Sum, name))
	}
	if now.Name == "" {
		r.files.Delete(name)
		return
	}
	r.files.Put(name, now.pack(make([]byte, 0, 96)))
	if now.Size > 0 {
		r.bySum.Put(sumKey(now.Sum, name), nil)
	}
}

func (r *record) add(line string) error {
	r.lines++
	if r.holding {
		r.held.WriteString(line)
		return nil
	}
	return r.write(line)
}

func (r *record) write(lines string) error {
	_, err := r.log.WriteString(lines)
	r.unsynced, r.unfit = true, r.unfit || err != nil
	return err
}

// hold keeps further lines from the disk until the history's are durable. So no crash leaves a record that has forgotten a version which the history lacks.
func (r *record) hold() { r.holding = true }

func (r *record) release() error {
	lines := r.held.String()
	r.held.Reset()
	if r.holding = false; lines == "" {
		return nil
	}
	return r.write(lines)
}

// put records a file as place leaves it. Open waits meanwhile, so it knows the file from its first moment.
func (r *record) put(e filelist.Entry, since Moment, place func() (disk.Stamp, error)) error {
	r.naming.Lock()
	defer r.naming.Unlock()
	stamp, err := place()
	if err != nil {
		return err
	}
	now := copied{e, checksum(stamp), since}
	if since.Time == 0 && !e.IsFolder() {
		now.since.Time = stamp.Modified / int64(time.Millisecond)
	}
	r.set(e.Name, now)
	return r.add(now.line())
}

// doubt records a file that must be read before it counts as the entry's.
func (r *record) doubt(e filelist.Entry, since Moment) error {
	return r.put(e, since, func() (disk.Stamp, error) { return disk.Stamp{}, nil })
}

func (r *record) forget(name string) error {
	was := r.get(name)
	if was.Name == "" {
		return nil
	}
	r.set(name, copied{})
	return r.add(forgotten + " " + filelist.Entry{Name: name}.String() + "\n")
}

func (r *record) sync() error {
	if !r.unsynced {
		return nil
	}
	r.unsynced = false
	return r.log.Sync()
}

func (r *record) size() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.files.Len()
}
