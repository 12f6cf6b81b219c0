package mirror

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A disk's own figures can be wrong either way, as under a quota or with compression. So a copy writes until a write
// fails, and only then reckons what fits. Unfinished files that do not fit give way first. The bin does so only
// as far as the member has agreed, and otherwise the copy goes without the new files.
const blockSize = 4 << 10

// errNoRoom is for a file that was not even begun.
var errNoRoom = fmt.Errorf("%w", syscall.ENOSPC)

// weigh returns about how much room a file takes.
func weigh(size int64) int64 { return (size/blockSize + 1) * blockSize }

// shortage is what a Copy remembers of a full disk.
type shortage struct {
	overflow error           // of a write, since a pass last began
	at       time.Time       // of the last such write, or zero once all has fitted
	stalls   int             // passes in a row that lacked room and gained nothing
	mayHelp  bool            // the last pass lacked room that the next may find
	unbinned map[string]bool // deleted files that had to stay at their names
}

func (s *shortage) leave(name string) {
	if s.unbinned == nil {
		s.unbinned = map[string]bool{}
	}
	s.unbinned[name] = true
}

// note reports whether an error is for lack of room, and remembers that.
func (s *shortage) note(err error) bool {
	if !disk.Full(err) {
		return false
	}
	s.overflow, s.at = err, time.Now()
	return true
}

// begin returns the failed write that a new pass must make room for, and whether it must reckon what fits.
func (s *shortage) begin() (reckon bool, overflow error) {
	overflow, s.overflow = s.overflow, nil
	return time.Since(s.at) < longestRest, overflow
}

// end takes a pass that had to make room or not, left files out or not, and gained any or not.
func (s *shortage) end(madeRoom, leftOut, gained bool) {
	switch {
	case s.overflow == nil && !madeRoom && !leftOut:
		s.at, s.stalls = time.Time{}, 0
	case gained:
		s.stalls = 0
	default:
		s.stalls++
	}
	s.mayHelp = (s.overflow != nil || leftOut) && s.stalls < mostTries
}

func (p *pass) room(place string) (free, total int64, err error) {
	if p.measure != nil {
		return p.measure()
	}
	return disk.Room(filepath.Join(p.Folder, place))
}

// free returns the room on the disk. A quota that was just reached does not show in the disk's figures.
func (p *pass) free(place string) int64 {
	free, _, err := p.room(place)
	if p.overflow != nil && (err != nil || errors.Is(p.overflow, syscall.EDQUOT)) {
		return 0
	} else if err != nil {
		return filelist.MaxSize
	}
	return free
}

// margin is the room for a new record, a new list and some folders.
func (p *pass) margin(place string) int64 {
	margin := int64(64 * blockSize)
	p.lock()
	aimed := p.goal
	p.mu.Unlock()
	if place == "" {
		for name := range aimed.names() {
			margin += 2 * int64(len(name)+150)
		}
	}
	return margin
}

// clearMargin follows a failed write. Without the margin a copy could not even take up a change that shrinks the site.
func (p *pass) clearMargin() {
	for _, place := range p.allPlaces() {
		if need := p.shortenParts(place, p.margin(place)-p.free(place), nil); need > 0 {
			p.emptyBin(p.surveyBin(place), need)
		}
	}
}

// fit makes room for as many of some new contents as can have it, the smallest first, and returns those.
func (p *pass) fit(begun []*content, round map[string]*lack) []*content {
	byPlace, fits := map[string][]*content{}, map[string]bool{}
	for _, c := range begun {
		byPlace[c.place] = append(byPlace[c.place], c)
	}
	for place, contents := range byPlace {
		p.fitIn(place, contents, fits)
	}
	return slices.DeleteFunc(begun, func(c *content) bool {
		if fits[c.path()] {
			return false
		}
		p.leftOut = true
		p.dropContent(c)
		for name := range c.wants {
			delete(p.coming, name)
			p.outcome(name, round[name], errNoRoom)
		}
		return true
	})
}

// fitIn notes which contents fit into one place, beside those that are on their way. The bin does not give way to one that would not fit anyway.
func (p *pass) fitIn(place string, begun []*content, fits map[string]bool) {
	free, bin := p.free(place)-p.margin(place), p.surveyBin(place)
	for _, c := range p.contents {
		if c.place == place && c.round < p.rounds {
			fits[c.path()] = true
			free -= c.missing.Load()
		}
	}
	budget, need, takes := free+bin.spare, -free, false
	for _, c := range begun {
		budget += c.Size - c.missing.Load()
	}
	cost := func(c *content) int64 { return weigh(c.Size) * int64(len(c.wants)) }
	for _, c := range slices.SortedStableFunc(slices.Values(begun), func(a, b *content) int { return cmp.Compare(cost(a), cost(b)) }) {
		if cost(c) > budget {
			p.crowded = p.crowded || cost(c) <= budget+bin.kept
			break
		}
		budget, need, takes, fits[c.path()] = budget-cost(c), need+cost(c)-(c.Size-c.missing.Load()), true, true
	}
	if takes {
		p.emptyBin(bin, p.shortenParts(place, need, fits))
	}
}

// emptyBin spares what the member has not done without. The copy then lacks what does not fit.
func (p *pass) emptyBin(bin survey, need int64) {
	before := p.result.Erased
	for v := range p.binned(bin.place) {
		if need <= 0 {
			break
		} else if bin.givesWay(v) && eraseBinned(p.root, v.path) == nil {
			p.result.Erased++
			need -= weigh(v.info.Size())
		}
	}
	if p.result.Erased > before {
		const note = "Some files were erased from this folder, because the disk needed the room and its member had agreed.\n"
		_ = p.root.WriteFile(erasedFile, []byte(note), 0o666) // even an empty one tells
	}
	p.crowded = p.crowded || need > 0 && bin.kept >= need
}

// A survey says how much room the bin of one place can make.
type survey struct {
	place   string
	forgone map[string]bool
	all     bool // are forgone, since a mirror's member has asked for deletions
	// The room that the forgone versions take, and that all others do.
	spare, kept int64
}

func (s survey) givesWay(v binnedFile) bool { return s.all || s.forgone[v.path] }

func (p *pass) surveyBin(place string) survey {
	s := survey{place: place, forgone: p.forgone(), all: p.Delete && !p.lasting && p.found == nil}
	for v := range p.binned(place) {
		if weight := weigh(v.info.Size()); s.givesWay(v) {
			s.spare += weight
		} else {
			s.kept += weight
		}
	}
	for size := range p.sealedIn(place) {
		s.kept += weigh(size)
	}
	return s
}

// shortenParts cuts the ends off unfinished files, which can be fetched again, and returns how much room is still needed.
func (p *pass) shortenParts(place string, need int64, spared map[string]bool) int64 {
	begun, _ := fs.ReadDir(p.root.FS(), place+partsFolder) // what cannot be shortened leaves more to the bin
	for _, file := range begun {
		info, err := file.Info()
		name := place + partsFolder + "/" + file.Name()
		if need <= 0 || err != nil || spared[name] || strings.HasSuffix(file.Name(), gotSuffix) {
			continue
		}
		note, unnoted := p.root.ReadFile(name + gotSuffix)
		parts, freed := int64(len(note)/4), int64(0)
		for ; parts > 0 && freed < need; parts-- { // its size tells nothing, since it has holes
			freed += int64(binary.BigEndian.Uint32(note[4*parts-4:]))
		}
		if unnoted != nil {
			freed = min(info.Size(), chunkSize)
		}
		if err := p.truncate(name+gotSuffix, 4*parts); (err == nil || errors.Is(err, fs.ErrNotExist)) && p.truncate(name, parts*partSize) == nil {
			need -= freed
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

// forgone returns where those versions lie that the first holder's member has agreed to do without.
func (c *Copy) forgone() map[string]bool {
	c.lock()
	goal, follows := c.goal.(followed)
	c.mu.Unlock()
	if !follows {
		return nil
	}
	paths := map[string]bool{}
	for v := range c.allEnded() {
		if v.Place != "" && v.Until.Stamp.Count > 0 && goal.edition.LossAccepted(goal.folder, v.Until.Stamp) {
			paths[v.Place] = true
		}
	}
	return paths
}

// Cramped reports whether the copy lacks changes that would fit if its bin gave way. It never waits for the disk.
func (c *Copy) Cramped() bool {
	c.lock()
	defer c.mu.Unlock()
	return c.cramped
}

func (c *Copy) noteCramped(now bool) {
	c.lock()
	changed := c.cramped != now
	c.cramped = now
	c.mu.Unlock()
	if changed {
		c.notify()
	}
}
