package route

import (
	"bytes"
	"encoding/hex"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func sampleMessages() []Message {
	named := byName(advertisement(7000, signedOrigin(1, 300), 9))
	door, _ := claim.NewDoor(claim.Network{}, [32]byte{1})
	return []Message{
		advertisement(5, door, 0),
		named,
		{ID: 7001, Ask: true, AskRound: 3},
		{ID: 7002, Routed: true, Metric: 300, Answer: true, AnswerRound: 15},
		{ID: 7, Answer: true, AnswerRound: 1},
		{ID: 8},
		{Kind: Pull, ID: MaxID - 1},
		{Kind: Sync, Number: 2},
		{Kind: Synced, Number: math.MaxUint32},
		{Kind: Listed, Number: 1},
	}
}

func TestTheStoredSampleStillDecodes(t *testing.T) {
	text, err := os.ReadFile("testdata/batch-v6.hex")
	if err != nil {
		t.Fatal(err)
	}
	batch, err := hex.DecodeString(strings.Join(strings.Fields(string(text)), ""))
	if err != nil {
		t.Fatal(err)
	}
	if got := decode(t, batch); !reflect.DeepEqual(got, sampleMessages()) {
		t.Errorf("decoded %+v", got)
	}
	if got := encode(sampleMessages()...); !bytes.Equal(got, batch) {
		t.Errorf("encoded %x", got)
	}
}

func TestSizes(t *testing.T) {
	longest := advertisement(MaxID-1, fakeDoor(1), 0)
	longest.Ask, longest.Record.Beacon[claim.BeaconSize-1] = true, 1
	if got := len(encode(longest)); got != MaxMessageSize {
		t.Errorf("the longest record has %d bytes, not %d", got, MaxMessageSize)
	}
	if longest = byName(longest); len(encode(longest)) != longest.sizeAtMost() {
		t.Errorf("the longest name has %d bytes, not %d", len(encode(longest)), longest.sizeAtMost())
	}
	if got := len(encode(Message{ID: 9, Ask: true}, Message{ID: 60, Routed: true, Answer: true})); got != 3+5 {
		t.Errorf("a retraction and an answer have %d bytes", got)
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	bad := [][]byte{
		{formControl}, {byte(firstUnknown)<<2 | formControl, 1}, {0, 1} /* ID -1 */, encode(Message{ID: MaxID}),
		encode(Message{Routed: true, Metric: claim.MaxMetric + 1}), append([]byte{0}, bytes.Repeat([]byte{0xff}, 11)...),
	}
	for _, m := range sampleMessages() {
		whole := encode(m)
		for size := 1; size < len(whole); size++ {
			bad = append(bad, whole[:size])
		}
	}
	for _, batch := range bad {
		if d := (Decoder{Rest: batch}); d.Next(new(Message)) == nil {
			t.Errorf("%x is accepted", batch)
		}
	}
}

func TestMessagesOfLaterVersionsAreSkipped(t *testing.T) {
	m, liar := withLiar(t, 1, fakeVerifier{})
	batch := append([]byte{byte(firstUnknown)<<2 | formControl, 2, 0xff, 0xff}, encode(advertisement(1, fakeDoor(1), 0))...)
	if table := m.routers[0].table; table.Receive(m.now, liar.peer.friend, batch) != nil || table.Stats().Doors != 1 {
		t.Errorf("%+v", table.Stats())
	}
}

func FuzzDecoder(f *testing.F) {
	for _, m := range sampleMessages() {
		f.Add(encode(m))
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		for d := (Decoder{Rest: batch}); len(d.Rest) > 0; {
			var m Message
			if d.Next(&m) != nil {
				return
			}
			if m.Kind >= firstUnknown {
				continue
			}
			if again := decode(t, encode(m)); len(again) != 1 || !reflect.DeepEqual(again[0], m) {
				t.Fatalf("%+v comes back as %+v", m, again)
			}
		}
	})
}

// FuzzReceive has a friend send anything, in batches parted by 0xee.
func FuzzReceive(f *testing.F) {
	name := byName(advertisement(2, fakeDoor(2), 0))
	f.Add(encode(sampleMessages()...))
	f.Add(bytes.Join([][]byte{
		encode(advertisement(1, fakeDoor(1), 0), name, advertisement(3, fakeDoor(1), 1)),
		encode(Message{ID: 1, Ask: true}, advertisement(2, fakeDoor(2), 0), Message{Kind: Sync}),
		encode(Message{ID: 3}, Message{Kind: Pull, ID: 1}, advertisement(1, fakeOrigin(3, 1, 2, 0), 0)),
	}, []byte{0xee}))
	f.Fuzz(func(t *testing.T, input []byte) { endure(t, bytes.Split(input, []byte{0xee})) })
}
