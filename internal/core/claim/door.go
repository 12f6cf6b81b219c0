package claim

import "encoding/binary"

// MaxHeight bounds the secret metric at which a door starts, so that no metric
// means "origin". It is small, because metrics also stand for nearness.
const MaxHeight = 4

// Origin is what a router needs to originate a door.
type Origin struct {
	Claim  Claim
	Beacon Beacon
	Metric int // the beacon's starting height
	Token  Token
}

// NewDoor derives a door from a secret, the same way at every start.
func NewDoor(n Network, secret [32]byte) (Origin, ServingKey) {
	serving := ServingKey(Derive(secret, "wick door serving key 1"))
	c := doorKey(secret).sign(n, kindDoor, 1, serving)
	return serving.Originate(&c, 2), serving // 0.1 signed number 1, which must lose if it is replayed
}

func doorKey(secret [32]byte) BlockKey { return Derive(secret, "wick door key 1") }

// DoorAddress returns the address of NewDoor's door, at a small part of the cost.
func DoorAddress(n Network, secret [32]byte) Address {
	return n.address(kindDoor, public(doorKey(secret)))
}

// Originate signs the beacon with this sequence number of the door that c
// claims, and returns the route that starts from it.
func (k ServingKey) Originate(c *Claim, sequence uint32) Origin {
	o := Origin{Claim: *c}
	b := &o.Beacon
	binary.BigEndian.PutUint32(b[:], sequence)
	salt := Derive(k, "wick door salt 2", b[:beaconSalt])
	copy(b[beaconSalt:beaconCheckpoints], salt[:])

	secret := Derive(k, "wick chain 1", b[:beaconCheckpoints])
	o.Metric = int(secret[TokenSize]) % MaxHeight
	o.Token = b.Advance(Token(secret[:]), 0, o.Metric)

	token, at := o.Token, o.Metric
	for i, checkpoint := range checkpoints {
		token, at = b.Advance(token, at, checkpoint), checkpoint
		commitment := b.commit(token)
		copy(b[beaconCheckpoints+i*TokenSize:], commitment[:])
	}
	b.Sign(k, c, "")
	return o
}
