package hide

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// alone returns a router without friends, whose door the tests call at directly.
func alone(state []byte) (*Hider, error) {
	loop, source := &sched.Loop{}, rand.NewChaCha8([32]byte{})
	table := route.New(route.Config{Rand: source})
	return New(Config{
		Loop: loop, Source: source, Table: table, State: state, Save: func([]byte) {}, Changed: func() {},
		Flows: flow.New(flow.Config{Loop: loop, Routes: table}),
	})
}

func (h *Hider) pass(d time.Duration) {
	end := h.now() + d
	for h.Loop.Deadline() <= end {
		h.Loop.Advance(h.Loop.Deadline())
		h.Loop.Run()
	}
	h.Loop.Advance(end)
}

// call opens a leg to h's door, and sends the records.
func (h *Hider) call(t *testing.T, hello legHello, records ...[]byte) *channel.Channel {
	t.Helper()
	c, err := channel.Dial(h.openDoor(h.door.address, flow.Options{}), h.Source, &h.door.origin.Claim, tagLeg, fixed.Append(nil, &hello))
	h.pass(time.Second)
	if _, ok := c.Next(); err != nil || !ok {
		t.Fatal("the door does not answer", err)
	}
	for _, record := range records {
		c.Send(slices.Clone(record[:min(len(record), channel.MaxPayload)]))
	}
	h.pass(time.Second)
	return c
}

var (
	serving = claim.ServingKey{1}
	current = claim.BlockKey{2}.Sign(claim.Network{}, 1, serving)
	address = current.Address(claim.Network{})
)

// put returns an order to herald the block, after change has spoiled it or not.
func put(h *Hider, change func(*handOver)) []byte {
	beacon := serving.Beacon(&current, 1, [claim.SaltSize]byte{}, claim.Plan{})
	origin := serving.Origin(&current, &beacon)
	o := handOver{Claim: current, Beacon: beacon, Metric: uint16(origin.Metric), Token: origin.Token, Proof: serving.Appoint(h.door.address, &beacon)}
	change(&o)
	sealed, _ := channel.Seal(h.Source, &h.door.origin.Claim, tagHandOver, fixed.Append(nil, &o))
	return fixed.Append(nil, &order{Op: opPut, Tether: id{1}, Herald: h.door.address, Sealed: sealedHandOver(sealed)})
}

func TestAHeraldWantsProofOfTheServingKey(t *testing.T) {
	var h *Hider
	for name, change := range map[string]func(*handOver){
		"":                     func(*handOver) {},
		"a stranger's proof":   func(o *handOver) { o.Proof = claim.ServingKey{9}.Appoint(h.door.address, &o.Beacon) },
		"another door's proof": func(o *handOver) { o.Proof = serving.Appoint(claim.Address{}, &o.Beacon) },
		"a wrong token":        func(o *handOver) { o.Token[0]++ },
		"a forged claim":       func(o *handOver) { o.Claim[40]++ },
	} {
		h, _ = alone(nil)
		h.call(t, legHello{}, put(h, change))
		if heralds := h.herald.choose(address, nil, 0) != nil; heralds != (name == "") || h.Table.Originating(address) != heralds {
			t.Errorf("with %q, heralding is %v", name, heralds)
		}
	}
}

func TestAReplayedHelloDoesNotTakeALegOver(t *testing.T) {
	h, _ := alone(nil)
	first := legHello{Run: [8]byte{1}, Count: 1}
	h.call(t, first, put(h, func(*handOver) {}))
	second := legHello{Run: [8]byte{2}, Count: 1}
	live := h.call(t, second, fixed.Append(nil, &order{}))
	for _, replay := range []legHello{first, second} {
		c := h.call(t, replay)
		if h.pass(greetingWait); live.End.Closed() || !c.End.Closed() {
			t.Errorf("a replay of %v was used", replay.Run)
		}
	}
	if second.Count++; h.call(t, second).End.Closed() || !live.End.Closed() {
		t.Error("a newer hello is not used at once")
	}
}

func TestAHeraldAdvertisesForDaysAfterItsOwnerLeaves(t *testing.T) {
	h, _ := alone(nil)
	c := h.call(t, legHello{}, put(h, func(*handOver) {}))
	h.pass(10 * 24 * time.Hour)
	c.End.Close()
	if h.pass(minDutyMemory - time.Hour); !h.Table.Originating(address) {
		t.Error("the herald stopped early")
	}
	if h.pass(maxDutyMemory); h.Table.Originating(address) || h.Stats() != (Stats{}) {
		t.Error("the herald never stops", h.Stats())
	}
}

func TestMintedDoorsAreThinned(t *testing.T) {
	var doors []route.Door
	for i := range 1030 {
		doors = append(doors, route.Door{Distance: min(i/3, 10)})
	}
	if kept := thin(doors, 2*fifthLargestGroup(doors)+2); len(kept) != 30+8 {
		t.Error(len(kept))
	}
}

func TestStoredStateOpens(t *testing.T) {
	stored, err := os.ReadFile("testdata/state-1")
	if err != nil {
		t.Fatal(err)
	}
	h, err := alone(stored)
	if err != nil || !slices.Equal(h.Guards(), []claim.Address{{7}, {8}}) || h.herald.duties[address].claim != current.Hash() || !bytes.Equal(h.encodeState(), stored) {
		t.Fatal("the state is not what was stored", err)
	}
	for i := range stored {
		damaged := slices.Clone(stored)
		damaged[i]++
		_, changed := alone(damaged)
		_, cut := alone(stored[:max(i, 1)])
		if changed == nil || !errors.Is(cut, ErrDamagedState) {
			t.Errorf("damage at byte %d gives %v and %v", i, changed, cut)
		}
	}
}

func FuzzState(f *testing.F) {
	stored, _ := os.ReadFile("testdata/state-1")
	f.Add(stored[:len(stored)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if h, err := alone(fixed.Append(slices.Clone(body), crc32.ChecksumIEEE(body))); err == nil {
			if _, err := alone(h.encodeState()); err != nil {
				t.Error(err)
			}
		}
	})
}

// Anyone can be a guest, so its orders are hostile input.
func FuzzOrders(f *testing.F) {
	h, _ := alone(nil)
	f.Add(put(h, func(*handOver) {}), fixed.Append(nil, &order{Op: opMark}), fixed.Append(nil, &order{Op: opSweep}))
	f.Add(fixed.Append(nil, &order{Op: opPut}), fixed.Append(nil, &order{Op: opDrop}), []byte{})
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		h, _ := alone(nil)
		h.call(t, legHello{}, first, second, third).End.Close()
		h.pass(maxGuestMemory + time.Hour)
		if stats := h.Stats(); stats.Guests+stats.Guarded+h.door.tethers != 0 {
			t.Errorf("%+v is left over", stats)
		}
	})
}

// Anyone can be a door, so its answers are hostile input.
func FuzzAnswers(f *testing.F) {
	f.Add(fixed.Append(nil, &legAnswer{RadiusMs: 1<<16 - 1}), fixed.Append(nil, &legAnswer{Spoiled: true}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		h, _ := alone(nil)
		near, far := h.Flows.Pipe()
		ours, _ := channel.Dial(near, h.Source, &current, tagLeg, nil)
		key, _ := channel.NewKey(&current, serving)
		hello, _ := far.ReadRecord()
		door, _, _ := channel.Answer(far, h.Source, key, hello)
		l := h.newLine(address, true)
		l.leg = &leg{channel: ours}
		near.Watch(&l.task)
		for _, record := range [][]byte{first, second} {
			door.Send(slices.Clone(record[:min(len(record), channel.MaxPayload)]))
			h.pass(time.Second)
			if l.lag < 0 || l.lag > maxRadius+h.owner.secretWait {
				t.Errorf("the door makes us wait %v", l.lag)
			}
		}
	})
}

func TestDetoursGoEvenlyByAllDoors(t *testing.T) {
	random, doors := rand.New(rand.NewPCG(1, 1)), make([]route.Door, 8)
	for i := range doors {
		doors[i].Address = DoorAddress(claim.Network{}, [32]byte{byte(i)})
	}
	picked := map[claim.Address]int{}
	for range 1000 * len(doors) {
		picked[slices.MinFunc(doors, byLot(random.Uint64())).Address]++
	}
	for i, d := range doors {
		if n := picked[d.Address]; n < 850 || n > 1150 {
			t.Errorf("door %d is picked %d times, not about 1000", i, n)
		}
	}
}

func TestOnlyAFloodOfRecordsCountsAsOne(t *testing.T) {
	h, _ := alone(nil)
	var verified uint64
	take := func(perSecond uint64) bool {
		for range 30 {
			verified += perSecond
			h.survey.turmoil.note(h.now(), route.Stats{Verified: verified})
			h.pass(time.Second)
		}
		return h.inTurmoil()
	}
	if calm, flood, after := take(30), take(500), take(30); calm || !flood || after {
		t.Error(calm, flood, after)
	}
}
