package session

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

// rekey gives the rig's holder a newer claim, and returns a function that tells the reader.
func (r *rig) rekey(version byte) (newer *claim.Claim, tell func()) {
	key := claim.ServingKey{version}
	signed := claim.BlockKey{2}.Sign(claim.Network{}, uint64(version), key)
	r.holder = Holder{Secret: r.holder.Secret}
	r.holder.Key, _ = channel.NewKey(&signed, key)
	return &signed, func() {
		r.reader.Lookup = func(claim.Address) (*claim.Claim, bool) { return &signed, true }
		r.reader.Void(claim.Address{})
	}
}

func (r *rig) converse(port uint16) (reader, holder *Stream) {
	reader = r.dialFirstHolder(Service{Port: port}, "")
	return reader, r.accepted[0]
}

func TestAStreamGoesOnUnderANewerClaimOfItsHolder(t *testing.T) {
	for lostAfter := range 8 {
		r, data := newRig(), bulk(1)
		reader, holder := r.converse(22)
		client, server := side{out: data}, side{out: data}
		for version := range byte(2) {
			client.work(reader)
			server.work(holder)
			r.step(1)
			_, tell := r.rekey(2 + version)
			r.server.Carry(&r.holder, false)
			r.step(lostAfter * second) // the news takes its time
			tell()
			r.step(lostAfter) // so does the handshake, and a flow may break anywhere in it
			r.breakPaths()
			r.step(5 * second)
		}
		for range 20 * second {
			client.work(reader)
			server.work(holder)
			r.step(1)
		}
		if !errors.Is(client.err, io.EOF) || !errors.Is(server.err, io.EOF) || !bytes.Equal(client.in, data) || !bytes.Equal(server.in, data) {
			t.Errorf("%d: the reader has %d bytes and %v, the holder %d and %v", lostAfter, len(client.in), client.err, len(server.in), server.err)
		}
	}
}

func TestARetiredHolderCannotResumeAStreamByWhatItHasRead(t *testing.T) {
	r := newRig()
	reader, holder := r.converse(22)
	_, _ = holder.Write([]byte("private"))
	newer, _ := r.rekey(2)
	r.server.Carry(&r.holder, false)
	for _, seen := range []ticket{reader.ticket, {}, {Holder: reader.ticket.Holder}} {
		near, end := r.flows.Pipe()
		c, _ := channel.Dial(near, r.reader.Source, newer, 0, plain(&hello{ID: reader.id, Attempt: 99, Resume: seen, Service: reader.service}))
		record, _ := end.ReadRecord()
		if r.server.Serve(end, bytes.Clone(record), &r.holder, claim.Address{}, func(*Note, bool) {}) != nil {
			t.Errorf("the ticket %x was taken", seen)
		}
		want := reply{Outcome: outcomeGone}
		if seen == (ticket{}) {
			want.Outcome = outcomeElsewhere
		}
		if answer, _ := c.Next(); !bytes.Equal(answer, fixed.Append(nil, &want)) {
			t.Errorf("the ticket %x got %x", seen, answer)
		}
	}
}

func TestNothingPassesBetweenAReaderAndAReplacedHolder(t *testing.T) {
	for name, heir := range map[string]func(*rig){
		"the heir answers": func(r *rig) { r.otherHolder() },
		"nobody answers":   func(r *rig) { r.blocked = func(p *path) bool { return p.far == nil } },
	} {
		r := newRig()
		reader, holder := r.converse(22)
		_, _ = holder.Write([]byte("forged"))
		_, tell := r.rekey(2)
		heir(r)
		tell()
		_, _ = reader.Write([]byte("private"))
		r.step(31 * second)
		heard, err := reader.Read(make([]byte, 9))
		if told, _ := holder.Read(make([]byte, 9)); heard+told > 0 || !errors.Is(err, ErrReplaced) {
			t.Errorf("%s: the old holder got %d bytes, and the reader %d and %v", name, told, heard, err)
		}
	}
}

func TestAHolderDoesNotKeepAStreamForLongThatDoesNotFollowItsNewClaim(t *testing.T) {
	for port, wait := range map[uint16]int{0: 0, 22: int(maxSilence.Seconds()) + 1} {
		r := newRig()
		_, holder := r.converse(port)
		r.rekey(2)
		r.server.Carry(&r.holder, false)
		if r.step(wait * second); holder.Err() == nil {
			t.Errorf("port %d: it is there after %d s", port, wait)
		}
	}
}

func TestAVisitToAnotherHolderEndsWithItsClaimThoughItHasHadNoAnswer(t *testing.T) {
	for service, want := range map[Service]error{{Kind: TCP}: ErrReplaced, {Kind: TCP, Port: 22}: nil, {Kind: Ping}: nil} {
		r := newRig()
		r.blocked = func(*path) bool { return true }
		visit := r.reader.Dial(claim.Link{}, service, nil)
		r.step(second)
		_, tell := r.rekey(2)
		tell()
		if r.step(second); !errors.Is(visit.Err(), want) {
			t.Errorf("a stream to %v has ended with %v", service, visit.Err())
		}
	}
}

func TestAHolderThatIsNotGivenTheNewClaimSoonEndsItsStreams(t *testing.T) {
	r := newRig()
	_, holder := r.converse(22)
	r.server.Suspend(claim.Address{})
	if r.step(31 * second); holder.Err() == nil {
		t.Error("it is there after 31 s")
	}
}

func TestAStreamOutlastsAnOutageInWhichItsHolderGetsANewerClaim(t *testing.T) {
	for _, follows := range []bool{false, true} {
		r, data := newRig(), bulk(1)
		reader, holder := r.converse(22)
		r.blocked = func(*path) bool { return true }
		r.step(second)
		if follows {
			r.server.Suspend(claim.Address{})
			r.step(5 * second)
		}
		_, tell := r.rekey(2)
		r.server.Carry(&r.holder, follows)
		r.step(170 * second)
		r.breakPaths()
		r.blocked = nil
		tell()
		client, server := side{out: data}, side{out: data}
		for range 20 * second {
			client.work(reader)
			server.work(holder)
			r.step(1)
		}
		if !errors.Is(client.err, io.EOF) || !bytes.Equal(client.in, data) || !bytes.Equal(server.in, data) {
			t.Errorf("follower %v: the reader has %d bytes and %v, the holder %d and %v", follows, len(client.in), client.err, len(server.in), server.err)
		}
	}
}

func TestAProofIsOfNoUseUnderTheNextClaim(t *testing.T) {
	r := newRig()
	reader, holder := r.converse(22)
	r.server.Suspend(claim.Address{})
	_, tell := r.rekey(2)
	r.blocked = func(p *path) bool { return p.far == nil }
	tell()
	r.step(second)
	overheard := hello{Resume: reader.ticket}
	_, tell = r.rekey(3)
	if r.server.Carry(&r.holder, true); holder.visitor.resumedBy(&overheard, &r.holder) {
		t.Error("a holder that has been retired since could resume the stream")
	}
	tell()
	r.blocked = nil
	if r.step(5 * second); !reader.attached() {
		t.Errorf("the stream has not outlasted two claims: %v", reader.Err())
	}
}

func TestAVisitThatHasOnlyBegunOutlastsANewerClaimAndArrivesOnce(t *testing.T) {
	for run := range 24 {
		steps, newsTakes, follows := run/4, run%2*2, run%4 >= 2
		for _, early := range []string{"", "GET /"} {
			r := newRig()
			s := r.reader.Dial(claim.Link{}, Service{Port: 80}, []byte(early))
			_, _ = s.Write([]byte("GET /"[len(early):]))
			if r.step(steps); follows {
				r.breakPaths() // as its reader does, if that hears first
				r.step(1)
				r.server.Suspend(claim.Address{})
			}
			_, tell := r.rekey(2)
			r.server.Carry(&r.holder, false)
			r.step(newsTakes)
			tell()
			r.step(5 * second)
			var got []byte
			for _, visitor := range r.accepted {
				buf := make([]byte, 9)
				n, _ := visitor.Read(buf)
				got = append(got, buf[:n]...)
			}
			if string(got) != "GET /" || !s.attached() {
				t.Errorf("after %d steps, with %q early: the program got %q, and the reader %v", steps, early, got, s.Err())
			}
		}
	}
}

func TestAStreamOutlastsAClaimThatComesWhileItResumes(t *testing.T) {
	for gap := range 8 {
		r := newRig()
		reader, _ := r.converse(22)
		for version := range byte(2) {
			_, tell := r.rekey(2 + version)
			r.server.Carry(&r.holder, false)
			tell()
			r.step(gap)
		}
		if r.step(5 * second); !reader.attached() {
			t.Errorf("with %d steps between two claims: %v", gap, reader.Err())
		}
	}
}

// retireInMidAnswer leaves a download with a follower that lacks the newer claim, beside a holder that has it. Its function gives the follower that claim.
func retireInMidAnswer(answer []byte) (r *rig, s *Stream, follow func()) {
	r = newRig()
	s = r.dialFirstHolder(Service{Port: 80}, "GET /")
	r.give(r.accepted[0], answer[:5000])
	r.server.Suspend(claim.Address{})
	_, tell := r.rekey(2)
	back := r.otherHolder()
	r.server.Carry(&r.holder, true)
	tell()
	return r, s, func() {
		back()
		r.server.Carry(&r.holder, true)
	}
}

// overtake gives the holder a newer claim so many steps after its program has read a request.
func (r *rig) overtake(steps int) (reader *Stream, newer *claim.Claim, tell func()) {
	reader = r.reader.Dial(claim.Link{}, Service{Port: 80}, []byte("GET /"))
	for len(r.accepted) == 0 {
		r.step(1)
	}
	_, _ = r.accepted[0].Read(make([]byte, 5))
	r.step(steps)
	newer, tell = r.rekey(2)
	r.server.Carry(&r.holder, false)
	return reader, newer, tell
}

func TestARequestThatANewerClaimOvertakesIsAnsweredOnce(t *testing.T) {
	for steps := range 3 {
		for newsAfter := range 4 {
			r := newRig()
			s, _, tell := r.overtake(steps)
			r.step(newsAfter)
			tell()
			if client, server := r.finish(s, []byte("page")); string(client.in) != "page" || len(server.in) > 0 || len(r.accepted) != 1 {
				t.Errorf("%d, %d: the reader has %q and %v, after %d visits", steps, newsAfter, client.in, client.err, len(r.accepted))
			}
		}
	}
}

func TestARetiredHolderCannotTakeAnOvertakenRequestByItsID(t *testing.T) {
	r := newRig()
	reader, newer, _ := r.overtake(0)
	near, end := r.flows.Pipe()
	_, _ = channel.Dial(near, r.reader.Source, newer, 0, plain(&hello{ID: reader.id, Attempt: 99, Service: reader.service}))
	record, _ := end.ReadRecord()
	if r.server.Serve(end, bytes.Clone(record), &r.holder, claim.Address{}, func(*Note, bool) {}) != nil {
		t.Error("the hello was attached")
	}
}

func TestARequestThatSeveralClaimsOvertakeIsAnsweredOnce(t *testing.T) {
	for gap := range 6 {
		r := newRig()
		s, _, tell := r.overtake(0)
		for version := range byte(4) {
			tell()
			r.step(gap)
			_, tell = r.rekey(3 + version)
			r.server.Carry(&r.holder, false)
		}
		tell()
		if client, server := r.finish(s, []byte("page")); string(client.in) != "page" || len(server.in) > 0 || len(r.accepted) != 1 {
			t.Errorf("%d steps apart: the reader has %q and %v, after %d visits", gap, client.in, client.err, len(r.accepted))
		}
	}
}

func TestAHolderThatIsRetiredNextCannotTakeARequestByTheSeedThatItHasRead(t *testing.T) {
	r := newRig()
	_, _, tell := r.overtake(0)
	tell()
	for before := len(r.hellos); len(r.hellos) == before; {
		r.step(1)
	}
	_, message, _ := channel.Answer(nil, nil, r.holder.Key, r.hellos[len(r.hellos)-1])
	read, _ := unpack(message)
	if read.Resume.Holder != noHolder {
		t.Fatal("the hello has no seed")
	}
	newest, _ := r.rekey(3)
	r.server.Carry(&r.holder, false)
	near, end := r.flows.Pipe()
	_, _ = channel.Dial(near, r.reader.Source, newest, 0, plain(&hello{ID: read.ID, Attempt: 99, Service: read.Service, Resume: read.Resume}))
	record, _ := end.ReadRecord()
	if r.server.Serve(end, bytes.Clone(record), &r.holder, claim.Address{}, func(*Note, bool) {}) != nil {
		t.Error("the hello was attached")
	}
}
