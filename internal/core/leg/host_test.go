package leg

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

// rig is a router that is a guest of its own door.
type rig struct {
	*Dialer
	host   *Host
	room   int
	held   map[ID]bool
	puts   int
	hellos [][]byte
	// greeted, if not nil, is given the door's end of each leg once it has been welcomed.
	greeted func(*flow.End)
	radius  time.Duration
	delay   time.Duration // of all that reaches the door
}

func newRig(t testing.TB) *rig {
	loop, source, network := new(sched.Loop), rand.NewChaCha8([32]byte{}), claim.NetworkNamed("test")
	origin, serving := claim.NewDoor(network, [32]byte{1})
	key, err := channel.NewKey(&origin.Claim, serving)
	if err != nil {
		t.Fatal(err)
	}
	r, table := &rig{room: 1000, held: map[ID]bool{}}, route.New(route.Config{Network: network, Rand: source})
	r.Dialer = NewDialer(DialerConfig{
		Loop: loop, Source: source, Table: table, Flows: flow.New(flow.Config{Loop: loop, Routes: table}),
		Self: origin.Claim.Address(network), SelfClaim: origin.Claim,
		Accept: func(end *flow.End) {
			end.Lag(r.delay)
			Await(loop, end, func(record []byte) {
				r.hellos = append(r.hellos, slices.Clone(record))
				if c, message, err := channel.Answer(end, source, key, record); err != nil || !r.host.Welcome(c, message) {
					end.Close()
				} else if r.greeted != nil {
					r.greeted(end)
				}
			})
		},
	})
	r.host = NewHost(HostConfig{
		Loop: loop, Source: source, Work: r.Work, Counts: &r.Counts, Room: func() int { return r.room }, Radius: func(Role) time.Duration { return r.radius },
		Call: func(_ *Client, end *flow.End, _ []byte) { end.Close() },
		Put: func(_ *Client, id ID, _ *Tether) func() {
			r.held[id], r.puts = true, r.puts+1
			return func() { delete(r.held, id) }
		},
	})
	return r
}

func (r *rig) pass(d time.Duration) { virtual.Pass(r.Loop, d) }

func (r *rig) guest(name int, tethers ...int) *Guest {
	g := r.Guest(r.Self, ID{byte(name), byte(name >> 8)}, Options{Role: Guard, Keepalive: time.Minute})
	for _, n := range tethers {
		g.Put(numbered(n).ID(), numbered(n))
	}
	return g
}

func numbered(n int) *Tether { return &Tether{Seat: [8]byte{byte(n), byte(n >> 8)}} }

// vanish ends a guest without a word, as a crash does.
func vanish(g *Guest) {
	g.closed = true
	g.HangUp()
}

func TestTheDoorEndsUpWithJustTheWantedTethers(t *testing.T) {
	long.Test(t)
	for seed := range uint64(50) {
		r, chance := newRig(t), rand.New(rand.NewPCG(seed, 0))
		r.delay = 20 * time.Millisecond
		g, wanted := r.guest(1), map[int]bool{}
		for range 200 {
			switch n := chance.IntN(40); chance.IntN(12) {
			case 0:
				g.HangUp()
			case 1:
				vanish(g)
				g = r.guest(1)
				for n := range 40 {
					if wanted[n] {
						g.Put(numbered(n).ID(), numbered(n))
					}
				}
			case 2, 3, 4:
				g.Drop(numbered(n).ID())
				delete(wanted, n)
			case 5, 6, 7:
				r.pass(time.Duration(chance.IntN(60)) * time.Millisecond)
			default:
				g.Put(numbered(n).ID(), numbered(n))
				wanted[n] = true
			}
		}
		r.pass(time.Minute)
		for n := range 40 {
			if r.held[numbered(n).ID()] != wanted[n] {
				t.Fatalf("seed %d: tether %d is wanted: %v", seed, n, wanted[n])
			}
		}
	}
}

func TestAGuestThatReturnsRepeatsNothingAndIsRememberedForADay(t *testing.T) {
	r := newRig(t)
	g := r.guest(1, 1, 2, 3)
	r.pass(time.Second)
	vanish(g)
	r.pass(Absence - time.Minute)
	g = r.guest(1, 1, 2, 3)
	if r.pass(time.Second); r.puts != 3 || !g.Settled() {
		t.Errorf("%d puts", r.puts)
	}
	vanish(g)
	if r.pass(3*Absence + time.Minute); len(r.held) != 0 || r.host.Guests() != 0 {
		t.Errorf("%d tethers outlast their guest", len(r.held))
	}
}

func TestAReplayedHelloDoesNotTakeALegOver(t *testing.T) {
	r := newRig(t)
	g := r.guest(1, 1)
	r.pass(time.Second)
	g.HangUp()
	r.pass(time.Second)
	before := g.end
	for _, hello := range r.hellos[:2] {
		r.Open(r.Self, flow.Options{}).WriteRecord(slices.Clone(hello))
	}
	if r.pass(5 * time.Minute); g.end != before || !g.Up() {
		t.Error("the leg was replaced")
	}
}

func TestPaddingPutsAGuestAtTheRadius(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
		r := newRig(t)
		r.radius, r.delay = 200*time.Millisecond, delay
		g := r.guest(1)
		g.Wait = 7 * time.Millisecond
		if r.pass(time.Second); (g.end.channel.End.Lagging() + delay - 207*time.Millisecond).Abs() > 2*time.Millisecond {
			t.Errorf("a guest %v away is padded by %v", delay, g.lag)
		}
		r.host.Announce(Guard, 300*time.Millisecond)
		r.pass(time.Second)
		if session := g.Leg().Branch(nil); (session.Lagging() + delay - 307*time.Millisecond).Abs() > 2*time.Millisecond {
			t.Errorf("after the radius grew, its sessions are padded by %v", session.Lagging())
		}
	}
}

func TestAFloodOfGuestsKeepsNeitherTheFirstNorTheLastOut(t *testing.T) {
	long.Test(t)
	r := newRig(t)
	r.room = 200
	r.guest(0, 0)
	r.pass(time.Second)
	for i := 1; i < 1000; i++ {
		g := r.guest(i, i)
		r.pass(10 * time.Millisecond)
		vanish(g)
	}
	r.guest(1000, 1000)
	if r.pass(time.Second); !r.held[numbered(0).ID()] || !r.held[numbered(1000).ID()] || r.host.Guests()+len(r.held) > r.room {
		t.Errorf("%d guests and %d tethers are left", r.host.Guests(), len(r.held))
	}
}

func TestAFloodOfTethersKeepsNoOwnerOut(t *testing.T) {
	long.Test(t)
	for _, stays := range []bool{true, false} {
		r, next := newRig(t), 0
		r.room = 400
		visit := func(tethers int) (*Guest, func() bool) {
			g, first := r.guest(next), next
			for ; next < first+tethers; next++ {
				g.Put(numbered(next).ID(), numbered(next))
			}
			r.pass(10 * time.Millisecond)
			return g, func() bool { return r.held[numbered(first).ID()] && r.held[numbered(first+tethers-1).ID()] }
		}
		away, awayIsKept := visit(20)
		vanish(away)
		visit(75) // the room of those who came first is now full
		recent, recentIsKept := visit(20)
		for range 10 {
			if g, _ := visit(50); !stays {
				vanish(g)
			}
		}
		undisturbed := recentIsKept() && recent.legs == 1 || stays // among those that are present, it takes its turn
		_, newIsKept := visit(20)
		if !awayIsKept() || !undisturbed || !newIsKept() || r.host.Guests()+len(r.held) > r.room {
			t.Errorf("stays %v: away %v, recent %v, new %v, of %d", stays, awayIsKept(), undisturbed, newIsKept(), len(r.held))
		}
	}
}

func TestTethersThatHadNoRoomComeOnceThereIsSome(t *testing.T) {
	r := newRig(t)
	r.room = 8
	r.guest(1, 1, 2, 3, 4, 5, 6)
	r.pass(time.Second)
	before := len(r.held)
	r.room = 100
	if r.pass(10 * time.Second); before != 4 || len(r.held) != 6 {
		t.Errorf("%d tethers at first, and then %d", before, len(r.held))
	}
}

func TestAGuestIsToldWhichTethersHadNoRoom(t *testing.T) {
	r := newRig(t)
	r.room = 8
	g := r.guest(1, 1, 2, 3, 4, 5, 6)
	agree := func(when string) {
		for n := 1; n <= 6; n++ {
			if id := numbered(n).ID(); g.Refused(id) == r.held[id] {
				t.Errorf("%s, the door has tether %d: %v, and its guest thinks otherwise", when, n, r.held[id])
			}
		}
	}
	r.pass(time.Second)
	agree("at first")
	g.HangUp()
	r.pass(time.Minute)
	agree("on a new leg")
	r.room = 100
	r.pass(10 * time.Minute)
	agree("with more room")
}

func TestTethersWithOneKeyListTakeRoomForItOnce(t *testing.T) {
	r := newRig(t)
	r.room = 40
	g, list := r.guest(1), strings.Repeat("k", 12<<10)
	var ids []ID
	for n := range 8 {
		tether := numbered(n)
		tether.KeyList = list
		ids = append(ids, tether.ID())
		g.Put(tether.ID(), tether)
	}
	if r.pass(time.Second); len(r.held) != 8 || r.host.tethers != 8+12 {
		t.Errorf("%d tethers take %d places", len(r.held), r.host.tethers)
	}
	for _, id := range ids {
		g.Drop(id)
	}
	if r.pass(time.Second); r.host.tethers != 0 {
		t.Errorf("%d places stay taken", r.host.tethers)
	}
}

func TestADoorCannotTellThatTwoGuestsShareARouter(t *testing.T) {
	r := newRig(t)
	a, b := r.guest(1), r.guest(2)
	a.HangUp()
	if r.pass(time.Second); a.ticket == b.ticket || a.end.channel.Secret == b.end.channel.Secret || b.legs != 1 {
		t.Errorf("tickets %x and %x", a.ticket, b.ticket)
	}
}

func TestOnlyTheKeyBehindANameCanTetherIt(t *testing.T) {
	serving := claim.ServingKey{2}
	c := claim.BlockKey{1}.Sign(claim.NetworkNamed("test"), 1, serving)
	blind := claim.Secret{3}.Signer(BlindKey, &c)
	for _, test := range []struct {
		tether      Tether
		right, fake claim.Signer
	}{
		{Tether{Claim: c, Gate: blind.Public()}, claim.NewSigner(serving), blind},
		{Tether{Gate: blind.Public()}, blind, claim.NewSigner(serving)},
	} {
		good, forged := test.tether, test.tether
		good.Sign(test.right)
		forged.Sign(test.fake)
		moved := good
		moved.Herald[0]++
		if !good.Verify() || forged.Verify() || moved.Verify() {
			t.Errorf("blinded %v: %v %v %v", good.Blinded(), good.Verify(), forged.Verify(), moved.Verify())
		}
	}
}

// Anyone can be a guest, so its orders and branches are hostile input.
func FuzzOrders(f *testing.F) {
	f.Add(append([]byte{opPut}, numbered(1).encode()...), []byte{opMark}, []byte{opSweep})
	f.Add([]byte{opDrop}, []byte{opPing}, []byte{})
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		r := newRig(t)
		g := r.guest(1)
		r.pass(time.Second)
		for _, record := range [][]byte{first, second, third} {
			record = record[:min(len(record), channel.MaxPayload-2*headerUnit)]
			l := g.end
			l.channel.Send(slices.Clone(record))
			l.Branch(record)
			l.channel.End.Branch().WriteRecord(slices.Clone(record))
		}
		r.pass(time.Second)
		vanish(g)
		if r.pass(4 * Absence); len(r.held) != 0 || r.host.Guests() != 0 {
			t.Error("something is left at the door")
		}
	})
}
