package observe_test

import (
	"bytes"
	"encoding/gob"
	"flag"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/hide"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/observe"
)

const (
	ms         = time.Millisecond
	samplePath = "testdata/version-1.obs"
)

var (
	update = flag.Bool("update", false, "write the stored sample")

	door     = route.Name{Address: claim.Address{1}, Door: true}
	followed = route.Name{Address: claim.Address{2}}
	ignored  = route.Name{Address: claim.Address{3}}
)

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

// record plays a friend that announces routes, opens a leg and answers a branch of it.
func record(t testing.TB) []byte {
	var out bytes.Buffer
	recorder := observe.New(observe.Config{
		Router: 5, Friends: []int{7}, Offset: -10 * ms, Out: &out, Follow: func(a claim.Address) bool { return a == followed.Address },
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
	tap.Deliver(20*ms, 0, routing(
		route.Message{ID: 1, Named: true, Name: door, Routed: true, Metric: 9},
		route.Message{ID: 2, Named: true, Name: ignored, Routed: true, Metric: 50},
		route.Message{ID: 3, Named: true, Name: followed, Saved: true},
	))
	tap.Deliver(30*ms, 0, routing(route.Message{ID: 2}, route.Message{ID: 3, Routed: true, Metric: 70}))
	tap.Deliver(40*ms, 0, frames(
		flow.Frame{Kind: flow.KindOpen, Address: door.Address}, data(0, 100), flow.Frame{Kind: flow.KindOpen, Label: 2, Address: ignored.Address},
	))
	send(45*ms, data(1, 30))
	if err := recorder.Flush(); err != nil {
		t.Fatal(err)
	}
	tap.Deliver(60*ms, 0, frames(data(0, 500)))
	config.Hiding.Duty(60*ms, hide.Duty{Label: 1, Herald: door.Address, Block: followed.Address})
	send(70*ms, flow.Frame{Kind: flow.KindBranch, Parent: 1}, data(0, 10))
	tap.Deliver(90*ms, 0, frames(data(1, 1000), flow.Frame{Kind: flow.KindClose, Label: 1}))
	tap.Down(100*ms, 0)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

var recorded = &observe.Log{
	Version: 1, Router: 5, Until: 90 * ms, Names: []route.Name{door, followed},
	Tunnels: []observe.Tunnel{{Friend: 7, Up: true, Fresh: true}, {At: 90 * ms, Friend: 7}},
	Updates: []observe.Update{
		{At: 10 * ms, Friend: 7, Metric: 9, Form: observe.Named | observe.Routed, Size: 31},
		{At: 10 * ms, Friend: 7, Name: 1, Form: observe.Named | observe.Saved, Size: 29, Place: 2},
		{At: 20 * ms, Friend: 7, Name: 1, Metric: 70, Form: observe.Routed, Size: 4, Place: 1},
	},
	Flows: []observe.Flow{
		{Parent: observe.NoParent, Friend: 7, Inbound: true, Address: door.Address, Start: 30 * ms, Reply: 5 * ms, Turn: 15 * ms, Lasted: 60 * ms, Onward: 600, Back: 30},
		{ID: 1, Friend: 7, Address: door.Address, Start: 60 * ms, Reply: 20 * ms, Lasted: 20 * ms, Onward: 10, Back: 1000},
	},
	Duties: []observe.Duty{{At: 50 * ms, Herald: door.Address, Block: followed.Address}},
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

func TestKilledObserverKeepsWhatItFlushed(t *testing.T) {
	data := record(t)
	log, err := observe.Read(bytes.NewReader(data[:len(data)-5]))
	if err != nil || len(log.Updates) != 3 || len(log.Flows) != 1 {
		t.Errorf("%+v, %v", log, err)
	}
}

func TestBadLogsAreRefused(t *testing.T) {
	for want, log := range map[string]observe.Log{
		"format 2": {Version: 2},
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
	if err := (observe.Manifest{Addresses: []claim.Address{followed.Address}, Zero: 30 * ms}).Write(dir); err != nil {
		t.Fatal(err)
	}
	manifest, logs, err := observe.Load(dir, dir)
	if err != nil || len(logs) != 1 || manifest.Addresses[0] != followed.Address || logs[0].Flows[0].Start != 0 {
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
