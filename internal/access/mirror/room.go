package mirror

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A disk's own figures can be wrong either way, as under a quota or with compression. So a copy writes until a write
// fails, and only then reckons what fits. Unfinished files that do not fit give way first, and then the bin.
const (
	blockSize = 4 << 10
	// While a disk has less than a tenth or than is ample free, in bytes or in files, a file that keeps changing keeps only so many versions.
	ampleRoom      = 2 << 30
	ampleFiles     = 100_000
	sparedVersions = 20
)

var errNoRoom error = syscall.ENOSPC

// weigh returns about how much room a file takes.
func weigh(size int64) int64 { return (size/blockSize + 1) * blockSize }

// shortage is what a Mirror remembers of a full disk.
type shortage struct {
	sync.Mutex
	overflow error     // of a write, since a pass last began
	at       time.Time // of the last such write, or zero once all has fitted
	stalls   int       // passes in a row that lacked room and gained nothing
	nextThin time.Time
}

// note reports whether an error is for lack of room, and remembers that.
func (s *shortage) note(err error) bool {
	if !disk.Full(err) {
		return false
	}
	s.Lock()
	defer s.Unlock()
	s.overflow, s.at = err, time.Now()
	return true
}

// begin returns the failed write that a new pass must make room for, and whether it must reckon what fits.
func (s *shortage) begin() (reckon bool, overflow error) {
	s.Lock()
	defer s.Unlock()
	overflow, s.overflow = s.overflow, nil
	return time.Since(s.at) < strikesLast, overflow
}

// end reports whether a pass lacked room that the next may find.
func (s *shortage) end(p *pass) (mayHelp bool) {
	s.Lock()
	defer s.Unlock()
	switch {
	case s.overflow == nil && p.overflow == nil && !p.leftOut:
		s.at, s.stalls = time.Time{}, 0
		return false
	case p.result.Fetched > p.fetchedBefore:
		s.stalls = 0
	default:
		s.stalls++
	}
	return (s.overflow != nil || p.leftOut) && s.stalls < maxStrikes
}

// hopeless reports whether making room has stopped helping.
func (s *shortage) hopeless() bool {
	s.Lock()
	defer s.Unlock()
	return s.stalls >= maxStrikes
}

func (m *Mirror) room() (free, total int64, err error) {
	if m.measure != nil {
		return m.measure()
	}
	return disk.Room(m.Folder)
}

// free returns the room on the disk. A quota that was just reached does not show in the disk's figures.
func (p *pass) free() int64 {
	free, _, err := p.room()
	if p.overflow != nil && (err != nil || errors.Is(p.overflow, syscall.EDQUOT)) {
		return 0
	} else if err != nil {
		return filelist.MaxSize
	}
	return free
}

// margin is the room for a new record, a new list and some folders.
func (p *pass) margin() int64 {
	margin := int64(64 * blockSize)
	for _, e := range p.list.all {
		margin += 2 * int64(len(e.Name)+100)
	}
	return margin
}

// clearMargin follows a failed write. Without the margin a copy could not even take up a list that shrinks the site.
func (p *pass) clearMargin() {
	if need := p.shortenParts(p.margin()-p.free(), nil); need > 0 {
		p.emptyBin(p.surveyBin(), need)
	}
}

// fit makes room for as many of the wanted contents as can have it, the smallest first, and returns those.
// The bin does not give way to one that would not fit anyway.
func (p *pass) fit(wanted []*content) (fitting []*content) {
	free, bin := p.free(), p.surveyBin()
	budget, need := free+bin.weight-p.margin(), p.margin()-free
	for _, c := range wanted {
		budget += c.Size - c.missing.Load()
	}
	spared, takes := map[string]bool{}, false
	take := func(cost, here int64, names ...filelist.Entry) bool {
		if cost > budget {
			return false
		}
		budget, need, takes = budget-cost, need+cost-here, true
		for _, e := range names {
			bin.expect(e.Name)
		}
		return true
	}
	for _, e := range p.changing {
		take(weigh(e.Size), 0, e)
	}
	cost := func(c *content) int64 { return weigh(c.Size) * int64(len(c.names)) }
	for _, c := range slices.SortedStableFunc(slices.Values(wanted), func(a, b *content) int { return cmp.Compare(cost(a), cost(b)) }) {
		spared[c.base()] = take(cost(c), c.Size-c.missing.Load(), c.names...)
	}
	if takes {
		p.emptyBin(bin, p.shortenParts(need, spared))
	}
	for _, c := range wanted {
		if spared[c.base()] {
			fitting = append(fitting, c)
			continue
		}
		for _, e := range c.names {
			p.failed[e.Name], p.leftOut = errNoRoom, true
		}
	}
	return fitting
}

func (p *pass) emptyBin(bin survey, need int64) {
	p.erase(p.thin(bin, need, 0), func(version) bool { return true })
}

// shortenParts cuts the ends off unfinished files, which can be fetched again, and returns how much room is still needed.
func (p *pass) shortenParts(need int64, spared map[string]bool) int64 {
	begun, _ := fs.ReadDir(p.root.FS(), partsFolder) // what cannot be shortened leaves more to the bin
	for _, file := range begun {
		info, err := file.Info()
		if need <= 0 || err != nil || spared[file.Name()] || strings.HasSuffix(file.Name(), gotSuffix) {
			continue
		}
		name, parts := partsFolder+"/"+file.Name(), max(0, info.Size()-need)/partSize
		if err := p.truncate(name+gotSuffix, 4*parts); (err == nil || errors.Is(err, fs.ErrNotExist)) && p.truncate(name, parts*partSize) == nil {
			need -= info.Size() - parts*partSize
		}
	}
	return need
}

func (p *pass) truncate(name string, size int64) error {
	file, err := disk.OpenIn(p.root, name, os.O_WRONLY)
	if err != nil {
		return err
	}
	stamp, err := disk.StampOf(file)
	if err == nil && stamp.Size > size {
		err = file.Truncate(size)
	}
	return errors.Join(err, file.Close())
}

// keepSlack stops a file that keeps changing from filling a disk that others write to as well.
func (p *pass) keepSlack() {
	free, total, err := p.room()
	freeFiles, allFiles := disk.FileRoom(p.Folder)
	began := time.Now()
	if need := max(min(total/10, ampleRoom)-free, (min(allFiles/10, ampleFiles)-freeFiles)*blockSize); err == nil && need > 0 && began.After(p.shortage.nextThin) {
		p.thin(p.surveyBin(), need, sparedVersions)
		p.shortage.nextThin = time.Now().Add(10 * time.Since(began))
	}
}
