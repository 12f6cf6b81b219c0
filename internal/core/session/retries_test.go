package session

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

var deadBlock = claim.Address{1}

// outage counts the reader's hellos to deadBlock, and fails them while it is on.
type outage struct {
	on     bool
	hellos int
}

func (r *rig) outage(fail func(*path)) *outage {
	o, open := &outage{on: true}, r.reader.Send
	r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		end := open(link, try, seal)
		if link.Block == deadBlock && o.on {
			o.hellos++
			p := r.paths[len(r.paths)-1]
			r.paths = r.paths[:len(r.paths)-1]
			fail(p)
		}
		return end
	}
	return o
}

var failures = map[string]func(*path){"silence": func(*path) {}, "closes": func(p *path) { p.near.Close() }}

func (r *rig) dialMany(streams int) (established func() int) {
	var all []*Stream
	for range streams {
		all = append(all, r.reader.Dial(claim.Link{Block: deadBlock}, Service{}, nil))
	}
	return func() (n int) {
		for _, s := range all {
			if s.Established() {
				n++
			}
		}
		return n
	}
}

func TestWaitingStreamsShareABudgetAndAllComeBack(t *testing.T) {
	const streams = 100
	for name, fail := range failures {
		r := newRig()
		o := r.outage(fail)
		established := r.dialMany(streams)
		if r.step(40 * second); o.hellos > 7*streams {
			t.Errorf("%s: %d streams sent %d hellos in 40 s", name, streams, o.hellos)
		}
		o.on = false
		if r.step(9 * second); established() != streams {
			t.Errorf("%s: 9 s after the outage, %d of %d streams are answered", name, established(), streams)
		}
	}
}

func TestStreamsThatWaitForADeadBlockDoNotDelayAnothersRace(t *testing.T) {
	for name, fail := range failures {
		r := newRig()
		r.outage(fail)
		r.dialMany(5)
		r.step(60 * second)
		stream := r.reader.Dial(claim.Link{}, Service{}, nil)
		r.loop.Run()
		r.paths[len(r.paths)-1].stalled = true
		if r.step(2 * second); !stream.Established() {
			t.Errorf("%s: no answer within 2 s", name)
		}
	}
}

func TestNoHelloIsMadeWithoutARoute(t *testing.T) {
	r := newRig()
	lookup, routed := r.reader.Lookup, false
	r.reader.Lookup = func(a claim.Address) (*claim.Claim, bool) {
		current, _ := lookup(a)
		return current, routed
	}
	established := r.dialMany(100)
	r.step(int(time.Minute/time.Second) * second)
	routed = true
	r.reader.Retry(deadBlock)
	if r.step(second / 2); established() != 100 || len(r.hellos) != 100 {
		t.Errorf("%d hellos gave %d answers in half a second", len(r.hellos), established())
	}
}

func TestAReaderBesideADropperKeepsItsBudget(t *testing.T) {
	r := newRig()
	open, swallow := r.reader.Send, 0
	r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		end := open(link, try, seal)
		r.paths[len(r.paths)-1].stalled = swallow > 0
		swallow--
		return end
	}
	for i := range byte(10) {
		swallow = 13 // hellos, each of which goes to two heralds or more
		stream := r.reader.Dial(claim.Link{Block: claim.Address{i}}, Service{}, nil)
		for range 28 {
			if !stream.Established() {
				r.step(second)
			}
		}
		if !stream.Established() {
			t.Fatalf("stream %d has had too few tries", i)
		}
		stream.Abort()
	}
}

// In a split, heralds close the hellos for the other side's blocks, and most routers want one of those.
func TestALoneStreamThatIsRefusedEverywhereBacksOff(t *testing.T) {
	r := newRig()
	o := r.outage(failures["closes"])
	established := r.dialMany(1)
	if r.step(60 * second); o.hellos > 22 {
		t.Errorf("%d hellos in a minute", o.hellos)
	}
	o.on = false
	if r.step(9 * second); established() != 1 {
		t.Error("it has no answer 9 s after the outage")
	}
}

// The seventh hello is the first to go to the fallback heralds.
func TestTimeWithoutAWayDoesNotSpreadTheHellosThatFollow(t *testing.T) {
	r := newRig()
	o := r.outage(failures["closes"])
	send := r.reader.Send
	r.reader.Send = func(claim.Link, Try, func(Note) []byte) Way { return nil }
	r.dialMany(1)
	r.step(20 * second)
	r.reader.Send = send
	r.reader.RetryAll()
	if r.step(3 * second); o.hellos < 7 {
		t.Errorf("%d hellos were sent in 3 s", o.hellos)
	}
}

func TestAHolderThatHasHadToCatchUpIsSoonFound(t *testing.T) {
	for back := 20 * second; back <= 26*second; back += second {
		r := newRig()
		send, hellos, away := r.reader.Send, 0, true
		r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
			way := send(link, try, seal)
			r.paths[len(r.paths)-1].stalled = away
			hellos++
			return way
		}
		stream := r.reader.Dial(claim.Link{}, Service{}, nil)
		stream.dialer.attempt.away = true // as its herald says
		r.step(back)
		away = false
		if r.step(7 * second / 2); !stream.Established() || hellos > 11 {
			t.Errorf("of a holder that is back after %v, %d hellos have found: %v", back, hellos, stream.Established())
		}
	}
}
