package session

import (
	"slices"
	"time"
)

// Each refusal sends a stream on to the next pick. One holder can have picksEach of them, one for each of its guards.
// The first refusal is followed by one pick more than that, which also covers three holders where 255 and 0 lead to the same.
const picksEach, mostHolders = 3, 4

// Followers neither serve nor refuse a port that their first holder lacks, and only send the reader on. A busy holder
// does that only once. So at the second such reply the reader asks widePicks at once, and one refusal among them stands.
// A crowd asks in turn, since it keeps within its window.
const sentOnTwice, widePicks = 2, 10

// refusal is a pick that has led to a holder whose service did not take the stream.
type refusal struct {
	pick   byte
	holder [8]byte // zeros if it does not publish the service, since it then gives no ticket
}

// picks chooses among a block's holders. A reader does not know which holder a pick leads to, or how many there are.
type picks struct {
	pick      byte // of the next hello
	other     byte // the last that led to a holder which could not have the stream
	scouts    int  // how many hellos for further picks go with the next, so that a closed port is soon known for one
	refusals  []refusal
	unheard   []byte // the picks of a new stream that no holder has replied to
	sentOn    int    // replies that have sent the new stream on, refusals included
	askedWide bool

	// A program that has refused the stream may only be restarting, so it is asked again while the stream waits for a silent holder.
	doubted  [8]byte       // the holder whose program was the last to refuse
	askAgain time.Duration // when that lapses, or 0 if it stands
	lapsed   bool
}

func (k *picks) choose(pick byte)    { k.pick = pick }
func (k *picks) advance()            { k.pick++ }
func (k *picks) noteOther(pick byte) { k.other = pick }
func (k *picks) scout(n int)         { k.scouts = n }

// leave goes on from a pick, unless the stream has done so already.
func (k *picks) leave(pick byte) {
	if pick == k.pick {
		k.pick++
	}
}

func (k *picks) takeScouts() (n int) {
	n, k.scouts = k.scouts, 0
	return n
}

func (k *picks) noteRefusal(r refusal) {
	if !slices.Contains(k.refusals, r) {
		k.refusals = append(k.refusals, r)
	}
}

// doubt has a program's refusal lapse at some time, unless that is 0.
func (k *picks) doubt(holder [8]byte, at time.Duration) {
	k.doubted, k.askAgain, k.lapsed = holder, at, false
}

func (k *picks) refusedBy(holder [8]byte) bool {
	if k.lapsed && holder == k.doubted {
		return false
	}
	return slices.ContainsFunc(k.refusals, func(r refusal) bool { return r.holder == holder })
}

// expect notes that a new stream's hello has left with the present pick.
func (k *picks) expect() {
	if !slices.Contains(k.unheard, k.pick) {
		k.unheard = append(k.unheard, k.pick)
	}
}

// hear notes the reply to one of the hellos in a race. Before any refusal it also ends the wait for earlier picks,
// which may have met an outage that is now over. The picks that follow a refusal lead to their holders again.
func (k *picks) hear(a *attachment, race []*attachment) {
	k.unheard = slices.DeleteFunc(k.unheard, func(pick byte) bool {
		return pick == a.pick || len(k.refusals) == 0 &&
			!slices.ContainsFunc(race, func(other *attachment) bool { return other.pick == pick && other.began >= a.began })
	})
}

// returnToUnheard takes those picks in turn that have had no reply, once there are no others. That of a refusal which lapses becomes one of them, and is the next.
func (k *picks) returnToUnheard(turn uint32, now time.Duration) {
	switch {
	case len(k.unheard) == 0 || k.hasFurther():
	case k.askAgain != 0 && now >= k.askAgain:
		k.scouts, k.askAgain, k.lapsed = 0, 0, true
		for _, r := range k.refusals { // the last counts, since heralds may have led the first past a silent holder
			if r.holder == k.doubted {
				k.pick = r.pick
			}
		}
	default:
		k.pick, k.scouts = k.unheard[int(turn)%len(k.unheard)], 0
	}
}

// mayFindTaker reports whether some pick could lead to a holder that has not refused. No number of refusals speaks for a silent one.
func (k *picks) mayFindTaker() bool { return k.hasFurther() || len(k.unheard) > 0 }

// hasFurther reports whether the refusals so far leave room for a holder that no pick has led to.
func (k *picks) hasFurther() bool {
	holders := map[[8]byte]bool{}
	for _, r := range k.refusals {
		holders[r.holder] = true
	}
	return len(holders) < mostHolders && len(k.refusals) <= picksEach*len(holders) && (len(k.refusals) == 0 || k.sentOn < sentOnTwice+widePicks)
}

// widen counts a reply that has sent a new stream on, and reports whether scouts are to go at once.
func (k *picks) widen(race []*attachment, roomForWide bool) bool {
	k.sentOn++
	awaited := slices.ContainsFunc(race, func(a *attachment) bool { return slices.Contains(k.unheard, a.pick) })
	switch {
	case !k.hasFurther(), awaited && len(k.refusals) > 0:
		return false
	case k.sentOn-len(k.refusals) >= sentOnTwice && !k.askedWide && roomForWide:
		k.scouts, k.askedWide = widePicks-1, true
	case len(k.refusals) > 0:
		k.scouts = picksEach
	default:
		return false
	}
	return true
}
