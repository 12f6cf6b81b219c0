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

// openers has those of all links that inner gates let through, or that open locks. Each takes milliseconds to make, and a gated block has no tether
// until it has them all. So they are made beside the loop, and stored for the next start.
type openers struct {
	o       *Owner
	made    map[openerName]keylist.Opener
	waiting []*block // each lacks some
	locking []*block // their holders have none so far, which costs their visitors only a round trip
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

// sort returns the openers that some links have, and the links that have none yet.
func (s *openers) sort(links []claim.Link) (all []keylist.Opener, lacking []claim.Link) {
	for _, link := range links {
		if opener, made := s.made[s.nameOf(link)]; made {
			all = append(all, opener)
		} else {
			lacking = append(lacking, link)
		}
	}
	return all, lacking
}

// of returns the openers of a block's links. If any has yet to be made it returns nil, and the block will be woken.
func (s *openers) of(b *block, links []claim.Link) (all []keylist.Opener) {
	if all, b.lacking = s.sort(links); len(b.lacking) == 0 {
		return all
	}
	s.waiting = append(s.waiting, b)
	s.o.loop.Wake(&s.task)
	return nil
}

// renewLock takes a holder's openers away, and has it given those of its present links.
func (s *openers) renewLock(b *block) {
	b.holder.Openers, s.locking = nil, append(s.locking, b)
	s.o.loop.Wake(&s.task)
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
	switch {
	case len(s.waiting) > 0:
		s.serveGate(s.waiting[0])
	case len(s.locking) > 0:
		s.serveLock(s.locking[0])
	case s.unsaved:
		s.waiting, s.locking, s.unsaved = nil, nil, false
		s.save()
	}
}

func (s *openers) serveGate(b *block) {
	s.makeSome(b.lacking, func(made int) {
		if b.lacking = b.lacking[made:]; len(b.lacking) == 0 {
			b.lacking, s.waiting = nil, s.waiting[1:]
			s.o.loop.Wake(&b.task)
		}
	})
}

func (s *openers) serveLock(b *block) {
	all, lacking := s.sort(b.lockedLinks())
	if len(lacking) > 0 && !b.stopped {
		s.makeSome(lacking, func(int) {})
		return
	}
	b.holder.Openers, s.locking = all, s.locking[1:]
	s.o.loop.At(&s.task, s.o.loop.Now()+openerRest)
}

// makeSome makes the openers of the first links, and then says of how many.
func (s *openers) makeSome(links []claim.Link, then func(made int)) {
	links = links[:min(len(links), openersPerJob)]
	made := make([]keylist.Opener, len(links))
	s.working = true
	s.o.Work(func() {
		for i, link := range links {
			made[i] = s.o.Opener.Of(link)
		}
	}, func() {
		for i, link := range links {
			s.made[s.nameOf(link)] = made[i]
		}
		s.working, s.unsaved = false, true
		then(len(links))
		s.o.loop.At(&s.task, s.o.loop.Now()+openerRest)
	})
}

// save forgets the openers that no block needs, and stores the rest.
func (s *openers) save() {
	needed := map[openerName]bool{}
	for _, b := range s.o.order {
		links, _ := b.gatedLinks()
		for _, link := range append(links, b.lockedLinks()...) {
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
