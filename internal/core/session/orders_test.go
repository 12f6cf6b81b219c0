package session

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/shelf"
	"lanternwick.org/wick/internal/harness/long"
)

// openShelves has every answer go by doors, of which so many in 15 lie, refuse or are silent.
func (r *rig) openShelves(random *rand.Rand, bad int) {
	stores := map[channel.Peer]*shelf.Store{}
	var call shelf.Call
	call = func(door channel.Peer, hello []byte) *channel.Channel {
		near, far := r.flows.Pipe()
		c, sealed, _ := channel.Begin(r.reader.Source, &current, 0, hello)
		answer, request, _ := channel.Answer(far, r.reader.Source, r.holder.Key, sealed)
		c.End = near
		if stores[door] == nil {
			stores[door] = shelf.NewStore(&r.loop, shelf.StoreConfig{Self: func() claim.Address { return door.Address }, Call: call})
		}
		switch fault := random.IntN(15); {
		case fault >= bad:
			stores[door].Serve(answer, request)
		case fault == 0:
			answer.Send(nil)
			answer.Send(make([]byte, 4096))
		case fault == 1:
			far.Close()
		}
		return c
	}
	send := r.reader.Send
	r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		return send(link, try, func(Note) []byte { return seal(NoteOf(claim.Address{255})) })
	}
	r.reader.AskShelf = func(_ claim.Address, _ Service, door channel.Peer, hello []byte) *channel.Channel {
		return call(door, hello)
	}
	r.holder.Shelves = &shelf.Mesh{
		Upload: func(_ *flow.Bundle, door channel.Peer, hello []byte) *channel.Channel { return call(door, hello) },
		Whole:  func() bool { return true },
		Draw: func(_ *flow.Bundle, drawn func(channel.Peer)) {
			drawn(channel.Peer{Address: claim.Address{byte(1 + random.IntN(200))}})
		},
	}
	r.server.AlwaysShelve = true
}

// Each stream carries the same three answers one after another, with heads of its own.
func TestEveryByteArrivesOnceThroughBadShelvesAndBreaks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range 10 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random, r, lent := rand.New(source), newRig(), false
		noise := func(most int) []byte {
			data := make([]byte, 1+random.IntN(most))
			_, _ = source.Read(data)
			return data
		}
		r.openShelves(random, 3)
		bodies := [][]byte{noise(4000), noise(1500 << 10), noise(100 << 10)}
		for range 6 {
			r.accepted = nil
			stream, client, server := r.reader.Dial(claim.Link{}, Service{}, nil), side{}, side{}
			for len(r.accepted) == 0 {
				r.step(1)
			}
			for _, body := range bodies {
				server.out = append(server.out, noise(3000)...)
				r.accepted[0].Shelvable("", uint64(len(server.out)), uint64(len(body)))
				server.out = append(server.out, body...)
			}
			want := server.out
			for step := 0; step < 20_000 && (client.err == nil || r.server.Len() > 0); step++ {
				client.work(stream)
				server.work(r.accepted[0])
				r.step(1)
				lent = lent || r.accepted[0].out.lent > 0
				if random.IntN(60) == 0 {
					r.breakPaths()
				}
			}
			if !bytes.Equal(client.in, want) || r.server.buffered != 0 || r.reader.buffered != 0 {
				t.Fatalf("seed %d: %d of %d bytes and %v; the ends keep %d and %d", seed, len(client.in), len(want), client.err, r.server.buffered, r.reader.buffered)
			}
		}
		if !lent {
			t.Errorf("seed %d used no shelf", seed)
		}
	}
}

func TestAnAnswerThatIsPartlyShelvedHidesItsSizeAsWell(t *testing.T) {
	for _, shelved := range []uint64{0, 1} { // which of its two pieces
		sizes := map[int]bool{}
		for i, tail := range []int{100, 5000, 20_000, 50_000} {
			r, head, carried := newRig(), 100+i, 0
			r.openShelves(rand.New(rand.NewPCG(1, 1)), 0)
			var holder *Stream
			r.holder.Shelves.Whole = func() bool { return holder.attachments[0].sent/shelf.MaxPiece == shelved }
			answer := make([]byte, head+shelf.MaxPiece+tail)
			for range 3 {
				s := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
				r.step(10)
				holder = r.accepted[len(r.accepted)-1]
				s.attachments[0].channel.End.OnArrival = func(total int) { carried = total }
				holder.EndMessage(uint64(len(answer)))
				holder.Shelvable("", uint64(head), uint64(len(answer)-head))
				for part := range slices.Chunk(answer, head+shelf.MaxPiece) {
					_, _ = holder.Write(part)
					r.step(4)
				}
				if s.in.Len() != len(answer) {
					t.Fatalf("%d of %d bytes have come", s.in.Len(), len(answer))
				}
				s.Abort()
			}
			if sizes[carried] = true; carried > 3*shelf.MaxPiece/2 {
				t.Fatal("no piece was shelved")
			}
		}
		if len(sizes) > 1 {
			t.Errorf("with piece %d on a shelf, the flow carried %v", shelved, sizes)
		}
	}
}

// The reader's hello says what it had before its pieces came, so the holder orders those again, and more once it hears of them.
func TestAReaderThatResumesWhileItsPiecesArriveIsNotReset(t *testing.T) {
	long.Test(t)
	r := newRig()
	r.openShelves(rand.New(rand.NewPCG(1, 1)), 0)
	var held [][2]*flow.End // the two halves of each fetch from a shelf
	ask := r.reader.AskShelf
	r.reader.AskShelf = func(block claim.Address, service Service, door channel.Peer, hello []byte) *channel.Channel {
		c := ask(block, service, door, hello)
		near, far := r.flows.Pipe()
		held, c.End = append(held, [2]*flow.End{c.End, far}), near
		return c
	}
	body := make([]byte, 3*maxOrders*shelf.MaxPiece)
	for round := range 4 {
		stream, client, server := r.reader.Dial(claim.Link{}, Service{}, nil), side{}, side{out: body}
		r.step(10)
		holder := r.accepted[round]
		holder.Shelvable("", 0, uint64(len(body)))
		play := func(piecesCome bool) {
			client.work(stream)
			server.work(holder)
			r.step(1)
			for _, fetch := range held {
				if piecesCome {
					fetch[0].Pass(fetch[1])
				}
			}
		}
		if round == 3 { // the answer is popular by now
			for len(client.in) < len(body)/4 {
				play(true)
			}
			for range second {
				play(false)
			}
			if n := stream.attachments[0].pieces.orders; n < maxOrders/2 {
				t.Fatalf("only %d orders are out", n)
			}
			r.paths[len(r.paths)-1].stalled = true
			r.server.SeverAll()
			stream.dialer.greet(&current, false)
			r.blocked = func(*path) bool { return true }
			for range second / 2 {
				play(true)
			}
			r.blocked = nil
			for range 2 * second {
				play(false)
			}
		}
		for i := 0; i < 60*second && client.err == nil; i++ {
			play(true)
		}
		if !bytes.Equal(client.in, body) {
			t.Fatalf("download %d gave %d bytes and %v", round, len(client.in), client.err)
		}
	}
}
