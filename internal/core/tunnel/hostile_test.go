package tunnel

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
	"lanternwick.org/wick/internal/harness/long"
)

// forge sends any plaintext under r's keys, as a broken or hostile friend could.
func (r *router) forge(plain []byte) {
	if p := r.byID[0]; p.current != nil && len(plain) > 0 && len(plain) <= MaxDatagram-headerSize-tagSize {
		p.finishPacket(r.now(), append(r.Buffer()[:headerSize], plain...), flags(plain[0]), sentPacket{})
	}
}

// ignoring takes whatever is delivered.
type ignoring struct{ *router }

func (ignoring) Deliver(time.Duration, PeerID, []byte) {}

func FuzzFriendsPackets(f *testing.F) {
	acked := (&ack{largest: 14, count: 3, runs: [maxAckRuns]uint16{2, 1, 9}}).append([]byte{byte(flagAck | flagPing)})
	f.Add(acked, []byte{byte(flagData), 0, 0, 0, 1, 'x'})
	f.Add([]byte{byte(flagData | flagPart), 0, 0, 0, 0, 1, 245, 1, 'x'}, []byte{byte(flagData), 0, 0, 0, 0, 'x'})
	f.Add([]byte{byte(flagDeaf | flagHolding)}, []byte{byte(flagData), 255, 255, 255, 255, 'x'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n, a, b := connect(t, 1, homeLine, 10)
		a.handler, b.handler = ignoring{a}, ignoring{b}
		a.send(20000)
		for _, plain := range [][]byte{first, second, first} {
			b.forge(plain)
			n.run(20 * ms)
		}
		n.run(time.Second)
		if p := a.byID[0]; p.inFlight < 0 || p.incoming.len() > sequenceWindow || !(p.congestion.Rate() >= rate.Least) || p.path.datagram > MaxDatagram {
			t.Errorf("%+v", a.info())
		}
	})
}

func FuzzFriendsHellos(f *testing.F) {
	for kind := range byte(5) {
		f.Add(kind, uint64(0), make([]byte, knockSize), true)
		for count := range byte(maxParts + 1) {
			f.Add(kind, uint64(0), append([]byte{attemptSize + 1: count}, bytes.Repeat([]byte{9}, noiseMessageSize)...), kind&1 != 0)
		}
	}
	f.Fuzz(func(t *testing.T, kind byte, answers uint64, body []byte, swap bool) {
		n, a, b := connect(t, 1, homeLine, 10)
		if swap {
			a, b = b, a
		}
		n.run(2 * time.Second)
		b.byID[0].sendHello(b.now(), Way{Address: a.address}, helloKind(kind), answers, body[:min(len(body), 1000)])
		exchange(n, a, b)
		if a.friends[0].downs != 0 {
			t.Error("disturbed")
		}
	})
}

func FuzzStrangersDatagrams(f *testing.F) {
	for _, size := range []int{0, 1, packetOverhead, helloOverhead, maxHelloSize + 1, MaxDatagram + 1} {
		f.Add(bytes.Repeat([]byte{typeHello}, size))
		f.Add(bytes.Repeat([]byte{typePacket}, size))
	}
	_, a, _ := connect(f, 1, homeLine, 10)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		dropped, sent := a.Stats().Dropped, a.line.packets
		a.Receive(a.now(), netip.MustParseAddrPort("203.0.113.1:1"), bytes.Clone(datagram))
		if a.Stats().Dropped != dropped+1 || a.line.packets != sent {
			t.Error("not silently dropped")
		}
	})
}

// Each byte says how far a packet's number is from the last; the model is a map.
func FuzzArrivalsAgainstModel(f *testing.F) {
	f.Add([]byte{1, 1, 3, 255, 1, 0, 100, 1, 200})
	f.Add(bytes.Repeat([]byte{127, 127, 1, 2, 250}, 40))
	f.Add(bytes.Repeat([]byte{2}, 200))
	f.Fuzz(func(t *testing.T, steps []byte) {
		var a arrivals
		seen, number := map[uint64]bool{}, int64(0)
		for _, step := range steps {
			number = max(number+int64(int8(step))*int64(1+step%3*8), 0)
			n := uint64(number)
			if want := !seen[n] && n+replayWindow >= a.next; a.isNew(n) != want {
				t.Fatalf("isNew(%d) is not %v", n, want)
			} else if !want {
				continue
			}
			seen[n] = true
			a.add(0, n, flagData, false)
			var sent, got ack
			a.describe(0, 0, &sent)
			if rest, ok := got.parse(sent.append(nil)); !ok || len(rest) != 0 {
				t.Fatalf("cannot parse %+v", sent)
			}
			n = uint64(got.largest)
			for i, run := range got.runs[:got.count] {
				for range run {
					if seen[n] != (i%2 == 0) {
						t.Fatalf("%+v is wrong about %d", got, n)
					}
					n--
				}
			}
		}
	})
}

func TestFriendCannotPinMuchMemory(t *testing.T) {
	n := newNetwork(t, 1)
	fast := line{mbit: 1e6}
	hub := n.addRouter(fast, 10)
	for id := range PeerID(4) {
		r := n.addRouter(fast, 10)
		r.dial(0, hub)
		hub.await(id, r)
	}
	n.run(time.Second)
	for _, hostile := range n.routers[2:] {
		for sequence := range uint32(sequenceWindow + 100) {
			hostile.forge(append(binary.BigEndian.AppendUint32([]byte{byte(flagData)}, sequence+1), 0))
		}
		n.run(10 * ms)
	}
	if hub.held > heldInAll+heldPerPeer {
		t.Errorf("holds %d payloads", hub.held)
	}
	honest := n.routers[1]
	honest.line.loss = 0.05
	n.transfer(honest, hub, 1<<20, 3*time.Second)
	for id := range PeerID(4) {
		hub.RemovePeer(hub.now(), id)
	}
	if hub.held != 0 {
		t.Errorf("still holds %d payloads", hub.held)
	}
}

// A friend that asks for acknowledgements and never gives any must not make us remember them all.
func TestFriendCannotGrowOurPacketLog(t *testing.T) {
	long.Test(t)
	n, a, b := connect(t, 1, line{mbit: 1e6}, 10)
	a.line.cut = true
	a.send(1000)
	for range 200_000 {
		b.byID[0].lastHeard = b.now()
		b.forge([]byte{byte(flagPing)})
		n.run(100 * time.Microsecond)
	}
	if size := a.byID[0].sent.len(); size > maxLogged {
		t.Errorf("remembers %d packets", size)
	}
	if a.friends[0].up {
		t.Error("still up, although nothing is acknowledged")
	}
}

func TestFriendsHandshakeFloodIsRationed(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := twoRouters(t, seed)
		a.await(0, b)
		sessions := map[*session]bool{}
		for range 100 {
			b.restart()
			b.dial(0, a)
			n.run(20 * ms)
			sessions[a.byID[0].offerToOther] = true
		}
		if len(sessions) > 3*exchangesPerSecond+1 || len(a.byID[0].acquaintances) > maxAcquaintances {
			t.Errorf("%d key exchanges in 2 s", len(sessions))
		}
		n.expect("up", 2*time.Second, bothUp(a, b))
	})
}

// The sample is what one router received from its friend:
// a handshake, pings and one payload. Our own random draws must stay the same
// for it to fit, so it is regenerated only when Version changes.
func TestStoredSample(t *testing.T) {
	path := fmt.Sprintf("testdata/version%d.txt", Version)
	n := newNetwork(t, 1)
	a, b := n.addRouter(homeLine, 10), n.addRouter(homeLine, 10)
	a.config.Key, b.config.Key = NewPrivateKey([32]byte{1: 1}), NewPrivateKey([32]byte{1: 2})
	a.restart()
	b.restart()
	a.dial(0, b)
	b.await(0, a)
	if os.Getenv("WICK_WRITE_SAMPLES") != "" {
		var text strings.Builder
		n.tap = func(d datagram) {
			if d.to == b.address {
				text.WriteString(n.now.String() + " " + hex.EncodeToString(d.data) + "\n")
			}
		}
		n.transfer(a, b, 100, time.Second)
		if err := os.WriteFile(path, []byte(text.String()), 0o600); err != nil {
			t.Fatal(err)
		}
		return
	}
	a.dead = true
	n.replay(path, a.address, b)
	if f := b.friends[0]; f.received != 100 || b.Stats().Dropped != 0 || b.info().PeerUplinkKbit != 10000 {
		t.Errorf("received %d bytes, dropped %d datagrams", f.received, b.Stats().Dropped)
	}
}

// The samples are what routers of earlier releases sent to their friends.
func TestAFriendOnAnOlderVersionIsRecognised(t *testing.T) {
	for version := 1; version < Version; version++ {
		n := newNetwork(t, 1)
		b := n.addRouter(homeLine, 10)
		b.config.Key = NewPrivateKey([32]byte{1: 2})
		b.restart()
		b.SetPeer(b.now(), 0, NewPrivateKey([32]byte{1: 1}).Public(), nil)
		n.replay(fmt.Sprintf("testdata/version%d.txt", version), netip.MustParseAddrPort("192.0.2.9:7000"), b)
		if info := b.info(); info.Up || info.Problem != OtherVersion || info.PeerVersion != version {
			t.Errorf("version %d: %+v", version, info)
		}
	}
}

func (n *network) replay(path string, from netip.AddrPort, to *router) {
	text, err := os.ReadFile(path)
	n.check(err)
	for row := range strings.Lines(string(text)) {
		at, data, _ := strings.Cut(strings.TrimSpace(row), " ")
		n.inject(datagram{at: must(time.ParseDuration(at)) + homeLine.delay, from: from, to: to.address, data: must(hex.DecodeString(data))})
	}
	n.run(500 * ms)
}
