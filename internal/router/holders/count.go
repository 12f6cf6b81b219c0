package holders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/internal/member/home"
)

// A first holder whose disk was put back takes numbers a second time. So that it can tell those of the time that it
// has lost from its own, however far it has counted since, all numbers of one run end in a mark that is drawn for it.
const (
	// numberStep is how far apart numbers are. The marks lie below it.
	numberStep = 1 << 24
	// lastNumber keeps anybody from making the count wrap.
	lastNumber = 1 << 62
	// beyondLost is more than a first holder can have counted in a time that it has lost.
	beyondLost = numberStep << 24
)

// A past has the numbers from which a first holder's folder has come.
type past struct {
	// Runs has the last number of each of the latest runs that took any, the newest first.
	Runs [16]uint64 `json:"runs,omitzero"`
	// Settled is the number up to which nobody has files that the folder should have instead.
	Settled uint64 `json:"settled,omitempty"`
}

// count is what only a first holder stores.
type count struct {
	past
	// Outline is that of the list which was last numbered.
	Outline string `json:"outline,omitempty"`
	// Later is the highest number of a lost time that a follower or a mirror has, with its tag.
	// While there is one, the files are set back, and get no new number.
	Later    uint64 `json:"later,omitempty"`
	LaterTag string `json:"later_tag,omitempty"`
	// Doubtful says that only a floor has shown that, and the folder had changed, so it may just as well have later files.
	// It is set ahead if the folder has changed before the floor could be read.
	Doubtful bool  `json:"doubtful,omitempty"`
	Doubt    doubt `json:"doubt,omitzero"`
	// Restored says that the directory has once been put back.
	Restored bool `json:"restored,omitempty"`
	// Source is the hash of the folder's path. It has Moved if it was another before, and nothing has been settled since.
	Source home.Key `json:"source,omitzero"`
	Moved  bool     `json:"moved,omitempty"`
	// Raised is the highest floor that it has given, or was about to.
	Raised uint64 `json:"raised,omitempty"`
	// Followers has room for some that an old disk knows nothing of.
	Followers [2 * home.MaxHolders]bounds `json:"followers,omitzero"`
}

// newMark is even, since a follower of release 0.3.0 adds one to a number.
func newMark() uint64 { return 2 + 2*rand.Uint64N(numberStep/2-1) }

// spareMark is that of the numbers which follow a stored one while the disk takes no write. A restart forgets them,
// and this tells them from those of a time whose disk was lost.
func spareMark(stored uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, stored))
	return 2 + 2*(binary.BigEndian.Uint64(sum[:])%(numberStep/2-1))
}

// chooseMark follows a write. A number that it has failed to store has not been shown yet, and is taken again.
func (s *Site) chooseMark(before *Stored) {
	e := &s.kept
	switch {
	case !s.unsaved && s.spare:
		s.mark, s.spare = newMark(), false
	case s.unsaved && !s.spare && e.Heard != before.Heard:
		s.mark, s.spare, e.Runs = spareMark(before.Runs[0]), true, before.Runs
		if s.count(e, 0); e.Copied != before.Copied {
			e.Copied = e.Heard
		}
		_ = s.Keep(*e) // it goes on trying
	}
}

// spareOf returns the stored number that another has followed unstored, if it has. The write that failed may yet have stored the next.
func (c *count) spareOf(number uint64) (stored uint64, ok bool) {
	for _, last := range c.Runs {
		if mark := number &^ 1 % numberStep; number > last && (mark == spareMark(last) || mark == spareMark(last-numberStep)) {
			return last, true
		}
	}
	return 0, false
}

// owns reports whether the folder has come from the files with a number.
func (p *past) owns(number uint64) bool {
	return number&^1 <= p.Settled || slices.ContainsFunc(p.Runs[:], func(last uint64) bool { return leadsTo(number, last) })
}

// mayLead reports whether a follower's latest files, with this origin, have come from those with a number, or it cannot say.
func (p *past) mayLead(number, latest uint64) bool {
	return *p == past{} || p.owns(number) || leadsTo(number, latest)
}

// leadsTo reports whether a number is another, or an earlier one of the same run.
func leadsTo(number, last uint64) bool {
	number, last = number&^1, last&^1
	return number <= last && number%numberStep == last%numberStep
}

// count takes the next number, which is above one that another has heard.
func (s *Site) count(e *Stored, heard uint64) uint64 {
	if e.Runs[0]%numberStep != s.mark {
		e.Settled = max(e.Settled, e.Runs[len(e.Runs)-1])
		copy(e.Runs[1:], e.Runs[:])
	}
	e.Heard = (max(e.Heard, min(heard, lastNumber))/numberStep+1)*numberStep + s.mark
	e.Runs[0] = e.Heard
	return e.Heard
}

// settle takes the present files for later than all up to a number.
func (s *Site) settle(e *Stored, number uint64) {
	e.Settled, e.Later, e.LaterTag, e.Moved, e.Doubtful = max(e.Settled, min(number, lastNumber)), 0, "", false, false
	e.Copied, s.numbered = s.count(e, number), e.Tag
}

// Listed implements folder.Editions.
func (s *Site) Listed(tag, outline string, complete bool) {
	if s.Following != nil {
		return
	}
	s.keep(func(e *Stored) {
		// After a restore all is hashed anew, which is no change.
		e.Tag, s.hashing = tag, s.hashing && !complete && outline == e.Outline
		if complete && s.found == "" {
			if s.found = tag; s.startedWith != "" && tag != s.startedWith {
				s.doubtFolder(e)
			}
		}
		if !s.inTouch && !s.hashing && e.Later == 0 && tag != s.startedWith { // the next run could not tell
			e.Doubtful = true
		}
		switch {
		case e.Later != 0 && complete && tag == e.LaterTag:
			s.settle(e, e.Later)
		case e.Later != 0 || s.hashing:
			return
		case tag != s.numbered:
			e.Copied, s.numbered = s.count(e, 0), tag
		}
		e.Outline = outline
	})
}

// hear tells a first holder of files that it has once had. If it knows nothing of their number, its disk has been put
// back. Its own files are then the older ones, unless they are or were just the same.
// A number that could not be stored shows no such thing, unless the files too are as they were before it.
func (s *Site) hear(e *Stored, number uint64, tag string) {
	number = min(number, lastNumber)
	same := tag != "" && (tag == e.Tag || tag == s.startedWith || tag == s.found)
	stored, spare := e.spareOf(number)
	same = same || spare && e.Copied > stored
	switch {
	case e.owns(number):
	case spare && !same && s.hashing: // it cannot tell yet
	case same && number >= e.Later:
		s.settle(e, number)
	case same:
		e.Settled = number
	case number > e.Later || number == e.Later && tag != "":
		e.Later, e.LaterTag = number, tag
		if lost := unmarked(number); lost > 0 && e.Copied >= lost { // no follower must get ahead of those files by copying ours
			e.Copied = lost - numberStep + e.Copied%numberStep
		}
	}
}

// belowFloor reports whether the mesh shows that a first holder has had later files than those which it found at its start.
func (e *Stored) belowFloor() bool {
	return e.Later != 0 && !e.Doubtful && e.Floor > max(e.Raised, e.Settled)
}

// BelowFloor reports whether a first holder that is set back leaves readers waiting even if no follower is up.
func (s *Site) BelowFloor() bool { return new(s.stored()).belowFloor() }

// SetBack reports whether a first holder's files are older than those that a follower or a mirror has had.
func (s *Site) SetBack(ctx context.Context) bool {
	if s.stored().Later != 0 {
		s.tag(ctx) // they may have been brought back
	}
	return s.stored().Later != 0
}

// Confirm has a holder go on with its files as they are, and reports whether those were held to be old.
func (s *Site) Confirm() (wasSetBack bool) {
	if s.Following != nil {
		return s.trust() || s.serveAsItIs()
	}
	s.keep(func(e *Stored) {
		if wasSetBack = e.Later != 0; wasSetBack {
			s.settle(e, max(e.Later, e.Heard)+beyondLost)
		}
	})
	s.tags.last.Store(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.health = sound
	return wasSetBack
}
