package observe_test

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"flag"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/observe"
)

const (
	ms         = time.Millisecond
	samplePath = "testdata/version-2.obs"
)

var (
	update = flag.Bool("update", false, "write the stored sample")

	network           = claim.NetworkNamed("")
	herald            = route.Name{Address: claim.Address{1}}
	followed, ignored = recordOf(2), recordOf(3)
	block             = followed.Claim.Address(network)
)

func recordOf(seed byte) *claim.Record {
	key := claim.ServingKey{seed}
	c := claim.BlockKey{seed}.Sign(network, 1, key)
	return &claim.Record{Claim: c, Beacon: key.Announce(&c, nil, claim.Salt{}, []claim.Address{herald.Address}, "")}
}

func news(list ...directory.Message) []byte {
	var batch []byte
	for _, m := range list {
		batch = m.Append(batch)
	}
	return node.AppendDirectory(nil, batch)
}

// sender is a node that sends one prepared payload.
type sender struct{ next []byte }

func (s *sender) Fill(_ time.Duration, _ tunnel.PeerID, buf []byte) int { return copy(buf, s.next) }
func (*sender) Deliver(time.Duration, tunnel.PeerID, []byte)            {}
func (*sender) Up(time.Duration, tunnel.PeerID, bool)                   {}
func (*sender) Down(time.Duration, tunnel.PeerID)                       {}

func frames(list ...flow.Frame) (payload []byte) {
	for _, f := range list {
		payload = f.Append(payload)
	}
	return payload
}

func routing(list ...route.Message) []byte {
	var encoder route.Encoder
	var batch []byte
	for _, m := range list {
		batch = encoder.Append(batch, &m)
	}
	return node.AppendRouting(nil, batch)
}

// record plays a friend that announces a route and records, opens a leg and answers a branch of it.
func record(t testing.TB) []byte {
	var out bytes.Buffer
	recorder := observe.New(observe.Config{
		Router: 5, Friends: []int{7}, Offset: -10 * ms, Out: &out, Follow: func(a claim.Address) bool { return a == block },
	})
	var config node.Config
	recorder.Attach(&config)
	us := new(sender)
	tap := config.Intercept(us)
	send := func(now time.Duration, list ...flow.Frame) {
		us.next = frames(list...)
		tap.Fill(now, 0, make([]byte, tunnel.MaxDatagram))
	}
	data := func(label flow.Label, n int) flow.Frame {
		return flow.Frame{Kind: flow.KindData, Label: label, Data: make([]byte, n)}
	}

	tap.Up(10*ms, 0, true)
	tap.Deliver(20*ms, 0, routing(route.Message{ID: 1, Named: true, Name: herald, Routed: true, Metric: 9}))
	tap.Deliver(25*ms, 0, news(
		directory.Message{Kind: directory.KindNews, Name: directory.NameOf(network, followed)},
		directory.Message{Kind: directory.KindPush, Record: ignored},
		directory.Message{Kind: directory.KindAnswer, Record: followed, Stored: true},
	))
	tap.Deliver(30*ms, 0, routing(route.Message{ID: 2}, route.Message{ID: 1, Routed: true, Metric: 70}))
	tap.Deliver(40*ms, 0, frames(
		flow.Frame{Kind: flow.KindOpen, Address: herald.Address}, data(0, 100),
	))
	send(45*ms, data(1, 30))
	if err := recorder.Flush(); err != nil {
		t.Fatal(err)
	}
	tap.Deliver(60*ms, 0, frames(data(0, 500)))
	config.Hiding.Learn(60*ms, door.Fact{Kind: door.Heralded, Label: 1, Herald: herald.Address, Block: block})
	config.Hiding.Learn(70*ms, door.Fact{Kind: door.OwnVisit, Block: block})
	send(70*ms, flow.Frame{Kind: flow.KindBranch, Parent: 1}, data(0, 10))
	tap.Deliver(90*ms, 0, frames(data(1, 1000), flow.Frame{Kind: flow.KindClose, Label: 1}))
	tap.Down(100*ms, 0)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

var edition = func() observe.Edition {
	ofClaim, ofBeacon := followed.Claim.Hash(), followed.Beacon.Hash()
	return observe.Edition{
		Version: 1, ClaimHash: ^binary.BigEndian.Uint64(ofClaim[:]), Sequence: followed.Beacon.Sequence(), BeaconHash: ^binary.BigEndian.Uint32(ofBeacon[:]),
	}
}()

var recorded = &observe.Log{
	Version: 2, Router: 5, Until: 90 * ms,
	Names: []observe.Name{
		{Address: herald.Address, Door: true}, {Address: block, Edition: edition},
		{Address: block, Edition: edition, Heralds: []claim.Address{herald.Address}, Open: leg.OpenName(&followed.Claim)},
	},
	Tunnels: []observe.Tunnel{{Friend: 7, Up: true, Fresh: true}, {At: 90 * ms, Friend: 7}},
	Updates: []observe.Update{
		{At: 10 * ms, Friend: 7, Metric: 9, Form: observe.Named | observe.Routed, Size: 33},
		{At: 15 * ms, Friend: 7, Name: 1, Form: observe.Named, Size: 93},
		{At: 15 * ms, Friend: 7, Name: 2, Form: observe.Named | observe.HasRecord | observe.Saved | observe.Answer, Size: 334, Place: 2},
		{At: 20 * ms, Friend: 7, Metric: 70, Form: observe.Routed, Size: 4, Place: 1},
	},
	Flows: []observe.Flow{
		{Parent: observe.NoParent, Friend: 7, Inbound: true, Address: herald.Address, Start: 30 * ms, Reply: 5 * ms, Turn: 15 * ms, Lasted: 60 * ms, Onward: 600, Back: 30},
		{ID: 1, Friend: 7, Address: herald.Address, Start: 60 * ms, Reply: 20 * ms, Lasted: 20 * ms, Onward: 10, Back: 1000},
	},
	Duties: []observe.Duty{{At: 50 * ms, Kind: door.Heralded, Herald: herald.Address, Block: block}, {At: 60 * ms, Kind: door.OwnVisit, Flow: 1, Block: block}},
}

func TestLogHoldsWhatWasSeen(t *testing.T) {
	if *update {
		if err := os.WriteFile(samplePath, record(t), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{"new": record(t), "stored": stored} {
		if log, err := observe.Read(bytes.NewReader(data)); err != nil || !reflect.DeepEqual(log, recorded) {
			t.Errorf("the %s log reads as %+v, %v", name, log, err)
		}
	}
}

func TestLogOfVersion1Opens(t *testing.T) {
	stored, err := os.ReadFile("testdata/version-1.obs")
	if err != nil {
		t.Fatal(err)
	}
	log, err := observe.Read(bytes.NewReader(stored))
	if err != nil || log.Version != 1 || len(log.Names) != 2 || len(log.Updates) != 3 || len(log.Duties) != 1 || !reflect.DeepEqual(log.Flows, recorded.Flows) {
		t.Errorf("%+v, %v", log, err)
	}
}

func TestKilledObserverKeepsWhatItFlushed(t *testing.T) {
	data := record(t)
	log, err := observe.Read(bytes.NewReader(data[:len(data)-5]))
	if err != nil || len(log.Updates) != 4 || len(log.Flows) != 1 {
		t.Errorf("%+v, %v", log, err)
	}
}

func TestBadLogsAreRefused(t *testing.T) {
	for want, log := range map[string]observe.Log{
		"format 3": {Version: 3},
		"missing":  {Version: 1, Updates: []observe.Update{{Name: 3}}},
	} {
		var data bytes.Buffer
		if err := gob.NewEncoder(&data).Encode(log); err != nil {
			t.Fatal(err)
		}
		if _, err := observe.Read(&data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
}

func TestLoadCountsFromTimeZero(t *testing.T) {
	dir := t.TempDir()
	for _, data := range [][]byte{record(t), nil} {
		file, err := observe.CreateLog(dir, 5)
		if err == nil {
			_, err = file.Write(data)
			file.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := (observe.Manifest{Addresses: []claim.Address{block}, Zero: 30 * ms}).Write(dir); err != nil {
		t.Fatal(err)
	}
	manifest, logs, err := observe.Load(dir, dir)
	if err != nil || len(logs) != 1 || manifest.Addresses[0] != block || logs[0].Flows[0].Start != 0 {
		t.Errorf("%v, %+v, %v", manifest, logs, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(record(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		log, err := observe.Read(bytes.NewReader(data))
		for i := 0; err == nil && i < len(log.Flows); i++ {
			if flow := log.Flows[i]; int(flow.ID) != i || int(flow.Parent) >= i {
				t.Errorf("flow %d is %+v", i, flow)
			}
		}
	})
}
