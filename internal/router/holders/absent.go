package holders

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

// A first holder raises the floor when a follower misses a change. Once will do for each absence, however many follow.

// bounds are all that a first holder knows of a follower's latest list.
type bounds struct {
	Who   uint64 `json:"who,omitempty"` // the start of its key
	Least uint64 `json:"least,omitempty"`
	Most  uint64 `json:"most,omitempty"` // zero unless it is away
	Void  uint64 `json:"void,omitempty"` // the floor that it was last told to pass
	// Leapt is a number that a leap has given to files which it may have under an earlier one.
	Leapt uint64 `json:"leapt,omitempty"`
	// Asked says that it has been here since the present doubt began.
	Asked bool `json:"asked,omitempty"`
	// Unlisted says that it last came without its invitation, of which an old disk knows nothing.
	Unlisted bool `json:"unlisted,omitempty"`
}

// A contact is when a follower last asked for anything, and the number that it may have got.
type contact struct {
	at     time.Time
	copied uint64
	asked  bool // or else it stands for the first holder's start
}

// A dated edition is one that the first holder has had since a time.
type dated struct {
	edition
	since time.Time
}

func who(key home.Key) uint64 { return binary.BigEndian.Uint64(key[:]) | 1 }

// boundsOf makes a place for a follower that has none. If all are taken, what it returns is not kept.
func (c *count) boundsOf(follower uint64) *bounds {
	for _, wanted := range []uint64{follower, 0} {
		if at := slices.IndexFunc(c.Followers[:], func(b bounds) bool { return b.Who == wanted }); at >= 0 {
			c.Followers[at].Who = follower
			return &c.Followers[at]
		}
	}
	return &bounds{}
}

// contacted notes that a follower may now have all that this holder has. It need not have told its position.
func (s *Site) contacted(key home.Key, theirs *position) {
	s.keep(func(e *Stored) {
		if s.Following != nil {
			if latest := s.latest(*e); theirs == nil || theirs.latest() < latest {
				e.Lent, s.lent = max(e.Lent, latest), max(s.lent, latest)
			}
			return
		}
		s.contacts[who(key)] = contact{time.Now(), e.Copied, true}
		b := e.boundsOf(who(key))
		if b.Asked = e.Doubt.Copy || e.Doubt.Changed; b.Most != 0 && b.Most < e.Floor {
			s.overcome = e.Floor
		}
		if b.Most = 0; theirs == nil {
			return
		}
		b.Least = theirs.latest()
		for i := range e.Followers {
			if other := &e.Followers[i]; other.Most != 0 {
				other.Most = max(other.Most, theirs.Lent)
			}
		}
		s.lent = max(s.lent, theirs.Lent)
	})
}

// HasUnlisted reports whether a first holder has a follower that its state knows nothing of. It does not use the disk.
func (s *Site) HasUnlisted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.shown.Followers[:], func(b bounds) bool { return b.Unlisted })
}

// watchAbsent runs on a first holder.
func (s *Site) watchAbsent(ctx context.Context) {
	began := contact{at: time.Now(), copied: s.stored().Copied}
	var recent []dated
	var looked time.Time
	for ; ctx.Err() == nil; pause(ctx, askEvery/4, nil) {
		if s.hearFloor(ctx); ctx.Err() == nil {
			s.keep(func(e *Stored) { s.inTouch, e.Doubtful = true, e.Doubtful && e.Later != 0 })
		}
		b := s.State().BlockAt(s.Block)
		if b == nil || !s.hasFiles() {
			continue
		}
		s.tellOfReturn(ctx, b)
		present, least := s.takeRoll(b, began)
		// Questions have the folder looked at. Without them its last list, which stands for a disk that is lost, would grow old.
		if len(present) == 0 && least != lastNumber { // the next change must reach the mesh soon, whatever a walk costs
			s.tagUnless(ctx, func(last *walked) bool { return time.Since(last.ended) >= 2*askEvery })
		} else if len(present) == 0 && slices.ContainsFunc(b.Holders, home.Holder.Joined) && time.Since(looked) >= 2*askEvery {
			s.tag(ctx)
			looked = time.Now()
		}
		e := s.stored()
		if len(recent) == 0 || recent[len(recent)-1].Copied != e.Copied {
			recent = append(recent, dated{e.edition, time.Now()})
		}
		// A floor must not shut out a follower that is only moments behind.
		due := func(d dated) bool {
			return time.Since(d.since) >= longestLag || !slices.ContainsFunc(present, func(has uint64) bool { return has < d.Copied })
		}
		for len(recent) > 1 && due(recent[1]) {
			recent = recent[1:]
		}
		if number := unmarked(recent[0].Copied); due(recent[0]) && number > max(least, e.Floor) && e.Later == 0 {
			s.raiseFloor(ctx, b, number, recent[0].Tag)
			s.spareSame(ctx, b, recent[0].edition)
		}
	}
}

// takeRoll returns the number of each follower that is there, and the least of all that may be above the floor.
func (s *Site) takeRoll(b *home.Block, began contact) (present []uint64, least uint64) {
	least = lastNumber
	waived, _ := s.inMesh(&s.waiver)
	s.keep(func(e *Stored) {
		known := e.Followers
		for _, h := range b.Holders {
			if _, seen := s.contacts[who(h.Key)]; h.Joined() && !seen {
				s.contacts[who(h.Key)] = began
			}
		}
		for i, f := range known { // one that an old disk knows nothing of stays until it is shut out
			if joined := slices.ContainsFunc(b.Holders, func(h home.Holder) bool { return who(h.Key) == f.Who }); !joined && f.Most != 0 && f.Most < e.Floor {
				e.Followers[i] = bounds{}
				delete(s.contacts, f.Who)
			} else if _, seen := s.contacts[f.Who]; f.Who != 0 && !seen {
				s.contacts[f.Who] = began
			}
		}
		if time.Since(began.at) >= answerWait {
			s.outrunLost(e, waived.number)
		}
		for follower, last := range s.contacts {
			f := e.boundsOf(follower)
			if f.Most == 0 && min(time.Since(last.at), time.Since(began.at)) < answerWait {
				if present = append(present, f.Least); max(f.Least, f.Void) >= max(e.Floor, 1) { // a restart on a full disk would forget that it is behind
					least = min(least, f.Least)
				}
				continue
			} else if f.Most == 0 {
				f.Most = max(last.copied, s.lent, min(f.Least, lastNumber), f.Void, 1) // one that is set back shows less than the follower has
			}
			if f.Most >= e.Floor || waived.number >= e.Floor {
				least = min(least, f.Least)
			}
		}
	})
	return present, least
}

// tellOfReturn waives a floor that a follower has overcome, if the disk cannot store that. The next run would take it to be shut out still.
// A waiver also tells later runs of a leap.
func (s *Site) tellOfReturn(ctx context.Context, of *home.Block) {
	waived, n := s.inMesh(&s.waiver)
	var owed floor
	s.keep(func(*Stored) {
		if !s.unsaved {
			s.overcome = 0
		}
		owed.number = unmarked(max(s.overcome, s.leaping))
	})
	if owed.number > waived.number && n != (home.Notice{}) {
		b := s.floorBlock(n, owed, "")
		b.StayDark = of.StayDark
		_ = s.Announce(ctx, &b) // or else the next turn does
	}
}

func (s *Site) raiseFloor(ctx context.Context, of *home.Block, number uint64, tag string) {
	n, ok := s.noticeOf(&s.floor)
	if !ok {
		return
	}
	s.keep(func(e *Stored) { e.Raised = number })
	f := floor{number: number}
	s.keep(func(*Stored) { f.unsaved = s.unsaved })
	b := s.floorBlock(n, f, tag)
	if b.StayDark = of.StayDark; s.Announce(ctx, &b) == nil {
		s.keep(func(e *Stored) { e.Floor = max(e.Floor, number) })
	}
}

// hearFloor shows a first holder on an old disk that it has had later files, even if no follower that has them is up.
func (s *Site) hearFloor(ctx context.Context) {
	f, n := s.inMesh(&s.floor)
	e := s.keep(func(e *Stored) { e.Floor = max(e.Floor, f.number) })
	if f.number <= max(e.Raised, e.Settled) {
		return
	}
	given, err := s.Claim(ctx, n.Address(s.Network))
	if err != nil {
		return
	}
	s.tag(ctx)
	var holders []home.Holder
	if b := s.State().BlockAt(s.Block); b != nil {
		holders = b.Holders
	}
	s.keep(func(e *Stored) {
		tags := []string{e.Tag, s.startedWith, s.found}
		if at := slices.IndexFunc(tags, func(tag string) bool { return s.floorBlock(n, f, tag).Claim == given }); at >= 0 {
			s.hear(e, f.number, tags[at])
		} else if !f.unsaved {
			s.hear(e, f.number, "")
			if e.Later == f.number && !s.hashing && (s.found == "" || s.found != s.startedWith) { // a file may never get its hash
				e.Doubtful = true
			}
			if e.Later == f.number && e.Doubtful && s.allOwn(e, holders) {
				e.Later, e.Doubtful, e.Raised = 0, false, f.number
				e.Copied, s.numbered = s.count(e, f.number), e.Tag
			}
		} else if e.Later == 0 && !s.hashing { // it shows no old disk, but followers must get above it
			e.Raised, e.Copied = f.number, s.count(e, f.number)
		}
	})
}

// allOwn reports whether each follower has asked in this run, and none has files of a lost time. It runs within keep.
func (s *Site) allOwn(e *Stored, holders []home.Holder) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(holders, func(h home.Holder) bool {
		r, asked := s.reports[h.Key]
		return h.Joined() && (!asked || r.Copied == 0 || !e.owns(r.latest()))
	})
}
