package session

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
)

var (
	serving = claim.ServingKey{1}
	current = claim.BlockKey{2}.Sign(claim.Network{}, 1, serving)
)

// rig joins a reader and a holder by flows that the test can hold up, break and replay.
type rig struct {
	loop           sched.Loop
	flows          *flow.Switch
	reader, server *Manager
	holder         Holder
	clock          int64
	leg            *modelLeg // may be nil
	paths          []*path
	hellos         [][]byte
	accepted       []*Stream
	blocked        func(*path) bool // stalls the paths that it names
	picked         func(pick byte)  // may change the server before a hello reaches it
}

type path struct {
	end, near, far    *flow.End
	try               Try
	stalled, answered bool
}

func (p *path) End() *flow.End         { return p.end }
func (p *path) LegTrip() time.Duration { return 0 }
func (p *path) Answered()              { p.answered = true }

// someTime is early in a day.
const someTime = 20_000*claim.DaySeconds + 1000

// clock stands for a router's own and its witnesses'.
type clock struct {
	now     *int64
	wrongBy int64 // its own is
	started int64 // 0 until witnesses have answered
}

func (c *clock) Unix() int64            { return *c.now }
func (c *clock) Own() int64             { return *c.now + c.wrongBy }
func (c *clock) Started() (int64, bool) { return c.started, c.started != 0 }

func newRig() *rig {
	r := &rig{clock: someTime}
	r.flows = flow.New(flow.Config{Loop: &r.loop})
	key, _ := channel.NewKey(&current, serving)
	r.holder = Holder{Key: key, Common: CommonPass(claim.Secret{}, keylist.Key{}), Openers: openersOf(readersLink)}
	r.reader, r.server = r.manager(0), r.manager(0)
	r.clock += 30
	return r
}

func (r *rig) manager(floor int64) *Manager {
	return New(Config{
		Loop: &r.loop, Source: rand.NewChaCha8([32]byte{byte(len(r.hellos))}), EarlyFloor: floor,
		Clock:         &clock{now: &r.clock, started: r.clock},
		Opener:        quickOpener,
		ServesUnnamed: func(claim.Address, Service) bool { return true },
		Lookup:        func(claim.Address) (*claim.Claim, bool) { return &current, true },
		Published:     func(claim.Address, Service) bool { return true },
		Accept:        func(s *Stream) { r.accepted = append(r.accepted, s) },
		Send: func(_ claim.Link, try Try, seal func(Note) []byte) Way {
			hello := seal(Note{})
			end, near := r.flows.Pipe()
			end.WriteRecord(hello)
			p := &path{end: end, near: near, try: try}
			r.paths = append(r.paths, p)
			return p
		},
	})
}

// plain returns the text of a hello that has no cover.
func plain(h *hello, early ...byte) []byte {
	return append(fixed.Append(fixed.Append(nil, h), &content{Early: uint16(len(early))}), early...)
}

func (r *rig) serve(hello []byte) *flow.End {
	far, end := r.branch()
	r.server.Serve(end, slices.Clone(hello), &r.holder, claim.Address{}, func(*Note, bool) {})
	return far
}

func (r *rig) step(times int) {
	for range times {
		r.loop.Advance(r.loop.Now() + 50*time.Millisecond)
		r.leg.step()
		r.loop.Run()
		r.paths = slices.DeleteFunc(r.paths, func(p *path) bool {
			if p.stalled || r.blocked != nil && r.blocked(p) {
				return false
			}
			if p.far == nil {
				hello, _ := p.near.ReadRecord()
				r.hellos = append(r.hellos, slices.Clone(hello))
				if r.picked != nil {
					r.picked(p.try.Pick)
				}
				p.far = r.serve(hello)
				return false
			}
			p.near.Pass(p.far)
			p.far.Pass(p.near)
			if !p.near.Closed() && !p.far.Closed() {
				return false
			}
			p.near.Close()
			p.far.Close()
			return true
		})
	}
}

// side writes all of out and reads until the end.
type side struct {
	out, in []byte
	err     error
}

func (s *side) work(stream *Stream) {
	n, _ := stream.Write(s.out)
	if s.out = s.out[n:]; len(s.out) == 0 {
		stream.CloseWrite()
	}
	buf := make([]byte, 40<<10)
	n, s.err = stream.Read(buf)
	s.in = append(s.in, buf[:n]...)
}

func TestEveryByteArrivesOnceThroughBreaksAndRaces(t *testing.T) {
	long.Test(t)
	for seed := range 60 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random, r := rand.New(source), newRig()
		request, response := make([]byte, 10+random.IntN(1<<20)), make([]byte, random.IntN(1<<20))
		_, _ = source.Read(request)
		_, _ = source.Read(response)
		client, server := side{out: request[10:]}, side{out: response}
		stream := r.reader.Dial(claim.Link{}, Service{}, request[:10])
		for step := 0; step < 50_000 && (client.err == nil || server.err == nil); step++ {
			client.work(stream)
			if len(r.accepted) > 0 {
				server.work(r.accepted[0])
			}
			r.step(1)
			for _, p := range r.paths {
				switch chance := random.IntN(400); {
				case p.stalled:
					p.stalled = chance > 3
				case chance < 30:
					p.stalled = true
				case chance < 50:
					p.near.Close()
				case chance < 70 && p.far != nil:
					p.far.Close()
				}
			}
		}
		if !errors.Is(client.err, io.EOF) || !errors.Is(server.err, io.EOF) || len(r.accepted) != 1 ||
			!bytes.Equal(client.in, response) || !bytes.Equal(server.in, request) {
			t.Fatalf("seed %d: %v after %d of %d bytes; %v after %d of %d", seed,
				client.err, len(client.in), len(response), server.err, len(server.in), len(request))
		}
		r.step(int(2 * maxSilence / (50 * time.Millisecond)))
		if r.reader.Len()+r.server.Len()+r.reader.buffered+r.server.buffered != 0 {
			t.Fatalf("seed %d: streams or bytes are left over", seed)
		}
	}
}

func TestEarlyDataCannotBeReplayed(t *testing.T) {
	for name, change := range map[string]func(r *rig, stamp int64){
		"at once":                   func(*rig, int64) {},
		"later":                     func(r *rig, _ int64) { r.clock += 100 },
		"after a restart, old disk": func(r *rig, _ int64) { r.server = r.manager(0) },
		"after a restart, clock set back": func(r *rig, stamp int64) {
			r.clock -= 60
			r.server = r.manager(stamp)
			r.clock += 60
		},
		"once forgotten, clock set back": func(r *rig, _ int64) {
			for i := range 3 {
				r.server.replays.fresh(streamID{byte(i)}, 0, r.clock+100*int64(i+1))
			}
		},
	} {
		r := newRig()
		stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(1)
		r.loop.Run()
		if len(r.accepted) != 1 {
			t.Fatal("a fresh hello is not acted on at once")
		}
		r.step(3)
		stream.Abort()
		r.step(3)
		change(r, r.accepted[0].EarlyStamp())
		r.serve(r.hellos[0])
		r.step(1000)
		if len(r.accepted) != 1 || r.server.Len() != 0 {
			t.Errorf("a replay %s was accepted or kept", name)
		}
	}
}

func TestAReplayedHelloDoesNotDisturbItsStream(t *testing.T) {
	r := newRig()
	r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(4)
	served := r.accepted[0]
	_, _ = served.Write([]byte("for the reader"))

	replay := r.serve(r.hellos[0])
	r.step(4)
	if !replay.Closed() || replay.Buffered() != 0 || len(served.attachments) != 1 {
		t.Error("the replay was attached or answered")
	}
}

func TestAnotherServingKeyReadsNothing(t *testing.T) {
	r := newRig()
	r.holder.Key, _ = channel.NewKey(&current, claim.ServingKey{9})
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("a secret request"))
	r.step(100)
	if len(r.accepted) != 0 || stream.Established() || bytes.Contains(r.hellos[0], []byte("secret")) {
		t.Error("a stranger got the stream")
	}
}

func TestARestartedHolderResetsAndNeverEndsCleanly(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(4)
	r.server = r.manager(0)
	r.paths[0].near.Close()
	r.step(100)
	if _, err := stream.Read(nil); !errors.Is(err, ErrReset) {
		t.Error(err)
	}
}

// Anyone can complete a handshake, so whatever follows it is hostile input.
func FuzzHolder(f *testing.F) {
	f.Add(plain(&hello{Attempt: 1}), []byte{recordData, 1}, fixed.Append([]byte{recordAck}, &ack{Received: 1}))
	f.Add(plain(&hello{Resume: ticket{Copy: [8]byte{1}}, Received: 9}), []byte{recordEnd}, []byte{recordData, 1})
	f.Fuzz(func(t *testing.T, greeting, first, second []byte) {
		r := newRig()
		for _, message := range [][]byte{plain(&hello{}), greeting} {
			near, end := r.flows.Pipe()
			c, _ := channel.Dial(near, r.reader.Source, &current, 0, message[:min(len(message), channel.MaxPayload)])
			record, _ := end.ReadRecord()
			r.server.Serve(end, slices.Clone(record), &r.holder, claim.Address{}, func(*Note, bool) {})
			if _, ok := c.Next(); ok {
				for _, record := range [][]byte{{recordData}, first, second} {
					c.Send(slices.Clone(record[:min(len(record), channel.MaxPayload)]))
					r.step(1)
					for _, s := range r.accepted {
						(&side{out: []byte("reply")}).work(s)
					}
				}
			}
		}
		r.loop.Advance(2 * maxSilence)
		if r.loop.Run(); r.server.Len() != 0 || r.server.buffered != 0 {
			t.Error("streams or bytes are left over")
		}
	})
}

// A block's holder is a stranger too.
func FuzzReader(f *testing.F) {
	f.Add(fixed.Append(nil, &reply{}), []byte{recordData, 1}, fixed.Append([]byte{recordAck}, &ack{Received: 1, Consumed: 9}))
	f.Add(fixed.Append(nil, &reply{Received: 1 << 63}), []byte{recordEnd}, []byte{recordData, 1})
	f.Add(fixed.Append(nil, &reply{Outcome: outcomeElsewhere}), []byte{}, []byte{recordReset})
	f.Add(fixed.Append(nil, &reply{}), fixed.Append([]byte{recordVisitKey}, &visitKey{}), fixed.Append([]byte{recordNotice}, &depot.Notice{Length: 1}))
	f.Fuzz(func(t *testing.T, answer, first, second []byte) {
		r := newRig()
		stream, client := r.reader.Dial(claim.Link{}, Service{}, []byte("early")), side{out: []byte("request")}
		r.loop.Run()
		end := r.paths[0].near
		record, _ := end.ReadRecord()
		c, _, _ := channel.Answer(end, r.server.Source, r.holder.Key, record)
		for _, record := range [][]byte{answer, first, second} {
			c.Send(slices.Clone(record[:min(len(record), channel.MaxPayload)]))
			r.loop.Run()
			client.work(stream)
		}
		stream.Abort()
		r.loop.Advance(2 * maxSilence)
		if r.loop.Run(); r.reader.Len() != 0 || r.reader.buffered != 0 || len(client.in) > len(first)+len(second) {
			t.Error("streams or bytes are left over, or were made up")
		}
	})
}

// otherHolder makes the rig's flows lead to a second holder, until undone.
func (r *rig) otherHolder() (undo func()) {
	server, holder := r.server, r.holder
	r.server, r.holder = r.manager(0), Holder{Key: holder.Key, Keys: holder.Keys, Secret: [32]byte{9}}
	return func() { r.server, r.holder = server, holder }
}

func (r *rig) breakPaths() {
	for _, p := range r.paths {
		p.near.Close()
	}
	r.paths = nil
}

func TestASecondHolderCannotEndTheFirstOnesStream(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(10)
	undo := r.otherHolder()
	r.breakPaths()
	r.step(20 * 60)
	undo()
	_, _ = r.accepted[0].Write([]byte("still here"))
	r.step(60)
	if n, err := stream.Read(make([]byte, 20)); n != len("still here") || err != nil {
		t.Fatalf("a minute after its holder was lost, the stream gave %d bytes and %v", n, err)
	}
}

func TestAStreamResumesOnlyWhereItWasAnswered(t *testing.T) {
	for name, replace := range map[string]func(*rig){
		"second holder":    func(r *rig) { r.otherHolder() },
		"restarted holder": func(r *rig) { r.server = r.manager(0) },
	} {
		r := newRig()
		stream := r.reader.Dial(claim.Link{}, Service{}, nil)
		_, _ = stream.Write([]byte("POST /pay"))
		r.step(10)
		replace(r)
		r.serve(r.hellos[0]) // as the loser of a race would arrive
		r.breakPaths()
		r.step(100)
		deliveries := 0
		for _, s := range r.accepted {
			if n, _ := s.Read(make([]byte, 20)); n > 0 {
				deliveries++
			}
		}
		if deliveries != 1 {
			t.Errorf("%s: the request was delivered %d times", name, deliveries)
		}
	}
}

func TestAStreamOutlastsAnOutageThatSwallowsItsFirstAck(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET"))
	r.step(1)
	r.loop.Run()
	r.paths[0].far.Pass(r.paths[0].near)
	if r.loop.Run(); !stream.Established() {
		t.Fatal("no reply")
	}
	for range 20 * 150 {
		r.breakPaths()
		r.loop.Advance(r.loop.Now() + 50*time.Millisecond)
		r.loop.Run()
	}
	if r.accepted[0].Established() {
		t.Fatal("the ack was not lost")
	}
	r.step(100)
	if stream.Err() != nil || !r.accepted[0].Established() {
		t.Fatalf("after 150 s with no path, the reader has %v and the holder %v", stream.Err(), r.accepted[0].Err())
	}
}

// forgetHellos has the holder drop every id that its clock allows it to.
func (r *rig) forgetHellos() {
	for range 3 {
		r.server.replays.fresh(streamID{}, 0, r.clock)
	}
}

func TestAHelloFromAFastClockCannotBeReplayedWhenItsTimeComes(t *testing.T) {
	r := newRig()
	r.reader.Clock = &clock{now: new(r.clock + 600)}
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(10)
	stream.Abort()
	r.step(3)
	r.clock += 600
	r.forgetHellos()
	r.serve(r.hellos[0])
	if r.step(3); len(r.accepted) != 1 {
		t.Errorf("the request was delivered %d times", len(r.accepted))
	}
}

func TestALaterHelloOfAStreamCannotBeReplayed(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(1)
	r.clock += 10
	r.breakPaths()
	r.step(10)
	stream.Abort()
	r.step(3)
	r.clock += 15
	r.forgetHellos()
	r.serve(r.hellos[1])
	if r.step(3); len(r.accepted) != 1 {
		t.Errorf("the request was delivered %d times", len(r.accepted))
	}
}

func TestResetStreamsCountTowardsMemoryUntilTheyAreRead(t *testing.T) {
	r := newRig()
	for range 2 * readerStock / maxUnread {
		stream := r.reader.Dial(claim.Link{}, Service{}, nil)
		for range 250 {
			_, _ = stream.Write(make([]byte, maxUnsent))
			r.step(1)
		}
		stream.Abort()
		r.step(3)
	}
	held := 0
	for _, s := range r.accepted {
		held += s.in.Len()
		s.Abort()
	}
	if held > readerStock+len(r.accepted)*(128<<10) || r.server.buffered != 0 {
		t.Errorf("a service that never reads was left %d MiB, and %d bytes count still", held>>20, r.server.buffered)
	}
}

func TestEarlyDataThatIsNotFreshComesFromTheReaderAgain(t *testing.T) {
	r := newRig()
	r.server = r.manager(0)
	r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	if r.step(1); r.server.Len() != 1 || r.server.buffered != 0 {
		t.Fatal("the holder kept the hello's data")
	}
	r.step(4)
	request := make([]byte, 9)
	if n, _ := r.accepted[0].Read(request); string(request[:n]) != "GET /" {
		t.Errorf("%q", request[:n])
	}
}
