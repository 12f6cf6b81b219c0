package session

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/harness/long"
)

// delay holds up each hello for a time, as a slow mesh does.
func (r *rig) delay(by time.Duration) {
	due := map[*path]time.Duration{}
	r.blocked = func(p *path) bool {
		if due[p] == 0 {
			due[p] = r.loop.Now() + by
		}
		return r.loop.Now() < due[p]
	}
}

func TestAMeshThatIsOnlySlowRefusesNoConnection(t *testing.T) {
	long.Test(t)
	for _, trip := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		r := newRig()
		r.delay(trip)
		var all []*Stream
		for range 10 * second { // 100 a second
			for range 5 {
				all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
			}
			r.step(1)
		}
		r.step(10 * second)
		answered, refused := 0, 0
		for _, s := range all {
			if s.Established() {
				answered++
			} else if s.Err() != nil {
				refused++
			}
		}
		if answered != len(all) {
			t.Errorf("with a round trip of %v, %d of %d are answered and %d refused", trip, answered, len(all), refused)
		}
	}
}

// Some routers drop one direction only.
func TestADownloadLeavesAWayThatCarriesOnlyItsPings(t *testing.T) {
	w := newSite()
	v := w.ask(w.dial(), download)
	w.step(6)
	oneWay := w.paths[0]
	oneWay.stalled = true
	for range 37 * second {
		oneWay.near.Pass(oneWay.far)
		w.step(1)
	}
	v.expect(t, "the download", 4096, time.Minute)
}

func (r *rig) openPaths() (n int) {
	for _, p := range r.paths {
		if !p.near.Closed() {
			n++
		}
	}
	return n
}

func TestACrowdSendsFewHellosToABlockThatStaysSilent(t *testing.T) {
	r := newRig()
	o := r.outage(failures["silence"])
	r.dialMany(100)
	r.step(30 * second)
	before := o.hellos
	if r.step(40 * second); o.hellos-before > 24 {
		t.Errorf("%d hellos went in 40 s", o.hellos-before)
	}
}

func TestARaceKeepsFewFlowsOpen(t *testing.T) {
	r := newRig()
	r.delay(time.Hour)
	r.dialMany(1)
	if r.step(60 * second); r.openPaths() > maxAttachments || len(r.paths) < 4*maxAttachments {
		t.Errorf("%d of %d flows are open", r.openPaths(), len(r.paths))
	}
}

func TestAFewLostHellosHoldUpNoOthers(t *testing.T) {
	long.Test(t)
	r, hellos := newRig(), 0
	r.delay(400 * time.Millisecond)
	r.swallow(func(claim.Link) bool { hellos++; return hellos%20 == 0 })
	for range 20 * second {
		for range 3 {
			r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil)
		}
		r.step(1)
	}
	if held := r.reader.Counts.HeldBack; held > 0 {
		t.Errorf("streams have waited for %v in all", held)
	}
}

func TestPicturesSetOutAtOnceAgainAfterAnOutage(t *testing.T) {
	r := newRig()
	o := r.outage(failures["silence"])
	r.dialMany(1) // it stays open, and so its window lasts
	r.step(10 * second)
	o.on = false
	r.step(10 * second)
	before := len(r.paths)
	r.dialMany(50)
	if r.loop.Run(); len(r.paths) != before+50 {
		t.Errorf("%d hellos are on their way", len(r.paths)-before)
	}
}

func TestAHolderThatSaysBusyAtOnceIsSentNoMoreForThat(t *testing.T) {
	long.Test(t)
	r := newRig()
	r.server.Elsewhere = func(claim.Address, Service) bool { return true }
	r.dialMany(1000)
	for range 2 * second {
		if r.step(1); r.openPaths() > firstWindow {
			t.Fatalf("%d hellos are on their way", r.openPaths())
		}
	}
}

func TestAProgramThatPausesWhileBuffersAreFullKeepsItsDownload(t *testing.T) {
	w := newSite()
	stream := w.dial()
	_, _ = stream.Write(download)
	w.step(second)
	w.reader.buffered += readerStock // as if other streams held it
	w.step(240 * second)
	w.reader.buffered -= readerStock
	v := w.ask(stream, nil)
	stream.Notify()
	w.step(30 * second)
	v.expect(t, "the download", 4096, time.Minute)
}

func TestAFarSiteIsNotRacedForBeingFarAmongNearOnes(t *testing.T) {
	long.Test(t)
	r := newRig()
	far := r.reader.Dial(claim.Link{}, Service{Port: 1}, nil)
	r.blocked = func(p *path) bool { return p.try.Service.Port == 1 && r.loop.Now()%(1500*time.Millisecond) != 0 }
	settled := 0
	for range 30 * second {
		r.reader.Dial(claim.Link{Block: claim.Address{2}}, Service{Kind: Ping}, nil)
		if r.step(1); settled == 0 && far.Established() {
			settled = far.Attempts()
		}
	}
	if far.Attempts() != settled {
		t.Errorf("it was answered after %d hellos, and has sent %d", settled, far.Attempts())
	}
}

func TestWaysThatAnswerAndFallSilentLeadToLaterPlans(t *testing.T) {
	w := newSite()
	w.blocked = func(p *path) bool { return p.answered }
	w.ask(w.dial(), download)
	w.step(20 * second)
	if last := w.paths[len(w.paths)-1].try; last.Retry < 4 {
		t.Errorf("after 20 s a hello is %+v", last)
	}
}

// trickle lets the reader's bytes pass freely, and each second so many of the holder's.
func (w *site) trickle(seconds, bytes int) {
	w.blocked = func(p *path) bool { return p.far != nil }
	buf := make([]byte, 128)
	for step := range seconds * second {
		for _, p := range w.paths {
			if p.far == nil {
				continue
			}
			if p.near.Pass(p.far); !p.answered {
				if reply, ok := p.far.ReadRecord(); ok {
					p.near.WriteRecord(reply)
				}
			} else if step%second == 0 {
				p.near.Write(buf[:p.far.Read(buf[:bytes])])
			}
		}
		w.step(1)
	}
	w.blocked = nil
}

func TestADownloadThatTricklesByEveryWayMovesEverMoreRarelyAndLivesOn(t *testing.T) {
	w := newSite()
	stream := w.dial()
	v := w.ask(stream, download)
	if w.trickle(8*60, 1); stream.Attempts() > 8 {
		t.Errorf("it has sent %d hellos", stream.Attempts())
	}
	w.step(30 * second)
	v.expect(t, "the download", 4096, time.Hour)
}

func TestAProgramSoonSeesBytesOfADownloadThatTrickles(t *testing.T) {
	w := newSite()
	v := w.ask(w.dial(), download)
	if w.trickle(6, 128); v.bytes == 0 {
		t.Error("it has seen none in 6 s")
	}
}

func TestLinksKnowADownloadFromItsFirstBytesWhetherOrNotItsProgramSaysSo(t *testing.T) {
	announced := func(write func(*Stream)) flow.Size {
		r := newRig()
		r.reader.Dial(claim.Link{}, Service{}, nil)
		r.step(4)
		write(r.accepted[0])
		r.loop.Run()
		return r.paths[0].far.Size()
	}
	sizes := []flow.Size{
		announced(func(s *Stream) { _, _ = s.Write(make([]byte, 50<<10)) }),
		announced(func(s *Stream) { s.Expect(1 << 20); _, _ = s.Write(make([]byte, 100)) }),
		announced(func(s *Stream) { _, _ = s.Write(make([]byte, 1<<20)) }),
	}
	if sizes[0] == sizes[1] || !slices.IsSorted(sizes) {
		t.Errorf("a page, a download that is announced and one that is not have the sizes %v", sizes)
	}
}

// A guard offers a hello again when its owner's leg has broken.
func TestAHelloWhoseReplyWasLostIsAnsweredAgainAndServedOnce(t *testing.T) {
	r := newRig()
	r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(1)
	r.paths[0].far.Close()
	again := r.serve(r.hellos[0])
	if r.loop.Run(); again.Buffered() == 0 || len(r.accepted) != 1 {
		t.Errorf("the reply has %d bytes, and %d requests were taken", again.Buffered(), len(r.accepted))
	}
}

func TestAHolderKeepsADownloadThatTricklesByItsOnlyWay(t *testing.T) {
	w := newSite()
	w.swallow(func(claim.Link) bool { return w.reader.Counts.Hellos > 0 })
	v := w.ask(w.dial(), download)
	w.trickle(5*60, 2)
	w.step(30 * second)
	v.expect(t, "the download", 4096, time.Hour)
}
