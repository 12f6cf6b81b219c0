package session

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
)

// guardedRig has a guard on every path, with the holder's documents in its depot.
type guardedRig struct {
	*rig
	store     *depot.Store
	expanders map[*path]*depot.Expander
	spoil     func(data []byte) // may change what the guard sends
	fromLeg   int               // bytes that the holder has sent on visits
}

func (g *guardedRig) Keep(header []byte) *flow.End {
	near, far := g.flows.Pipe()
	g.store.Serve([16]byte{}, nil, far, header)
	return near
}

func (*guardedRig) Bundle() *flow.Bundle { return nil }

type toReader struct {
	*flow.End
	g *guardedRig
}

func (o toReader) Write(data []byte) {
	if o.g.spoil != nil {
		o.g.spoil(data)
	}
	o.End.Write(data)
}

func newGuardedRig(disk func(*sched.Loop) depot.Disk, documents ...[]byte) *guardedRig {
	g := &guardedRig{rig: newRig(), expanders: map[*path]*depot.Expander{}}
	g.store = depot.NewStore(&g.loop, disk(&g.loop), [32]byte{})
	g.holder.Stock = depot.NewStock(depot.Config{
		Loop: &g.loop, Guard: func() (claim.Address, depot.Leg) { return claim.Address{1}, g },
		Source: depot.SourceOf(func() int { return len(documents) }, func(i int) (int, io.Reader) { return len(documents[i]), bytes.NewReader(documents[i]) }),
	})
	g.blocked = g.carry
	g.step(second)
	return g
}

func inMemory(*sched.Loop) depot.Disk { return depot.Memory{} }

// carry does the guard's work on a path, and leaves its beginning and its end to the rig.
func (g *guardedRig) carry(p *path) bool {
	if p.far == nil {
		return false
	}
	if g.expanders[p] == nil {
		g.expanders[p] = g.store.Expander(&sched.Task{Run: func() { g.carry(p) }})
	}
	p.near.Pass(p.far)
	g.fromLeg += p.far.Buffered()
	g.expanders[p].Pass(p.far, toReader{p.near, g}, make([]byte, flow.MaxRecord))
	g.fromLeg -= p.far.Buffered()
	if p.far.Closed() {
		p.far.Close()
	}
	return !p.near.Closed() && !p.far.Closed()
}

// An arrivalAt is when a reader's flow had brought so many bytes, since its answer was written.
type arrivalAt struct {
	after time.Duration
	total int
}

// fetch has a new reader get a head and a body, and returns what its flow brought.
func (g *guardedRig) fetch(t *testing.T, head int, body []byte) (seen []arrivalAt) {
	t.Helper()
	s := g.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	g.step(10)
	holder, want := g.accepted[len(g.accepted)-1], append(make([]byte, head), body...)
	end, began := s.attachments[0].channel.End, g.loop.Now()
	before := int(end.Arrived())
	end.OnArrival = func(total int) { seen = append(seen, arrivalAt{g.loop.Now() - began, total - before}) }
	holder.Expect(uint64(len(want)))
	holder.EndMessage(uint64(len(want)))
	holder.Body(uint64(head), uint64(len(body)))
	var got []byte
	for rest, buffer := want, make([]byte, 1<<18); len(got) < len(want) && g.loop.Now() < began+time.Minute; {
		n, _ := holder.Write(rest)
		rest = rest[n:]
		g.loop.Advance(g.loop.Now() + time.Millisecond)
		g.loop.Run()
		for _, p := range g.paths {
			g.carry(p)
		}
		g.loop.Run()
		n, _ = s.Read(buffer)
		got = append(got, buffer[:n]...)
	}
	if end.OnArrival = nil; !bytes.Equal(got, want) {
		t.Fatalf("%d of %d bytes have come, or others", len(got), len(want))
	}
	s.Abort()
	g.step(2)
	return seen
}

func noise(seed, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

// Each stream carries the same three answers one after another, with heads of its own.
func TestEveryByteArrivesOnceThroughABadGuardAndBreaks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range 10 {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		some := func(most int) []byte { return noise(random.IntN(1<<16), 1+random.IntN(most)) }
		bodies := [][]byte{some(4000), some(1500 << 10), some(100 << 10)}
		g, ordered := newGuardedRig(inMemory, bodies...), false
		g.spoil = func(data []byte) {
			if len(data) > 2 && random.IntN(300) == 0 {
				data[2+random.IntN(len(data)-2)] ^= 1
			}
		}
		for range 6 {
			g.accepted = nil
			stream, client, server := g.reader.Dial(claim.Link{}, Service{}, nil), side{}, side{}
			for len(g.accepted) == 0 {
				g.step(1)
			}
			for _, body := range bodies {
				server.out = append(server.out, some(3000)...)
				g.accepted[0].Body(uint64(len(server.out)), uint64(len(body)))
				server.out = append(server.out, body...)
			}
			want := server.out
			for step := 0; step < 20_000 && (client.err == nil || g.server.Len() > 0); step++ {
				client.work(stream)
				server.work(g.accepted[0])
				g.step(1)
				switch random.IntN(120) {
				case 0, 1:
					g.breakPaths()
				case 2:
					g.store.SetRoom(0)
					g.store.SetRoom(depot.DefaultRoom)
				}
			}
			ordered = ordered || g.accepted[0].visitor.ordering.upTo > 0
			if !bytes.Equal(client.in, want) || g.server.buffered != 0 || g.reader.buffered != 0 {
				t.Fatalf("seed %d: %d of %d bytes and %v; the ends keep %d and %d", seed, len(client.in), len(want), client.err, g.server.buffered, g.reader.buffered)
			}
		}
		if !ordered {
			t.Errorf("seed %d used no depot", seed)
		}
	}
}

func TestAReaderGetsInFullWhatTheGuardSpoilsEveryTime(t *testing.T) {
	body := noise(1, 200<<10)
	g := newGuardedRig(inMemory, body)
	g.spoil = func(data []byte) {
		if len(data) == depot.OnFlow(3<<10) { // only the records of pieces have that length
			data[100] ^= 1
		}
	}
	stream, client, server := g.reader.Dial(claim.Link{}, Service{}, nil), side{}, side{out: body}
	g.step(10)
	g.accepted[0].Body(0, uint64(len(body)))
	for i := 0; i < 30*second && client.err == nil; i++ {
		client.work(stream)
		server.work(g.accepted[0])
		g.step(1)
	}
	if !bytes.Equal(client.in, body) || stream.Attempts() != 1+mostMisses {
		t.Errorf("%d bytes and %v in %d attempts", len(client.in), client.err, stream.Attempts())
	}
}

// The sizes lie at random, and on both sides of those at which an answer takes the next filled size.
func TestAnAnswerTakesAsManyBytesByDepotAsInFull(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const head = 300
	random, sizes := rand.New(rand.NewPCG(1, 2)), []int{1, depot.PieceSize, depot.PieceSize + 1}
	for range 20 {
		sizes = append(sizes, 1+random.IntN(200<<10))
	}
	for _, limit := range []int{4 << 10, 16 << 10, 64 << 10, 128 << 10, 192 << 10} {
		edge := limit - head - limit/smallRecord*recordOverhead
		for size := edge - 1100; size < edge+40; size += 1 + min(40, max(size-edge+10, edge-size-10)/4) {
			sizes = append(sizes, size)
		}
	}
	without, saved := newGuardedRig(inMemory), 0
	for _, size := range sizes {
		body := noise(size, size)
		full := without.fetch(t, head, body)
		// In the other documents, only one piece is the answer's.
		first, last := slices.Clone(body), slices.Clone(body)
		first[size-1]++
		last[0]++
		for i, stocked := range [][]byte{body, first, last} {
			g := newGuardedRig(inMemory, stocked)
			seen := g.fetch(t, head, body)
			if got, want := seen[len(seen)-1].total, full[len(full)-1].total; got != want {
				t.Errorf("%d bytes take %d in case %d, and %d in full", size, got, i, want)
			}
			if i == 0 && g.fromLeg < 2000 {
				saved++
			}
		}
	}
	if saved < len(sizes)*3/4 {
		t.Errorf("only %d of %d came from the depot", saved, len(sizes))
	}
}

// cachingDisk takes 10 ms for a piece that it has not given before, as a system's does.
type cachingDisk struct {
	depot.Memory
	loop   *sched.Loop
	cached map[uint64]bool
}

func (d *cachingDisk) Read(number uint64, done func([]byte)) {
	at := d.loop.Now()
	if !d.cached[number] {
		d.cached[number], at = true, at+10*time.Millisecond
	}
	d.loop.At(&sched.Task{Run: func() { d.Memory.Read(number, done) }}, at)
}

// Two crowds read different documents, of which the depot has room for half. A third reader then asks for each.
func TestTwoHistoriesOfReadingLookTheSameToAThirdReader(t *testing.T) {
	documents := [][]byte{noise(0, 50<<10), noise(1, 150<<10), noise(2, 50<<10), noise(3, 150<<10)}
	after := func(history ...int) (seen [][]arrivalAt, kept int) {
		g := newGuardedRig(func(loop *sched.Loop) depot.Disk { return &cachingDisk{depot.Memory{}, loop, map[uint64]bool{}} }, documents...)
		g.store.SetRoom(220 << 10)
		g.step(second)
		for _, read := range history {
			g.fetch(t, 300, documents[read])
		}
		g.step(60 * second)
		for i, document := range documents {
			before := g.fromLeg
			if seen = append(seen, g.fetch(t, 300, document)); g.fromLeg-before < 2000 != (i < 2) {
				t.Errorf("after %v, document %d took %d bytes of the leg", history, i, g.fromLeg-before)
			}
		}
		return seen, g.store.Bytes()
	}
	unread, kept := after()
	for _, history := range [][]int{slices.Repeat([]int{0, 3}, 5), slices.Repeat([]int{1, 2, 2}, 5)} {
		if seen, now := after(history...); !slices.EqualFunc(seen, unread, slices.Equal) || now != kept {
			t.Errorf("after %v, bytes come at other times, or the depot has %d bytes in place of %d", history, now, kept)
		}
	}
}
