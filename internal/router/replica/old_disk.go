package replica

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A first holder whose directory was put back is Unconfirmed until it knows what the followers of the lost time have.

// askFriendsEvery is how often it asks whether its friends have been heard.
const askFriendsEvery = 75 * time.Millisecond

// covered is the last signpost of the lost time, once an Unconfirmed holder has posted over it.
type covered struct {
	ID home.Key `json:"id"`
	By home.Key `json:"by"`
}

// cover comes before a signpost is posted.
func (s First) cover(by home.Key) {
	if s.Covered.By != s.signpostID {
		s.Covered.ID, s.hasCovered = s.signpostID, true
	}
	s.Covered.By = by
	if !s.Unconfirmed() {
		s.Covered = covered{}
	}
}

// mayPostOver reports whether it has every signpost and notice that has counted against a follower, as that one's arbiters show.
// A signpost from an old disk could otherwise displace a later one, and let pass a follower that this has stopped.
func (s First) mayPostOver(followers []home.Key) bool {
	may := true
	for _, key := range followers {
		switch p := s.panelOf(key); {
		case !s.Unconfirmed() || p.Waived:
		case s.lacksPanel(key):
			may = len(followers) == 1 // no other can then have the files that a later signpost stood for
		default:
			may = s.ask(s.question(key), p.Doors).Agreed && may
		}
	}
	return may
}

// keptUp reports whether a follower would serve, but for the signposts that this holder has posted since its disk was put back.
func (s First) keptUp(theirs *Position) bool {
	last := s.Covered.ID
	acknowledged := len(theirs.Trusted) > 0 && (last == noSignpost || s.Edition().HasSignpost(edition.SignpostID(last), theirs.Trusted))
	return s.Covered.By == s.signpostID && acknowledged && (theirs.Abreast == last || !s.isOutran(last))
}

// PutBack records that the directory from which an edition was read is a copy.
func PutBack(h *edition.Holder) {
	s := State{Kept: Kept{Holder: *h, Notes: NotesOf(h)}}
	s.putBack()
	*h = s.Stored()
}

// FindPutBack records that the directory of a running router has turned out to be a copy.
func (s *State) FindPutBack() {
	followers := s.Followers()
	knowsAll := !s.Leads() || s.AsFirst().knowsWhatTheyHave(followers)
	s.putBack()
	s.SetUnconfirmed(s.Awaiting)
	if s.Recalling = s.Leads(); knowsAll {
		s.Know(followers...)
	} else {
		s.AsFirst().await(followers)
	}
	s.noteAwaiting()
	s.Rescans++
}

func (s *State) putBack() {
	s.Restored, s.Mirrors.Found, s.Passed, s.Abreast = true, nil, home.Key{}, home.Key{}
	s.Recalling, s.Known, s.Unscanned = true, nil, len(s.Scanned) == 0 || s.Unscanned && s.Awaiting
	s.Blank = len(s.Vector()) == 0 || s.Blank && s.Awaiting
	if !s.hasCovered { // each friend may tell of the same snapshot
		s.Covered = covered{}
	}
	s.PutBack()
	s.SetUnconfirmed(true)
}

// noteAwaiting follows each event that may have begun or ended being Unconfirmed.
func (s *State) noteAwaiting() {
	if s.Awaiting = s.Unconfirmed(); !s.Awaiting {
		s.Awaited = nil
	}
}

// unknown returns those of a first holder's followers that are from a lost time, and for which it does not wait yet.
func (s *State) unknown(followers []home.Key) []home.Key {
	if !s.Recalling && !s.Unconfirmed() {
		return nil
	}
	return without(followers, s.Known)
}

// Know records that a first holder need not begin to wait for some followers, as for one that joins now.
func (s *State) Know(followers ...home.Key) { s.Known = slices.Concat(s.Known, s.unknown(followers)) }

func (s First) await(followers []home.Key) {
	if len(followers) > 0 {
		s.Know(followers...)
		s.Awaited = append(without(s.Awaited, followers), followers...)
		s.SetUnconfirmed(true)
	}
}

// knowsWhatTheyHave reports whether it has merged with all of some followers since its start, or is meeting one of them that may serve.
func (s First) knowsWhatTheyHave(followers []home.Key) bool {
	unmet := func(key home.Key) bool {
		_, met := s.acks[key]
		return !met
	}
	return !slices.ContainsFunc(followers, unmet) || s.Meets(func(m *Meeting) bool {
		theirs := m.Theirs()
		return slices.Contains(followers, m.Key) && (theirs.Serving || s.keptUp(theirs)) && s.Edition().Covers(theirs.Seen...)
	})
}

// keepConfirmed goes on once it has that evidence. No wait takes its place, nor does a retirement or a new follower.
func (s First) keepConfirmed(followers []home.Key) {
	if unknown := s.unknown(followers); len(unknown) > 0 {
		s.await(unknown)
		s.changed()
	}
	if len(s.Awaited) > 0 && s.knowsWhatTheyHave(s.Awaited) {
		s.SetUnconfirmed(false)
		s.SeeSignpost(s.Signpost())
		s.changed()
	}
	s.noteAwaiting()
}

// hearFriends gives the friends time to bring back the followers that its directory knows nothing of.
func (s First) hearFriends() {
	if !s.vouches && (s.World.HeardFriends() || s.Since(s.Began) >= LongestLag) {
		s.asksFriends, s.vouches = false, true
		s.changed()
	} else if !s.vouches {
		s.before(s.Now.Add(askFriendsEvery))
	}
}

// Vouches reports whether its edition speaks for its folders: its friends have had their say on its disk, and it lacks no changes.
func (s First) Vouches() bool { return s.Serving() && s.vouches }

// A snapshot from before a follower acknowledged a signpost would count on that signpost to stop it. So the follower
// may rely on its acknowledgement only once a friend of the first holder's has a sealed page that gives such a snapshot away.

// unmarked reports whether what a follower has stored has a signpost for which it must still wait.
func (s First) unmarked(follower home.Key, stored edition.Vector) bool {
	return !s.Edition().HasSignpostsOf(stored, s.Marked[follower])
}

func (s First) mark(follower home.Key, stored edition.Vector) {
	s.Marked = with(s.Marked, follower, s.Marked[follower].With(stored...))
}

// keepMarked waits for one sealed page at a time, for all the followers that need it.
func (s First) keepMarked() {
	if s.marking {
		return
	}
	due := maps.Clone(s.Saved.acks)
	maps.DeleteFunc(due, func(key home.Key, stored edition.Vector) bool {
		return s.Marked[key].Covers(stored...) || !s.unmarked(key, stored)
	})
	if s.marking = len(due) > 0; s.marking {
		s.begin(Task{Friends: s.Posted.Friends, Done: func(s *State) {
			s.marking = false
			for key, stored := range due {
				s.AsFirst().mark(key, stored)
			}
		}})
	}
}

// abreast returns the followers that are there and keep up, for which no new signpost is meant.
func (s First) abreast(followers []home.Key) []home.Key {
	return slices.DeleteFunc(slices.Clone(followers), func(key home.Key) bool {
		return !s.Fresh(s.With(key)) || !s.Has(nameOf(key)).Covers(s.dates.late...) || s.unmarked(key, s.Vector())
	})
}

// presume counts on a signpost that has just been prepared to stop none of some followers. Every disk that has it says so, and they need no mark.
func (s First) presume(followers []home.Key) {
	for _, key := range followers {
		s.Presume(nameOf(key))
		s.mark(key, s.Vector())
	}
}
