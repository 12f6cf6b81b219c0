package tunnel

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/locate"
	"lanternwick.org/wick/internal/harness/long"
)

// chain returns two friends behind gateways, who have each other's key and no
// address. A chain of reachable routers joins them, on their tunnels 1.
func chain(t *testing.T, seed uint64, between int) (n *network, a, b *router, others []*router) {
	n = newNetwork(t, seed)
	a, b = n.addRouter(homeLine, 10).onMachine(), n.addRouter(homeLine, 10).onMachine()
	a.nat, b.nat = map[netip.AddrPort]bool{}, map[netip.AddrPort]bool{}
	for last := a; len(others) < between; last = others[len(others)-1] {
		r := n.addRouter(homeLine, 10).onMachine()
		last.dial(1, r)
		r.await(0, last)
		others = append(others, r)
	}
	b.dial(1, others[between-1])
	others[between-1].await(1, b)
	n.run(2 * time.Second)
	a.await(0, b)
	b.await(0, a)
	return n, a, b, others
}

func (r *router) renumber(host byte) {
	r.address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, host}), r.address.Port())
	clear(r.nat)
	clear(r.machine.written)
}

func TestFriendsBehindGatewaysFindEachOther(t *testing.T) {
	long.Test(t)
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		between := 1 + int(seed)%(locate.SpreadHops-1)
		limit := 15 * time.Second
		if between == 1 {
			limit = 7 * time.Second
		}
		n, a, b, _ := chain(t, seed, between)
		n.expect("first meeting", limit, bothUp(a, b))
		for i, movers := range [][]*router{{a}, {b}, {a, b}} {
			n.run(time.Minute)
			for j, r := range movers {
				r.renumber(byte(1 + 2*i + j))
			}
			n.expect("down", 2*time.Second, bothDown(a, b))
			n.expect("meeting after a move", limit, bothUp(a, b))
			exchange(n, a, b)
		}
		n.run(time.Second)
		if own := a.OwnAddresses(); !slices.Equal(own, []netip.AddrPort{a.address}) || !slices.Equal(b.Told(0), own) {
			t.Errorf("a is at %v, thinks %v and has told %v", a.address, own, b.Told(0))
		}
	})
}

func TestAFriendWhoWasOffForHoursLearnsOfAMove(t *testing.T) {
	long.Test(t)
	n, a, b, others := chain(t, 1, 1)
	n.expect("up", 10*time.Second, bothUp(a, b))
	b.dead = true
	n.run(10 * time.Minute)
	a.renumber(1)
	n.run(2 * time.Hour)
	b.restart()
	b.onMachine().renumber(2)
	b.await(0, a)
	b.dial(1, others[0])
	n.expect("up", 8*time.Second, bothUp(a, b))
}

func TestAMoveThatLeavesADeadEntryIsMendedByTheSparePort(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b, _ := chain(t, seed, 1)
		n.expect("up", 10*time.Second, bothUp(a, b))
		n.run(5 * time.Second)
		a.renumber(1)
		n.drop = func(d datagram) bool { return d.from == a.address || d.to == a.address }
		n.expect("down", 2*time.Second, bothDown(a, b))
		n.expect("up", 15*time.Second, bothUp(a, b))
	})
}

// controlsTo returns, from now on, the control frames of some kinds that a router gets, in the clear.
func (n *network) controlsTo(r *router, kinds ...byte) *[][]byte {
	var controls [][]byte
	n.tap = func(d datagram) {
		if d.to != r.address || !isPacket(d.data) {
			return
		}
		for _, p := range r.peers {
			if p.current == nil {
				continue
			}
			var f frame
			nonce := append(make([]byte, 8), d.data[4:headerSize]...)
			plain, err := p.current.receive.Open(nil, nonce, d.data[headerSize:], d.data[:headerSize])
			if err == nil && f.parse(plain) && f.flags&flagData == 0 && len(f.data) > 0 && slices.Contains(kinds, f.data[0]) {
				controls = append(controls, f.data[1:])
			}
		}
	}
	return &controls
}

func TestStrangersSeeNotesOnlyAfterAMoveAndCannotReadThem(t *testing.T) {
	n, a, b, others := chain(t, 1, 3)
	n.expect("up", 15*time.Second, bothUp(a, b))
	n.run(time.Minute)
	notes := n.controlsTo(others[1], locate.Pass, locate.Relay)

	b.dead = true
	n.run(5 * time.Minute)
	a.restart()
	a.onMachine().await(0, b)
	a.dial(1, others[0])
	n.run(time.Minute)
	a.renumber(1)
	n.run(time.Minute)
	if len(*notes) != 0 {
		t.Fatalf("a friend who is off caused %d notes at a stranger", len(*notes))
	}

	b.restart()
	b.onMachine().dial(1, others[2])
	n.run(time.Second)
	b.await(0, a)
	n.expect("up", 20*time.Second, bothUp(a, b))
	if len(*notes) == 0 || len(*notes) > 2*locate.SpreadNotes {
		t.Errorf("%d notes", len(*notes))
	}
	for _, note := range *notes {
		if bytes.Contains(note, a.address.Addr().AsSlice()) || bytes.Contains(note, b.address.Addr().AsSlice()) {
			t.Error("an address is in the clear")
		}
		// Somebody who passed a note on must not be able to ask a machine whether it is the reader.
		for _, r := range []*router{a, b} {
			if _, ok := r.byID[0].openHello(note[1:], nil); ok {
				t.Error("a note passed for a hello")
			}
		}
	}
}

func TestAnOldNoteChangesNothing(t *testing.T) {
	n, a, b, others := chain(t, 1, 1)
	notes := n.controlsTo(b, locate.Pass)
	n.expect("up", 10*time.Second, bothUp(a, b))
	a.renumber(1)
	n.run(20 * time.Second)
	a.dead = true
	n.run(2 * time.Second)
	others[0].byID[1].sendControlFrame(others[0].now(), locate.Pass, (*notes)[0])
	n.run(time.Second)
	if told := b.Told(0); !slices.Equal(told, []netip.AddrPort{a.address}) {
		t.Errorf("b has been told %v", told)
	}
}

func TestAFloodOfNotesIsRationed(t *testing.T) {
	n, a, _, others := chain(t, 1, 2)
	n.run(time.Minute)
	passed := n.controlsTo(others[1], locate.Pass)
	for range 10000 {
		var junk locate.Note
		_, _ = a.config.Rand.Read(junk[:])
		a.byID[1].sendControlFrame(a.now(), locate.Relay+byte(n.rand.IntN(2)), append([]byte{byte(n.rand.IntN(locate.SpreadHops + 2))}, junk[:]...))
		n.run(6 * ms)
	}
	notes := map[locate.Note]bool{} // the routers form a ring, so one note may also come from the other side
	for _, control := range *passed {
		notes[locate.Note(control[1:])] = true
	}
	if len(notes) == 0 || len(notes) > 60+MaxPeers || len(*passed) > 2*len(notes) {
		t.Errorf("%d notes were passed on in a minute, in %d frames", len(notes), len(*passed))
	}
}

func TestOneFriendCannotGiveUsAnAddress(t *testing.T) {
	n := newNetwork(t, 1)
	a := n.addRouter(homeLine, 10).onMachine()
	befriend := func(id PeerID) *router {
		r := n.addRouter(homeLine, 10)
		if id > 0 {
			r.onMachine()
		}
		a.dial(id, r)
		r.await(0, a)
		n.run(2 * time.Second)
		return r
	}
	expect := func(what string, want ...netip.AddrPort) {
		t.Helper()
		if own := a.OwnAddresses(); !slices.Equal(own, want) {
			t.Errorf("%s: %v, want %v", what, own, want)
		}
	}
	liar, lie := befriend(0), netip.MustParseAddrPort("203.0.113.1:7000")
	liar.byID[0].sendControlFrame(liar.now(), locate.Report, append(locate.AppendAddresses(nil, 1+locate.MaxTold, lie, netip.MustParseAddrPort("127.0.0.1:22")), make([]byte, locate.RollSize)...))
	n.run(time.Second)
	expect("the only witness", lie)
	if told := a.Told(0); len(told) != 0 {
		t.Errorf("took %v for a friend's address", told)
	}
	a.SetPort(a.now(), a.address.Port(), a.address)
	expect("against the gateway", a.address)
	a.SetPort(a.now(), a.address.Port(), netip.AddrPort{})
	befriend(1)
	expect("one against one")
	befriend(2)
	expect("two against one", a.address)
}

// What a friend gets must not show whether our other friends are running, even if it claims to be theirs.
func TestAFriendLearnsNothingOfOurOtherFriends(t *testing.T) {
	watch := func(restarts bool) [][]byte {
		n, a, b, others := chain(t, 1, 3)
		n.expect("up", 20*time.Second, bothUp(a, b))
		spy := others[0]
		reports := n.controlsTo(spy, locate.Report)
		n.run(time.Minute)
		roll := (*reports)[len(*reports)-1][locate.ReportSize-locate.RollSize:]
		for slot := range MaxPeers {
			proof := roll[8*slot+4:][:4]
			spy.byID[0].sendControlFrame(spy.now(), locate.Matches, append([]byte{byte(slot)}, proof...))
		}
		seen := n.controlsTo(spy, locate.Report, locate.Matches, locate.Relay, locate.Pass)
		b.dead = restarts
		n.run(time.Minute)
		if restarts {
			b.restart()
			b.onMachine().dial(0, a)
			b.dial(1, others[2])
		}
		n.run(time.Minute)
		return *seen
	}
	if calm, eventful := watch(false), watch(true); len(calm) == 0 || !slices.EqualFunc(calm, eventful, bytes.Equal) {
		t.Errorf("%d control frames while the other friend runs, and %d or other ones while it restarts", len(calm), len(eventful))
	}
}

func FuzzFriendsControlFrames(f *testing.F) {
	for kind, size := range map[byte]int{locate.Report: locate.ReportSize, locate.Matches: 2 * locate.MatchSize, locate.Relay: 1 + locate.NoteSize, locate.Pass: 1 + locate.NoteSize} {
		f.Add(kind, bytes.Repeat([]byte{3}, size))
	}
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		n, a, b, others := chain(t, 1, 1)
		for _, p := range others[0].peers {
			p.sendControlFrame(others[0].now(), kind, body[:min(len(body), locate.ReportSize+1)])
		}
		n.expect("up", 45*time.Second, bothUp(a, b))
	})
}

// A spread note shows observers where it began. That must not be its writer, nor another place for each note.
func TestANoteBeginsToSpreadAwayFromItsWriter(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const routers = 24
	n := newNetwork(t, 1)
	for range routers {
		n.addRouter(homeLine, 10).onMachine()
	}
	for i, r := range n.routers {
		for id, step := range []int{1, routers - 1, 5, routers - 5} {
			r.dial(PeerID(id), n.routers[(i+step)%routers])
		}
	}
	n.run(2 * time.Second)
	atWriter, atAFriend := 0, 0
	for _, writer := range n.routers {
		writer.SetPeer(writer.now(), 9, NewPrivateKey(n.seed()).Public(), nil)
		for _, r := range n.routers {
			r.locator.Begun = 0
		}
		n.run(locate.SpreadAfter + locate.SpreadNotes*locate.NoteInterval)
		var origins []*router
		for _, r := range n.routers {
			if r.locator.Begun > 0 {
				origins = append(origins, r)
			}
		}
		if len(origins) != 1 {
			t.Fatalf("one writer's notes began to spread at %d routers", len(origins))
		}
		if origins[0] == writer {
			atWriter++
		} else if slices.ContainsFunc(writer.peers, func(p *peer) bool { return p.way.Address == origins[0].address }) {
			atAFriend++
		}
		writer.RemovePeer(writer.now(), 9)
	}
	if atWriter > routers/6 || atAFriend > routers*2/3 {
		t.Errorf("of %d writers' notes, %d began at the writer and %d at a friend", routers, atWriter, atAFriend)
	}
}
