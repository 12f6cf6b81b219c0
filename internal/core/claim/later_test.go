package claim

import (
	"bytes"
	"testing"
)

func TestPackingKeepsEverySpareByteAndDropsTheLastZeros(t *testing.T) {
	for used := range BeaconSpareSize + 1 {
		want := Record{Claim: Claim{1}}
		want.Beacon[beaconSpare+used-1] = 1
		packed := want.Pack(nil)
		if got, rest := Unpack(append(packed, 7)); len(packed) != MinPackedSize+used || got == nil || *got != want || len(rest) != 1 {
			t.Errorf("%d spare bytes take %d, and come back as %v", used, len(packed), got)
		}
		if got, _ := Unpack(packed[:len(packed)-1]); got != nil {
			t.Errorf("%d spare bytes are read from fewer", used)
		}
	}
	if got, _ := Unpack(bytes.Repeat([]byte{BeaconSpareSize + 1}, 2*MaxPackedSize)); got != nil {
		t.Error("too many spare bytes are read")
	}
}

func TestEverySpareByteOfABeaconIsSigned(t *testing.T) {
	serving := ServingKey{2}
	r := Record{Claim: BlockKey{1}.Sign(Network{}, 1, serving)}
	plain := serving.Announce(&r.Claim, nil, Salt{}, nil, "")
	holds := func() bool {
		batch := NewBatch(1)
		batch.Add(Network{}, &r)
		alone := Signatures{}.Signed(Network{}, &r)
		if alone != batch.Verify() {
			t.Error("a batch gives another answer")
		}
		return alone
	}
	for i := beaconSpare; i < BeaconSize; i++ {
		r.Beacon = plain
		if r.Beacon[i] = 1; holds() {
			t.Errorf("anybody can set byte %d", i)
		}
		if r.Beacon.Sign(serving, &r.Claim, ""); !holds() {
			t.Errorf("the serving key cannot set byte %d", i)
		}
		for _, other := range []byte{0, 2} {
			if r.Beacon[i] = other; holds() {
				t.Errorf("anybody can change byte %d to %d", i, other)
			}
		}
	}
}
