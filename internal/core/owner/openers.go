package owner

import (
	"bytes"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/sched"
)

// A router has one thread, so it makes few openers in one job, and attends to its friends for openerRest before the next.
const (
	openersPerJob = 4
	openerRest    = time.Millisecond
)

// openers has those of all links that inner gates let through. Each takes milliseconds to make, and a block has no tether
// until it has them all. So they are made beside the loop, and stored for the next start.
type openers struct {
	o       *Owner
	made    map[openerName]keylist.Opener
	waiting []*block // each lacks some
	working bool
	unsaved bool
	task    sched.Task
}

// openerName stands for a link, and means nothing without the router's secret.
type openerName [16]byte

func (s *openers) nameOf(link claim.Link) openerName {
	sum := claim.Derive(s.o.Secret, "wick opener name 1", link.Secret[:], link.Pass[:])
	return openerName(sum[:])
}

// of returns the openers of a block's links. If any has yet to be made it returns nil, and the block will be woken.
func (s *openers) of(b *block, links []claim.Link) (all []keylist.Opener) {
	for _, link := range links {
		if opener, made := s.made[s.nameOf(link)]; made {
			all = append(all, opener)
		} else {
			b.lacking = append(b.lacking, link)
		}
	}
	if len(b.lacking) == 0 {
		return all
	}
	s.waiting = append(s.waiting, b)
	s.o.loop.Wake(&s.task)
	return nil
}

// review has the stored openers follow the blocks, after one has been released.
func (s *openers) review() {
	s.unsaved = true
	s.o.loop.Wake(&s.task)
}

func (s *openers) run() {
	if s.working {
		return
	}
	for len(s.waiting) > 0 && s.waiting[0].stopped {
		s.waiting = s.waiting[1:]
	}
	if len(s.waiting) > 0 {
		s.makeSome(s.waiting[0])
	} else if s.unsaved {
		s.waiting, s.unsaved = nil, false
		s.save()
	}
}

func (s *openers) makeSome(b *block) {
	links := b.lacking[:min(len(b.lacking), openersPerJob)]
	made := make([]keylist.Opener, len(links))
	s.working = true
	s.o.Work(func() {
		for i, link := range links {
			made[i] = keylist.OpenerOf(link)
		}
	}, func() {
		for i, link := range links {
			s.made[s.nameOf(link)] = made[i]
		}
		s.working, s.unsaved = false, true
		if b.lacking = b.lacking[len(links):]; len(b.lacking) == 0 {
			b.lacking, s.waiting = nil, s.waiting[1:]
			s.o.loop.Wake(&b.task)
		}
		s.o.loop.At(&s.task, s.o.loop.Now()+openerRest)
	})
}

// save forgets the openers that no block needs, and stores the rest.
func (s *openers) save() {
	needed := map[openerName]bool{}
	for _, b := range s.o.order {
		links, _ := b.gatedLinks()
		for _, link := range links {
			needed[s.nameOf(link)] = true
		}
	}
	maps.DeleteFunc(s.made, func(name openerName, _ keylist.Opener) bool { return !needed[name] })
	s.o.SaveOpeners(encodeOpeners(s.made))
}

// Stored openers are openersMagic, a storedOpener for each, and a CRC-32 of all that. See docs/stored-formats.md.
const openersMagic = "wickopen\x00\x01"

type storedOpener struct {
	Name   openerName
	Opener keylist.Opener
}

func encodeOpeners(made map[openerName]keylist.Opener) []byte {
	out := []byte(openersMagic)
	for _, name := range slices.SortedFunc(maps.Keys(made), func(a, b openerName) int { return bytes.Compare(a[:], b[:]) }) {
		out = fixed.Append(out, &storedOpener{name, made[name]})
	}
	return fixed.Append(out, crc32.ChecksumIEEE(out))
}

// decodeOpeners finds none in a damaged file, since a wrong opener would shut its link out.
func decodeOpeners(raw []byte) map[openerName]keylist.Opener {
	made, body := map[openerName]keylist.Opener{}, raw[:max(len(raw)-crc32.Size, 0)]
	rest, ok := bytes.CutPrefix(body, []byte(openersMagic))
	if !bytes.Equal(raw[len(body):], fixed.Append(nil, crc32.ChecksumIEEE(body))) {
		return made
	}
	for ok {
		var stored storedOpener
		if rest, ok = fixed.Cut(rest, &stored); ok {
			made[stored.Name] = stored.Opener
		}
	}
	return made
}
