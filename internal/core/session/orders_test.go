package session

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/shelf"
)

// openShelves has every answer go by doors, of which one in five lies, is silent or refuses.
func (r *rig) openShelves(random *rand.Rand) {
	stores := map[claim.Address]*shelf.Store{}
	var call shelf.Call
	call = func(door claim.Address, hello []byte) *channel.Channel {
		near, far := r.flows.Pipe()
		c, sealed, _ := channel.Begin(r.reader.Source, &current, 0, hello)
		answer, request, _ := channel.Answer(far, r.reader.Source, r.holder.Key, sealed)
		c.End = near
		if stores[door] == nil {
			stores[door] = shelf.NewStore(&r.loop, call)
		}
		switch random.IntN(15) {
		case 0:
			answer.Send(nil)
			answer.Send(make([]byte, 4096))
		case 1:
			far.Close()
		case 2:
		default:
			stores[door].Serve(answer, request)
		}
		return c
	}
	send := r.reader.Send
	r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		return send(link, try, func(Note) []byte { return seal(NoteOf(claim.Address{255})) })
	}
	r.reader.AskShelf = func(_ claim.Address, _ Service, door claim.Address, hello []byte) *channel.Channel {
		return call(door, hello)
	}
	r.holder.Shelves = &shelf.Mesh{
		Upload: func(_ *flow.Bundle, door claim.Address, hello []byte) *channel.Channel { return call(door, hello) },
		Whole:  func() bool { return true },
		Draw:   func() (claim.Address, bool) { return claim.Address{byte(1 + random.IntN(200))}, true },
	}
	r.server.AlwaysShelve = true
}

// Each stream carries the same three answers one after another, with heads of its own.
func TestEveryByteArrivesOnceThroughBadShelvesAndBreaks(t *testing.T) {
	t.Parallel()
	for seed := range 10 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random, r, lent := rand.New(source), newRig(), false
		noise := func(most int) []byte {
			data := make([]byte, 1+random.IntN(most))
			_, _ = source.Read(data)
			return data
		}
		r.openShelves(random)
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
