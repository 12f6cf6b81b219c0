package witness

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Witnesses repeat what their own witnesses said, so a whole mesh can agree on a wrong time. Friends' clocks break that
// circle: a router whose friends all bear out its own clock goes by that. They can thus choose between two times,
// but never supply one, by which they could recognise its door. See journal/time-without-feedback.md.

const (
	// mostShift bounds the secret amount by which a Word is off, so that it hides the small error that a door's answers show.
	mostShift = 10
	// nearEnough is how many seconds a friend's Word may be from a clock that it bears out.
	nearEnough = mostShift + 3
	// farOff is the least error that friends can overrule. They cannot bear out such a clock while they have the right time.
	farOff = 30
	// cycle is the modulus of Word.Rest. It is prime, so no round error vanishes.
	cycle = 4001
	// fewestFriends keeps one friend from deciding alone.
	fewestFriends = 2
	// retellAfter follows the drift between two friends' clocks.
	retellAfter = time.Hour
)

// A Word is what a router tells its friends of the time. It does not show whether the router's clock is wrong.
type Word struct {
	Agreed int64
	// Rest is the router's own clock modulo cycle, if that is far from Agreed, and otherwise a decoy.
	Rest uint16
}

// aged returns what a word has become after some time.
func (w Word) aged(by time.Duration) Word {
	seconds := int64(by / time.Second)
	return Word{w.Agreed + seconds, rest(int64(w.Rest) + seconds)}
}

func rest(unix int64) uint16 { return uint16((unix%cycle + cycle) % cycle) }

func within(a, b, most int64) bool { return a >= b-most && a <= b+most }

func (w Word) restWithin(unix, most int64) bool {
	return int64(rest(int64(w.Rest)-unix+most)) <= 2*most
}

// A Telling is a Word that has gone to a friend or come from one. Its zero value is none.
type Telling struct {
	word Word
	at   time.Duration
	told bool
}

// disguise is what hides a router's clock in its Word.
type disguise struct{ shift, decoy int64 }

// newDisguise gives half of all routers another decoy at each start, since some wrong clocks keep their error and some do not.
func newDisguise(secret [32]byte, start int64) disguise {
	random := rand.New(rand.NewChaCha8(claim.Derive(secret, "wick clock disguise 1")))
	d := disguise{shift: random.Int64N(2*mostShift+1) - mostShift}
	if random.IntN(2) == 0 {
		random = rand.New(rand.NewChaCha8(claim.Derive(secret, "wick clock decoy 1", binary.BigEndian.AppendUint64(nil, uint64(start)))))
	}
	d.decoy = random.Int64N(cycle)
	return d
}

// News returns the Word for a friend who was last sent that one, unless it would tell nothing new.
// There is none before witnesses have answered, since the agreed time is then the router's own.
func (c *Clock) News(last Telling) (_ Word, ok bool) {
	if !c.vouched {
		return Word{}, false
	}
	own, agreed := c.Wall(), c.Unix()
	if within(own, agreed, farOff) {
		own += c.disguise.decoy
	}
	w, age := Word{agreed + c.disguise.shift, rest(own + c.disguise.shift)}, c.Loop.Now()-last.at
	known, drift := last.word.aged(age), int64(slack/time.Second)
	return w, !last.told || age >= retellAfter || !within(known.Agreed, w.Agreed, drift) || !known.restWithin(int64(w.Rest), drift)
}

// Told notes that a Word has just been sent or received.
func Told(loop *sched.Loop, w Word) Telling { return Telling{w, loop.Now(), true} }

// AheadOf returns how much further the time has gone from an earlier Telling than this router's running clock, and how far that has gone.
func (t Telling) AheadOf(earlier Telling) (leap, age time.Duration, known bool) {
	const longest = 1 << 30 // seconds, which keeps any word from overflowing
	age = t.at - earlier.at
	return time.Duration(min(max(t.word.Agreed-earlier.word.Agreed, -longest), longest))*time.Second - age, age, t.told && earlier.told
}

// borneOut reports whether each friend who is up has this time, by its own clock or by its witnesses.
func (c *Clock) borneOut(own int64) bool {
	friends := 0
	for t := range c.Friends {
		w := t.word.aged(c.Loop.Now() - t.at)
		if !t.told || !within(w.Agreed, own, nearEnough) && !w.restWithin(own, nearEnough) {
			return false
		}
		friends++
	}
	return friends >= fewestFriends
}
