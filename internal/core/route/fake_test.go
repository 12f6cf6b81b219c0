package route

import (
	"encoding/binary"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// A signed origin takes half a millisecond to make, so tests with many doors
// use unsigned ones whose tokens still form a hash chain. Tests of forgery use
// signedOrigin and the real Verifier.

const (
	fakeHeight  = 3
	forgeryMark = 0xff // in a fake claim's last byte
)

type fakeVerifier struct{}

func (fakeVerifier) Signed(_ claim.Network, r *claim.Record) bool {
	return r.Claim[claim.ClaimSize-1] != forgeryMark
}

func (fakeVerifier) Proves(b *claim.Beacon, token claim.Token, metric int) bool {
	return metric >= fakeHeight && b.Advance(claim.Token{}, fakeHeight, metric) == token
}

// fakeOrigin makes a record of a door. Rivals differ in nothing but their hashes.
func fakeOrigin(door int, version uint64, sequence uint32, rival byte) claim.Origin {
	const kindDoor = 2
	o := claim.Origin{Claim: claim.Claim{kindDoor}, Metric: fakeHeight}
	binary.BigEndian.PutUint64(o.Claim[1:], uint64(door))
	binary.BigEndian.PutUint64(o.Claim[33:], version)
	o.Claim[41] = rival / 2
	binary.BigEndian.PutUint32(o.Beacon[:], sequence)
	binary.BigEndian.PutUint64(o.Beacon[4:], uint64(door)<<32|version<<24|uint64(sequence)<<8)
	o.Beacon[claim.BeaconSize-1] = rival
	return o
}

func fakeDoor(door int) claim.Origin { return fakeOrigin(door, 1, 1, 0) }

func signedOrigin(door byte, sequence uint32) claim.Origin {
	o, serving := claim.NewDoor(claim.Network{}, [32]byte{door})
	return serving.Originate(&o.Claim, sequence)
}

func recordOf(o claim.Origin) *claim.Record  { return &claim.Record{Claim: o.Claim, Beacon: o.Beacon} }
func addressOf(o claim.Origin) claim.Address { return o.Claim.Address(claim.Network{}) }

// advertisement is an update with the record, and an honest route this much above the origin's.
func advertisement(id int, o claim.Origin, distance int) Message {
	return Message{
		ID: uint32(id), Record: recordOf(o),
		Routed: true, Metric: uint16(o.Metric + distance),
		HasToken: true, Token: o.Beacon.Advance(o.Token, o.Metric, o.Metric+distance),
	}
}

// byName returns m with its record's name in place of the record.
func byName(m Message) Message {
	m.Named, m.Name, m.Record = true, nameOf(m.Record.Claim.Address(claim.Network{}), m.Record), nil
	return m
}

// holds reports whether r's record of o's door is o's.
func (r *router) holds(o claim.Origin) bool {
	s := r.table.find(addressOf(o))
	return s != noSlot && r.table.doors.at(s).has(recordOf(o))
}

func encode(messages ...Message) (batch []byte) {
	var e Encoder
	for i := range messages {
		batch = e.Append(batch, &messages[i])
	}
	return batch
}

func decode(t testing.TB, batch []byte) (messages []Message) {
	t.Helper()
	for d := (Decoder{Rest: batch}); len(d.Rest) > 0; {
		var m Message
		if err := d.Next(&m); err != nil {
			t.Fatalf("%x: %v", batch, err)
		}
		messages = append(messages, m)
	}
	return messages
}

// inject makes the router behind e say something that its table did not.
func (e *end) inject(messages ...Message) error {
	to := e.peer.router
	defer to.flush()
	return to.table.Receive(to.mesh.now, e.peer.friend, encode(messages...))
}

// rewrite passes each message that leaves e through edit, which may drop it.
func (e *end) rewrite(edit func(*Message) (keep bool)) {
	e.tamper = func(batch []byte) []byte {
		var kept []Message
		for _, m := range decode(e.router.mesh, batch) {
			if edit(&m) {
				kept = append(kept, m)
			}
		}
		return encode(kept...)
	}
}

func (e *end) listen(hear func(Message)) {
	e.rewrite(func(m *Message) bool {
		hear(*m)
		return true
	})
}

func (e *end) silence() { e.tamper = func([]byte) []byte { return nil } }
