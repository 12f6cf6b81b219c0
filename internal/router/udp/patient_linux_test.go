package udp

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
)

func packet(patient bool, number uint32, size int) []byte {
	data := binary.BigEndian.AppendUint32([]byte{2}, number)
	if patient {
		data[0] = tunnel.TypePatient
	}
	return append(data, make([]byte, size-len(data))...)
}

// steered returns a socket that is not running, so that a test can read it by hand.
func steered(t *testing.T) *batched {
	socket, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	s, ok := socket.(*batched)
	if !ok || s.side == nil {
		t.Skip("this kernel cannot steer datagrams")
	}
	return s
}

func TestARunWaitsOnlyIfAllOfItMay(t *testing.T) {
	sender, s := open(t, newSocket, "127.0.0.1:0"), steered(t)
	for _, run := range []struct {
		kinds   string
		patient int
	}{{"w", 1}, {"p", 0}, {"wwwww", 5}, {"pww", 0}, {"wpw", 0}, {"wwp", 0}} {
		for _, kind := range run.kinds {
			sender.queue(s.Addr(), packet(kind == 'w', 0, tunnel.MaxDatagram))
		}
		sender.Flush()
		patient := 0
		for got := 0; got < len(run.kinds); {
			batch, some, _ := s.in.receive(&s.in.prompt)
			got, patient = got+len(batch), patient+some
		}
		if patient != run.patient {
			t.Errorf("%d of %q may wait, want %d", patient, run.kinds, run.patient)
		}
	}
}

// A tunnel takes a packet that overtakes for a loss.
func TestTwoSocketsKeepTheOrder(t *testing.T) {
	sender, receiver := open(t, newPortable, "127.0.0.1:0"), open(t, newSocket, "127.0.0.1:0")
	random, sent, got := rand.New(rand.NewPCG(1, 2)), uint32(0), uint32(0)
	for range 200 {
		share := random.Float64()
		for range 1 + random.IntN(100) {
			sender.queue(receiver.Addr(), packet(random.Float64() < share, sent, 100))
			sent++
		}
		for ; got < sent; got++ {
			if number := binary.BigEndian.Uint32(next(t, receiver.datagrams).Data[1:]); number != got {
				t.Fatalf("packet %d came in place of %d", number, got)
			}
		}
	}
}

func TestThePortIsStillTakenForOthers(t *testing.T) {
	if second, err := net.ListenPacket("udp", steered(t).Addr().String()); err == nil {
		second.Close()
		t.Error("another socket could bind the port")
	}
}

func TestNapsLastOnlyWhileTheySpareWakeUps(t *testing.T) {
	const nap = tunnel.Patience
	var n napper
	now := time.Hour
	for i, step := range []struct {
		after         time.Duration
		patient       int
		rang, napping bool
	}{
		{0, 1, false, false},
		{2 * nap, 1, false, false}, // heartbeats
		{nap / 4, 1, false, true},
		{nap, 4, true, true},
		{nap / 2, 2, false, true}, // read along with a prompt one
		{nap / 2, 0, true, true},
		{nap, 0, true, false},
		{nap, 1, false, false},
		{nap / 4, 1, false, true},
		{nap, floodRun, true, false},
	} {
		now += step.after
		if n.note(now, step.patient, step.rang); n.napping != step.napping {
			t.Fatalf("step %d: napping is %v", i, n.napping)
		}
	}
}
