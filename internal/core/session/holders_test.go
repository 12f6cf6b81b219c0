package session

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// holders makes each pick lead to one of n holders. One that is set to nil is passed over, as at a herald.
func (r *rig) holders(n int) []*Manager {
	all := make([]*Manager, n)
	for i := range all {
		all[i] = r.manager(r.clock - 30)
		all[i].replays.floor = 0
	}
	r.picked = func(pick byte) {
		i := int(pick) % n
		for all[i] == nil {
			i = (i + 1) % n
		}
		r.server, r.holder.Secret = all[i], [32]byte{byte(i)}
	}
	return all
}

func (r *rig) dialFirstHolder(service Service, early string) *Stream {
	s := r.reader.Dial(claim.Link{}, service, []byte(early))
	s.Prefer(0)
	r.step(5)
	return s
}

// give has a holder's program write all of data.
func (r *rig) give(s *Stream, data []byte) {
	for ; len(data) > 0; r.step(1) {
		n, _ := s.Write(data)
		data = data[n:]
	}
	r.step(5)
}

// finish lets the newest accepted stream give the answer, and returns what the reader's program and the holder's then have.
func (r *rig) finish(s *Stream, answer []byte) (client, server side) {
	server.out = answer
	for i := 0; i < 60*second && client.err == nil; i++ {
		client.work(s)
		server.work(r.accepted[len(r.accepted)-1])
		r.step(1)
	}
	return client, server
}

func TestALaterRequestIsTakenOverByItself(t *testing.T) {
	longHeader := func(date string) []byte {
		return bytes.Replace(webAnswer(date, 1), []byte("ETag"), []byte(strings.Repeat("x", 3000)), 1)
	}
	for _, earlier := range []string{"GET /index", "POST /pay"} {
		r := newRig()
		all := r.holders(2)
		s := r.dialFirstHolder(Service{}, "")
		if _, _ = s.Write([]byte(earlier)); earlier[0] == 'G' {
			s.Repeatable([]byte(earlier))
		}
		r.give(r.accepted[0], []byte("the first answer"))
		_, _ = s.Read(make([]byte, 100))
		s.Answered()
		_, _ = s.Write([]byte("GET /film"))
		s.Repeatable([]byte("GET /film"))
		r.give(r.accepted[0], longHeader("10:00:00")[:5000])
		all[0] = nil
		r.breakPaths()
		r.step(2 * second)
		client, server := r.finish(s, longHeader("10:00:07"))
		if !errors.Is(client.err, io.EOF) || !bytes.Equal(client.in, longHeader("10:00:00")) || string(server.in) != "GET /film" {
			t.Errorf("after %s the reader has %d bytes and %v, and the other holder got %q", earlier, len(client.in), client.err, server.in)
		}
	}
}

func TestARequestDoesNotLeaveAnUploadBehindThatWasAnsweredEarly(t *testing.T) {
	for _, c := range []struct {
		size, read int
		moves      bool
	}{{200 << 10, 0, false}, {200 << 10, 200 << 10, false}, {100, 0, false}, {100, 100, true}} {
		r := newRig()
		all := r.holders(2)
		s := r.dialFirstHolder(Service{}, "")
		r.give(s, make([]byte, c.size))
		_, _ = r.accepted[0].Read(make([]byte, c.read))
		r.give(r.accepted[0], []byte("accepted"))
		r.step(2 * second)
		_, _ = s.Read(make([]byte, 100))
		s.Answered()
		own := all[0]
		all[0] = nil
		r.breakPaths()
		_, _ = s.Write([]byte("GET /"))
		s.Repeatable([]byte("GET /"))
		if r.step(12 * second); (len(r.accepted) == 2) != c.moves {
			t.Fatalf("with %d of %d bytes read, %d holders have had a request", c.read, c.size, len(r.accepted))
		}
		if !c.moves {
			all[0] = own
			r.step(10 * second)
		}
		want := len("GET /")
		if !c.moves {
			want += c.size - c.read
		}
		if client, server := r.finish(s, webAnswer("10:00:00", 1)); !errors.Is(client.err, io.EOF) || len(server.in) != want {
			t.Errorf("with %d of %d bytes read, %d more arrived, and the reader has %v", c.read, c.size, len(server.in), client.err)
		}
	}
}

func TestEachRequestOfAStreamCanMoveOnceAndReachesEachHolderOnce(t *testing.T) {
	r, answer := newRig(), webAnswer("10:00:00", 1)[:9000]
	all := r.holders(2)
	s := r.dialFirstHolder(Service{}, "GET /")
	for turn := range 4 {
		r.give(r.accepted[turn], answer[:5000])
		own := all[turn%2]
		all[turn%2] = nil
		r.breakPaths()
		if r.step(3 * second); len(r.accepted) != turn+2 {
			t.Fatalf("request %d: there have been %d visits", turn, len(r.accepted))
		}
		all[turn%2] = own
		r.give(r.accepted[turn+1], answer)
		r.breakPaths() // it must resume under the ID by which it has moved
		r.step(2 * second)
		got := make([]byte, 2*len(answer))
		if n, err := s.Read(got); !bytes.Equal(got[:n], answer) || !s.attached() {
			t.Fatalf("request %d: the reader has %d bytes and %v", turn, n, err)
		}
		s.Answered()
		_, _ = s.Write([]byte("GET /next"))
		s.Repeatable([]byte("GET /next"))
		r.step(5)
	}
	// A stand-in that finds only the stream's own holder gives it nothing.
	all[1], s.dialer.misled = nil, 2
	r.blocked = func(p *path) bool {
		return slices.ContainsFunc(s.attachments, func(a *attachment) bool { return a.way == p })
	}
	if r.step(20 * second); !s.hasStandIn() || len(r.accepted) != 5 {
		t.Errorf("there have been %d visits", len(r.accepted))
	}
}

func TestAnUnsafeRequestAfterAWholeAnswerIsNotRepeated(t *testing.T) {
	r := newRig()
	all := r.holders(2)
	s := r.dialFirstHolder(Service{}, "GET /index")
	r.give(r.accepted[0], []byte("the first answer"))
	_, _ = s.Read(make([]byte, 100))
	s.Answered()
	_, _ = s.Write([]byte("POST /pay"))
	r.step(5)
	all[0] = r.manager(0)
	r.breakPaths()
	if r.step(10 * second); len(r.accepted) != 1 || !errors.Is(s.Err(), ErrReset) {
		t.Errorf("%d holders had the stream, and the reader has %v", len(r.accepted), s.Err())
	}
}

func TestAnotherHolderFinishesForOneThatHasRestartedAtOnce(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	for _, c := range []struct {
		holders int
		other   []byte
		want    error
	}{{2, answer, io.EOF}, {2, webAnswer("10:00:00", 2), ErrReset}, {1, nil, ErrReset}} {
		r := newRig()
		all := r.holders(c.holders)
		s := r.dialFirstHolder(Service{}, "GET /")
		r.give(r.accepted[0], answer[:100<<10])
		all[0] = r.manager(0)
		r.breakPaths()
		r.step(2 * second)
		began := r.loop.Now()
		client, _ := r.finish(s, c.other)
		whole := len(client.in) == len(answer)
		if !errors.Is(client.err, c.want) || !bytes.HasPrefix(answer, client.in) || whole != errors.Is(c.want, io.EOF) ||
			len(r.accepted) != c.holders || r.loop.Now() > began+freshFor {
			t.Errorf("%d of %d holders had the request; after %v the reader has %d bytes and %v", len(r.accepted), c.holders, r.loop.Now()-began, len(client.in), client.err)
		}
	}
}

func TestAReaderThatIsAWholeWindowBehindIsTakenOver(t *testing.T) {
	r, answer := newRig(), slices.Repeat(webAnswer("10:00:00", 1), 70)
	all := r.holders(2)
	s := r.dialFirstHolder(Service{}, "GET /")
	fill := func(server *side, holder int) {
		for range 30 * second {
			server.work(r.accepted[holder])
			r.step(1)
		}
	}
	first, other := side{out: answer}, side{out: answer}
	fill(&first, 0)
	all[0] = nil
	r.breakPaths()
	r.step(2 * second)
	fill(&other, 1)
	if client, _ := r.finish(s, other.out); !errors.Is(client.err, io.EOF) || !bytes.Equal(client.in, answer) {
		t.Errorf("the reader has %d bytes and %v", len(client.in), client.err)
	}
}

func TestAReaderWhoseRefusalWasLostGoesToTheNextHolder(t *testing.T) {
	for name, sendAway := range map[string]func(*Stream){
		"refused": (*Stream).Refuse, "no room": func(s *Stream) { s.leave(recordElsewhere, ErrReset) },
	} {
		for _, early := range []string{"", "GET /"} {
			for _, wrongTurn := range []bool{false, true} {
				r := newRig()
				r.holders(2)
				s := r.dialFirstHolder(Service{}, early)
				if early == "" {
					_, _ = s.Write([]byte("POST /"))
				}
				r.step(2)
				sendAway(r.accepted[0])
				if r.breakPaths(); wrongTurn {
					s.dialer.pick++
				}
				r.step(2 * second)
				client, server := r.finish(s, []byte("page"))
				if string(client.in) != "page" || len(server.in) < len("GET /") || len(r.accepted) != 2 {
					t.Errorf("%s, %q, wrong turn %v: the reader has %q and %v, after %d visits", name, early, wrongTurn, client.in, client.err, len(r.accepted))
				}
			}
		}
	}
}

func TestAStreamOfDatagramsEndsWhenOnlyAnotherHolderAnswers(t *testing.T) {
	r := newRig()
	all := r.holders(2)
	s := r.dialFirstHolder(Service{Kind: UDP}, "")
	_, _ = s.Write([]byte("\x00\x01a"))
	r.step(5)
	all[0] = nil
	r.breakPaths()
	if r.step(20 * second); s.Err() != nil {
		t.Errorf("its holder may be back in a moment, but the reader has %v", s.Err())
	}
	if r.step(6 * second); !errors.Is(s.Err(), ErrReset) {
		t.Errorf("the reader has %v", s.Err())
	}
}

func TestAStreamSoonFindsItsHolderAgainAmongMany(t *testing.T) {
	for pause := 40; pause < 104; pause += 8 {
		r := newRig()
		all := r.holders(8)
		s, own := r.dialFirstHolder(Service{}, ""), all[0]
		all[0] = nil
		r.breakPaths()
		r.step(pause * second)
		all[0] = own
		if r.step(20 * second); !s.attached() {
			t.Errorf("20 s after a pause of %d s it has not resumed", pause)
		}
	}
}

func TestPausedDownloadsThatUseUpTheStockResume(t *testing.T) {
	r := newRig()
	s := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	r.give(r.accepted[0], make([]byte, leastWindow))
	r.reader.buffered += readerStock // what other paused downloads hold
	r.give(r.accepted[0], []byte("more"))
	r.breakPaths()
	r.step(300 * second)
	if client, _ := r.finish(s, nil); !errors.Is(client.err, io.EOF) || len(client.in) != leastWindow+len("more") {
		t.Errorf("the reader has %d bytes and %v", len(client.in), client.err)
	}
}

func TestAnIdleStreamOutlastsThreeMinutesAndTheRepairAfterThem(t *testing.T) {
	for idle := 30; idle < 38; idle++ {
		r := newRig()
		s := r.reader.Dial(claim.Link{}, Service{}, nil)
		for range idle * second {
			r.step(1)
		}
		for range 205 * second {
			r.breakPaths()
			r.blocked = func(*path) bool { return true }
			r.step(1)
		}
		r.blocked = nil
		r.step(10 * second)
		if client, _ := r.finish(s, []byte("still here")); string(client.in) != "still here" {
			t.Errorf("idle for %d s: the reader has %v", idle, client.err)
		}
	}
}
