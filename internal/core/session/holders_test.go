package session

import (
	"errors"
	"io"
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

func TestAReaderWhoseRefusalWasLostGoesToTheNextHolder(t *testing.T) {
	for name, sendAway := range map[string]func(*Stream){
		"refused": (*Stream).Refuse, "no room": func(s *Stream) { s.visitor.leave(recordElsewhere, ErrReset) },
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
					s.dialer.attempt.picks.pick++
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
