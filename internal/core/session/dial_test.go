package session

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAHelloShowsTheClockOnlyWithEarlyDataAndOnlyRoughly(t *testing.T) {
	for early, want := range map[string]int64{"": 0, "GET /": someTime + 40} {
		for clock := int64(someTime + 40); clock < someTime+40+stampStep; clock++ {
			r := newRig()
			r.clock = clock
			r.reader.Dial(claim.Link{}, Service{}, []byte(early))
			r.step(5)
			r.breakPaths()
			r.step(5)
			var stamps []int64
			for _, sealed := range r.hellos {
				var h hello
				_, message, _ := channel.Answer(nil, r.server.Source, r.holder.Key, sealed)
				fixed.Cut(message, &h)
				stamps = append(stamps, h.Stamp)
			}
			if !slices.Equal(stamps, []int64{want, 0}) || r.accepted[0].EarlyStamp() != want {
				t.Fatalf("at %d, with %q, the stamps are %v and %d was taken", clock, early, stamps, r.accepted[0].EarlyStamp())
			}
		}
	}
}

func TestASilentHelloIsRaced(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.loop.Run()
	first := r.paths[0]
	first.stalled = true
	if r.step(second); len(r.paths) != 1 {
		t.Fatal("it was raced within a second")
	}
	r.step(second * 3 / 4)
	if last := r.paths[len(r.paths)-1]; !stream.Established() || first.answered || !last.answered ||
		first.try.Retry != 0 || last.try != (Try{Retry: 1, Pick: first.try.Pick}) {
		t.Errorf("after 1.75 s the tries are %+v and %+v", first, last)
	}
}

func TestSilenceSoonTriesAnotherHolder(t *testing.T) {
	r := newRig()
	r.blocked = func(p *path) bool { return p.try.Pick == r.paths[0].try.Pick }
	stream := r.reader.Dial(claim.Link{}, Service{}, nil)
	if r.step(7 * second / 2); !stream.Established() {
		t.Error("the reader keeps to a dead holder")
	}
}

func TestRacesStopOnceASlowMeshIsMeasured(t *testing.T) {
	r := newRig()
	for i := range 20 {
		stream := r.reader.Dial(claim.Link{}, Service{}, nil)
		r.blocked = func(*path) bool { return true }
		r.step(5 * second / 2)
		r.blocked = nil
		if r.step(3); !stream.Established() || i >= 5 && stream.Attempts() != 1 {
			t.Fatalf("stream %d made %d attempts", i, stream.Attempts())
		}
		stream.Abort()
	}
}

func TestAStreamThatFallsSilentInMidAnswerIsRescued(t *testing.T) {
	w := newSite()
	v := w.ask(w.dial(), download)
	w.step(6)
	dead, had := w.paths[0], v.bytes
	dead.stalled = true
	if w.step(3 * second); v.bytes < had+100<<10 || w.paths[len(w.paths)-1].try != (Try{Retry: 1, Pick: dead.try.Pick, Stalled: true}) {
		t.Fatalf("3 s later %d more bytes have come", v.bytes-had)
	}
	w.step(30 * second)
	v.expect(t, "the download", 4096, time.Minute)
}

// A full link passes a few bytes a second, and so may a hostile router.
func TestADownloadThatTricklesStaysWhereItIsForAWhile(t *testing.T) {
	w := newSite()
	stream := w.dial()
	v := w.ask(stream, download)
	w.step(6)
	queued, trickle := w.paths[0], make([]byte, 32)
	queued.stalled = true
	had := v.bytes
	for step := range 7 * second {
		if queued.near.Pass(queued.far); step%second == 0 {
			queued.near.Write(trickle[:queued.far.Read(trickle)])
		}
		w.step(1)
	}
	if v.bytes > had+128<<10 || stream.Attempts() != 1 {
		t.Fatalf("in 7 s it made %d attempts and was sent %d bytes again", stream.Attempts(), v.bytes-had)
	}
	for range 30 {
		queued.near.Write(trickle[:queued.far.Read(trickle)])
		w.step(second)
	}
	v.expect(t, "the download", 4096, time.Minute)
}

func TestABacklogDoesNotDelayAFreshStream(t *testing.T) {
	long.Test(t)
	r := newRig()
	send, way := r.reader.Send, false
	r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		if !way {
			return nil
		}
		return send(link, try, seal)
	}
	established := r.dialMany(1000)
	r.step(5 * second)
	way = true
	r.reader.RetryAll()
	fresh := r.reader.Dial(claim.Link{}, Service{}, nil)
	if r.step(3); !fresh.Established() || len(r.hellos) > 256 {
		t.Errorf("%d hellos went at once", len(r.hellos))
	}
	if r.step(8 * second); established() != 1000 {
		t.Errorf("%d of the backlog are answered", established())
	}
}

func TestAProbeIsOnePingThatTheHolderKeepsNothingFor(t *testing.T) {
	r := newRig()
	probe := func() *Stream {
		return r.reader.Probe(claim.Link{}, func(_ *claim.Claim, hello []byte) Way {
			return r.reader.Send(claim.Link{}, Try{}, func(Note) []byte { return hello })
		})
	}
	answered := probe()
	if r.step(1); r.server.Len() != 0 {
		t.Error("the holder keeps a stream")
	}
	r.step(2)
	broken := probe()
	r.loop.Run()
	r.breakPaths()
	r.step(10 * second)
	if !answered.Established() || broken.Established() || broken.Attempts() != 1 || r.reader.Len() != 0 {
		t.Error(answered.Err(), broken.Err(), broken.Attempts())
	}
}

func TestAHealthyHolderTakesOverFromOneWhoseServiceIsDown(t *testing.T) {
	for _, early := range []int{0, 5, 9} {
		r, request := newRig(), []byte("POST /pay")
		stream := r.reader.Dial(claim.Link{}, Service{}, request[:early])
		client := side{out: request[early:]}
		client.work(stream)
		r.step(10)
		pick := r.paths[0].try.Pick
		r.accepted[0].Refuse()
		r.otherHolder()
		r.step(10)
		if r.paths[0].try.Pick != pick+1 {
			t.Error("the same holder was picked again")
		}
		server := side{out: []byte("paid")}
		for range second {
			server.work(r.accepted[1])
			client.work(stream)
			r.step(1)
		}
		if !bytes.Equal(server.in, request) || string(client.in) != "paid" || !errors.Is(client.err, io.EOF) {
			t.Errorf("the second holder got %q, and the reader %q and %v", server.in, client.in, client.err)
		}
	}
}

func TestASoleHolderWhoseServiceIsDownGivesAPromptError(t *testing.T) {
	r, offered := newRig(), 0
	r.server.Accept = func(s *Stream) { offered++; s.Refuse() }
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	if r.step(second / 2); !errors.Is(stream.Err(), ErrRefused) || offered != 1 {
		t.Error(stream.Err(), offered)
	}
}

func TestARequestThatWasReadGoesToNoOtherHolder(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, nil)
	_, _ = stream.Write([]byte("POST /pay"))
	r.step(5)
	_, _ = r.accepted[0].Read(make([]byte, 4))
	r.accepted[0].Refuse()
	r.otherHolder()
	if r.step(second); !errors.Is(stream.Err(), ErrReset) || len(r.accepted) != 1 {
		t.Error(stream.Err(), len(r.accepted))
	}
}

// As when the holder rekeys while its reply is lost.
func TestAHolderThatHasLostARequestDoesNotServeItAgain(t *testing.T) {
	r := newRig()
	stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(1)
	r.loop.Run()
	_, _ = r.accepted[0].Read(make([]byte, 9))
	r.server.Drop(claim.Address{})
	r.breakPaths()
	if r.step(second); len(r.accepted) != 1 || !errors.Is(stream.Err(), ErrReset) {
		t.Errorf("it was served %d times, and the reader has %v", len(r.accepted), stream.Err())
	}
}

func TestAPathFarSlowerThanTheTimeoutStillConnects(t *testing.T) {
	r := newRig()
	opened := map[*path]time.Duration{}
	r.blocked = func(p *path) bool {
		if opened[p] == 0 {
			opened[p] = r.loop.Now()
		}
		return p.far != nil && r.loop.Now() < opened[p]+12*time.Second
	}
	stream := r.reader.Dial(claim.Link{}, Service{}, nil)
	if r.step(13 * second); !stream.Established() || len(r.accepted) != 1 {
		t.Errorf("%d hellos gave %d streams", stream.Attempts(), len(r.accepted))
	}
}
