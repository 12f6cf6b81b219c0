package session

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// The holder answers 100 hellos a second, in order, and 300 come.
func TestAnOverloadedHolderIsSentWhatItCanAnswerAndRecoversAtOnce(t *testing.T) {
	long.Test(t)
	r, room := newRig(), 0
	r.blocked = func(p *path) bool {
		if p.far == nil {
			room--
		}
		return p.far == nil && room < 0
	}
	offer := func(steps, each int) (streams []*Stream) {
		for range steps {
			for range each {
				streams = append(streams, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
			}
			room = 5
			r.step(1)
		}
		return streams
	}
	answered := func(streams []*Stream) (n int) {
		for _, s := range streams {
			if s.Established() {
				n++
			}
		}
		return n
	}
	if n := answered(offer(20*second, 15)); n < 20*100*8/10 || r.reader.Counts.Hellos > 20*100*5/4 {
		t.Errorf("%d hellos got %d answers, of the 2,000 that could be had", r.reader.Counts.Hellos, n)
	}
	fresh := offer(second, 3)
	if offer(2*second, 3); answered(fresh) != len(fresh) {
		t.Errorf("with a backlog waiting, %d of %d fresh streams are answered", answered(fresh), len(fresh))
	}
}

func TestABrowsersPicturesAllSetOutAtOnce(t *testing.T) {
	r := newRig()
	r.dialMany(50)
	if r.loop.Run(); len(r.paths) != 50 {
		t.Errorf("%d hellos are on their way", len(r.paths))
	}
}

func TestRetriesThinOutWhenManyBlocksAreSilent(t *testing.T) {
	long.Test(t)
	r := newRig()
	r.blocked = func(*path) bool { return true }
	for i := range byte(100) {
		r.reader.Dial(claim.Link{Block: claim.Address{i}}, Service{}, nil)
	}
	if r.step(40 * second); r.reader.Counts.Hellos > 100*10 {
		t.Errorf("100 streams sent %d hellos in 40 s", r.reader.Counts.Hellos)
	}
}

func TestANewWayIsTriedAtOnce(t *testing.T) {
	r := newRig()
	r.blocked = func(*path) bool { return true }
	r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	r.reader.RetryAll()
	if r.loop.Run(); len(r.paths) != 2 {
		t.Errorf("%d hellos", len(r.paths))
	}
}

func TestNewStreamsKnowOfUnansweredHellosUntilTheClaimIsReplaced(t *testing.T) {
	const streams = 10
	r := newRig()
	r.blocked = func(*path) bool { return true }
	r.reader.Dial(claim.Link{}, Service{Port: 80}, nil)
	r.step(6 * second)
	r.paths = nil
	for range streams {
		r.reader.Dial(claim.Link{}, Service{Port: 80}, nil)
	}
	if r.loop.Run(); len(r.paths) == 0 || len(r.paths) > fewestInTurn || r.paths[0].try.Unanswered < 2 {
		t.Fatalf("%d hellos went, or they know of no others", len(r.paths))
	}
	r.paths = nil
	r.reader.Void(claim.Address{})
	if r.loop.Run(); len(r.paths) != streams+1 || r.paths[0].try.Unanswered != 0 {
		t.Errorf("%d hellos went to the new holder", len(r.paths))
	}
}

func TestAHolderKnowsThatItIsCrowded(t *testing.T) {
	w := newSite()
	for entry := range byte(crowd - 1) {
		w.floodFrom(claim.Address{entry + 1}, 1, 0, download)
	}
	w.step(5 * second)
	w.ask(w.dial(), page)
	if w.step(second); w.server.Crowded(claim.Address{}) {
		t.Error("a few slow readers are a crowd")
	}
	w.flood(1, 0, download)
	w.step(5 * second)
	w.ask(w.dial(), page)
	if w.step(second); !w.server.Crowded(claim.Address{}) || w.server.Crowded(deadBlock) {
		t.Error("a crowd is not noticed, or at the wrong block")
	}
	if w.loop.Advance(w.loop.Now() + crowdedFor + time.Minute); w.server.Crowded(claim.Address{}) {
		t.Error("it is never forgotten")
	}
}

func TestPagesOfPicturesAreACrowdOnlyFromThreeReaders(t *testing.T) {
	w := newSite()
	for reader, entry := range []claim.Address{{}, {1}, {2}} {
		for herald := range byte(5) {
			w.floodFrom(entry, 10, herald, download)
		}
		w.step(5 * second)
		w.ask(w.dial(), page)
		if w.step(second); w.server.Crowded(claim.Address{}) != (reader == 2) {
			t.Errorf("with %d readers, crowded is %t", reader+1, reader != 2)
		}
	}
}

func TestOnlyAnOverloadRefusesConnectionsAndNeverABrowsers(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		streams        int
		slow, refusals bool
	}{{keptWaiting, true, false}, {1000, true, true}, {1000, false, false}} {
		r, room := newRig(), 0
		r.reader.Dial(claim.Link{}, Service{}, nil)
		r.step(5)
		r.blocked = func(p *path) bool {
			if p.far == nil && c.slow {
				room--
			}
			return p.far == nil && room < 0
		}
		var all []*Stream
		for range c.streams {
			all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
		}
		for range 20 * second {
			room = 1
			r.step(1)
		}
		refused := 0
		for _, s := range all {
			if errors.Is(s.Err(), ErrOverloaded) {
				refused++
			} else if !s.Established() {
				t.Fatalf("%+v: a stream is neither answered nor refused", c)
			}
		}
		if (refused > 0) != c.refusals || r.reader.windows[claim.Link{}].queued != 0 {
			t.Errorf("%+v: %d were refused, and %d still wait", c, refused, r.reader.windows[claim.Link{}].queued)
		}
	}
}

// swallow has the reader's hellos vanish while lost says so.
func (r *rig) swallow(lost func(claim.Link) bool) {
	send := r.reader.Send
	r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		way := send(link, try, seal)
		if lost(link) {
			r.paths = r.paths[:len(r.paths)-1]
		}
		return way
	}
}

func TestARevokedLinkHoldsUpNoOtherToTheSameBlock(t *testing.T) {
	r, revoked := newRig(), claim.Link{Pass: claim.Pass{1}}
	r.swallow(func(link claim.Link) bool { return link == revoked })
	for range 40 {
		good := r.reader.Dial(claim.Link{}, Service{}, nil)
		r.reader.Dial(revoked, Service{}, nil)
		if r.step(second / 2); !good.Established() {
			t.Fatalf("at %v a good link waits", r.loop.Now())
		}
	}
}

// One hello in five gets through, and newcomers are too many for the window.
func TestNewcomersCannotKeepAnOlderStreamWaitingForEver(t *testing.T) {
	r, hellos := newRig(), 0
	r.swallow(func(claim.Link) bool { hellos++; return r.loop.Now() < 10*time.Second || hellos%5 > 0 })
	old := r.reader.Dial(claim.Link{}, Service{}, nil)
	var newcomers []*Stream
	for step := 0; step < 60 && !old.Established() && (r.loop.Now() <= 10*time.Second || old.Attempts() <= 6); step++ {
		newcomers = append(newcomers, r.reader.Dial(claim.Link{}, Service{}, nil))
		if r.step(second); len(newcomers) > 4 {
			newcomers[len(newcomers)-5].Abort()
		}
	}
	if !old.Established() && old.Attempts() <= 6 {
		t.Errorf("in a minute it has had %d tries", old.Attempts())
	}
}

func TestTheBacklogOfAnOutageIsServedAndNotRefused(t *testing.T) {
	long.Test(t)
	r, out := newRig(), false
	r.blocked = func(*path) bool { return out }
	r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	out = true
	var all []*Stream
	for range 17 * second {
		all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
		r.step(1)
	}
	out = false
	r.step(10 * second)
	for i, s := range all {
		if !s.Established() {
			t.Fatalf("stream %d has %v", i, s.Err())
		}
	}
}

func TestALongerWayAfterAnOutageIsNoOverload(t *testing.T) {
	r, out, longer, seen := newRig(), false, time.Duration(0), map[*path]time.Duration{}
	r.blocked = func(p *path) bool {
		seen[p] = cmp.Or(seen[p], r.loop.Now())
		p.stalled = out && p.far == nil
		return out || r.loop.Now() < seen[p]+longer
	}
	r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	var all []*Stream
	for step := range 10 * second {
		out, longer = step < 6*second, 300*time.Millisecond
		all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
		r.step(1)
	}
	r.step(8 * second)
	for i, s := range all {
		if !s.Established() {
			t.Fatalf("stream %d has %v", i, s.Err())
		}
	}
}

// The first answers take 400 ms and later ones twice or three times that, as they may across a link that loses packets.
func TestAnUnevenWayAfterAnOutageIsNoOverload(t *testing.T) {
	r, out, due := newRig(), true, map[*path]time.Duration{}
	r.blocked = func(p *path) bool {
		if due[p] == 0 {
			due[p] = r.loop.Now() + 400*time.Millisecond
			if answers := r.reader.windows[claim.Link{}].answeredAt; answers != 0 {
				due[p] += time.Duration(1+len(due)%2) * 400 * time.Millisecond
			}
		}
		p.stalled = out && p.far == nil
		return out || r.loop.Now() < due[p]
	}
	var all []*Stream
	for step := range 6 * second {
		out = step < 3*second
		all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
		r.step(1)
	}
	r.step(30 * second)
	for i, s := range all {
		if !s.Established() {
			t.Fatalf("stream %d has %v", i, s.Err())
		}
	}
}

// The streams have backed off, and answers take from 400 to 1,200 ms.
func TestTheFirstAnswerAfterALongOutageBringsTheWholeBacklogAlong(t *testing.T) {
	for failure, streams := range map[string]int{"closes": 2, "silence": 60} {
		r, due := newRig(), map[*path]time.Duration{}
		o := r.outage(failures[failure])
		established := r.dialMany(streams)
		r.blocked = func(p *path) bool {
			due[p] = cmp.Or(due[p], r.loop.Now()+time.Duration(1+min(len(due)%7, 2))*400*time.Millisecond)
			return r.loop.Now() < due[p]
		}
		r.step(40 * second)
		o.on = false
		fresh := r.reader.Dial(claim.Link{Block: deadBlock}, Service{}, nil)
		for range 8 * second {
			if !fresh.Established() {
				r.step(1)
			}
		}
		within := 2 + streams/16
		if r.step(within * second); established() != streams {
			t.Errorf("%d s after the first answer, %d of %d streams have one", within, established(), streams)
		}
	}
}

// A third of the hellos are lost, and the others take longer than the first did.
func TestAWindowThatIsAnsweredNeverStaysAtItsLeast(t *testing.T) {
	r, hellos, due := newRig(), 0, map[*path]time.Duration{}
	r.swallow(func(claim.Link) bool { hellos++; return hellos%3 == 0 })
	r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	r.blocked = func(p *path) bool {
		due[p] = cmp.Or(due[p], r.loop.Now()+700*time.Millisecond)
		return r.loop.Now() < due[p]
	}
	r.reader.windows[claim.Link{}].size = fewestInTurn
	var all []*Stream
	for range 120 {
		all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
		r.step(1)
	}
	r.step(20 * second)
	for i, s := range all {
		if !s.Established() {
			t.Fatalf("stream %d has %v", i, s.Err())
		}
	}
}
