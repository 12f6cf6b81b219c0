package route

import (
	"encoding/binary"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// A signed origin takes half a millisecond to make, so tests with many blocks
// use unsigned ones whose tokens still form a hash chain. Tests of forgery use
// signedOrigin and the real Verifier.

const (
	fakeHeight  = 3
	forgeryMark = 0xff // in a fake claim's last byte
)

type fakeVerifier struct{}

func (fakeVerifier) Signed(_ claim.Network, r *Record) bool {
	return r.Claim[claim.ClaimSize-1] != forgeryMark
}

func (fakeVerifier) Proves(b *claim.Beacon, token claim.Token, metric int) bool {
	return metric >= fakeHeight && b.Advance(claim.Token{}, fakeHeight, metric) == token
}

// fakeOrigin makes an edition of a block. Rivals differ in nothing but their hashes.
func fakeOrigin(block int, version uint64, sequence uint32, rival byte) claim.Origin {
	o := claim.Origin{Claim: claim.Claim{1}, Metric: fakeHeight}
	binary.BigEndian.PutUint64(o.Claim[1:], uint64(block))
	binary.BigEndian.PutUint64(o.Claim[33:], uint64(block%1000)<<52|version) // real versions are this long
	o.Claim[41] = rival / 2
	binary.BigEndian.PutUint32(o.Beacon[:], sequence)
	binary.BigEndian.PutUint64(o.Beacon[4:], uint64(block)<<32|version<<24|uint64(sequence)<<8|uint64(rival))
	return o
}

func fakeBlock(block int) claim.Origin { return fakeOrigin(block, 1, 1, 0) }

func fakeDoor(door int) claim.Origin {
	o := fakeBlock(door)
	o.Claim[0] = 2
	return o
}

func signedOrigin(block byte, version uint64, sequence uint32) claim.Origin {
	serving := claim.ServingKey{block, byte(version)}
	c := claim.BlockKey{block}.Sign(claim.Network{}, version, serving)
	b := serving.Beacon(&c, sequence, [claim.SaltSize]byte{byte(sequence)}, claim.Plan{})
	return serving.Origin(&c, &b)
}

func recordOf(o claim.Origin) *Record        { return &Record{Claim: o.Claim, Beacon: o.Beacon} }
func nameOf(o claim.Origin) Name             { return recordOf(o).Name(claim.Network{}) }
func addressOf(o claim.Origin) claim.Address { return o.Claim.Address(claim.Network{}) }

// advertisement is an update with the record, and an honest route this much above the origin's.
func advertisement(id int, o claim.Origin, distance int) Message {
	return Message{
		ID: uint32(id), Record: recordOf(o), Named: true, Name: nameOf(o),
		Routed: true, Metric: uint16(o.Metric + distance),
		HasToken: true, Token: o.Beacon.Advance(o.Token, o.Metric, o.Metric+distance),
	}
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
