package daykey

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/sched"
)

// The stored ring is a header and then slots. Each takes one sector and never moves,
// so the file can be overwritten in place, and a write that is cut short harms no other slot.
const (
	magic      = "wick day keys\n"
	header     = magic + "\x00\x01"
	sectorSize = 512
)

// lookEvery is how often the ring looks at the date. No alarm will do, since clocks are set and laptops sleep.
const lookEvery = time.Minute

// ErrVersion refuses a file from a later release.
var ErrVersion = errors.New("the day keys are from another version of wick")

// Disk is where a ring is stored.
type Disk interface {
	// Save begins to overwrite the last content, which is never longer.
	Save(content []byte)
	// Saving reports whether that is still under way.
	Saving() bool
}

// Ring has the day keys of all of a router's blocks, and erases them as their days end.
type Ring struct {
	loop            *sched.Loop
	disk            Disk
	unix            func() int64
	slots           []*slot
	unsaved         bool
	saving, erasing sched.Task
}

type slot struct {
	stored
	held bool // by a block of this run
}

type stored struct {
	Name [16]byte // zeros if the slot is free
	Seeds
}

func nameOf(serving claim.ServingKey) [16]byte {
	name := claim.Derive(serving, "wick day keys' name 1")
	return [16]byte(name[:])
}

// Check returns why Open would refuse some content. Damage is no reason: keys that do not fit their beacon are replaced.
// A later version has its header twice, which tells it from damage to the version.
func Check(content []byte) error {
	first := content[:min(len(header), len(content))]
	if bytes.HasPrefix(first, []byte(magic)) && string(first) != header && bytes.HasPrefix(content[len(first):], first) {
		return ErrVersion
	}
	return nil
}

// Open returns the ring that was last saved, or an empty one. Keys are erased by the time that unix gives.
func Open(loop *sched.Loop, content []byte, disk Disk, unix func() int64) (*Ring, error) {
	r := &Ring{loop: loop, disk: disk, unix: unix}
	for sector := range slices.Chunk(content[min(sectorSize, len(content)):], sectorSize) {
		s := new(slot)
		fixed.Cut(sector, &s.stored)
		r.slots = append(r.slots, s)
	}
	r.saving.Run, r.erasing.Run = r.save, r.erase
	if len(r.slots) > 0 {
		// The first minute counts from the loop's first run, since a large directory can take longer than that to load.
		loop.Wake(&sched.Task{Run: func() { loop.At(&r.erasing, loop.Now()+lookEvery) }})
	}
	return r, Check(content)
}

// Encode returns the stored form of a ring with these keys.
func Encode(keys ...Keys) []byte {
	var r Ring
	for _, k := range keys {
		r.slots = append(r.slots, &slot{stored: stored{nameOf(k.Serving), *k.Seeds}})
	}
	return r.encode()
}

func (r *Ring) encode() []byte {
	content := make([]byte, (1+len(r.slots))*sectorSize)
	copy(content, header)
	for i, s := range r.slots {
		fixed.Append(content[:(1+i)*sectorSize], &s.stored)
	}
	return content
}

// Hold returns the keys under a serving key, of which there may be none yet. They change only through the ring.
func (r *Ring) Hold(serving claim.ServingKey) Keys {
	name := nameOf(serving)
	s := r.find(name)
	if s == nil {
		s = r.find([16]byte{})
	}
	if s == nil {
		s = new(slot)
		r.slots = append(r.slots, s)
	}
	s.Name, s.held = name, true
	r.loop.By(&r.erasing, r.loop.Now()+lookEvery)
	return Keys{serving, &s.Seeds}
}

func (r *Ring) find(name [16]byte) *slot {
	if i := slices.IndexFunc(r.slots, func(s *slot) bool { return s.Name == name }); i >= 0 {
		return r.slots[i]
	}
	return nil
}

// Replace gives keys that are held other seeds.
func (r *Ring) Replace(k Keys, seeds *Seeds) {
	*k.Seeds = *seeds
	r.changed()
}

// Release erases keys that are held.
func (r *Ring) Release(k Keys) {
	for i, s := range r.slots {
		if &s.Seeds == k.Seeds {
			*s, r.slots[i] = slot{}, new(slot)
			r.changed()
		}
	}
}

// Saved reports whether the disk has all changes, or has failed to take them.
func (r *Ring) Saved() bool { return !r.unsaved && !r.disk.Saving() }

func (r *Ring) changed() {
	r.unsaved = true
	r.loop.Wake(&r.saving)
}

func (r *Ring) save() {
	r.unsaved = false
	r.disk.Save(r.encode())
}

// Expire erases the keys whose days have ended. The ring also does so by itself, but not in its first minute, in which witnesses may correct the date.
func (r *Ring) Expire() {
	today := claim.DayOf(r.unix() - Grace + int64(lookEvery/time.Second))
	for _, s := range r.slots {
		if s.erase(today) {
			r.changed()
		}
	}
}

// erase also frees the slots of blocks that were given up while the router was stopped.
func (r *Ring) erase() {
	r.Expire()
	for _, s := range r.slots {
		if s.held {
			r.loop.By(&r.erasing, r.loop.Now()+lookEvery)
		} else if s.stored != (stored{}) {
			s.stored = stored{}
			r.changed()
		}
	}
}

// Memory is a Disk for simulations.
type Memory struct{ Content []byte }

// Save implements Disk.
func (m *Memory) Save(content []byte) { m.Content = content }

// Saving implements Disk.
func (*Memory) Saving() bool { return false }
