package claim

import (
	"slices"
	"strings"
	"testing"
)

func TestABeaconSignsItsMastersOrAnEarlierReleasesKeys(t *testing.T) {
	for _, masters := range []Masters{NewMasters(100, [Terms]Master{{7}, {9}}), Masters(strings.Repeat("k", MaxMastersSize))} {
		serving := ServingKey{1}
		r := Record{Claim: BlockKey{2}.Sign(Network{}, 1, serving), Masters: masters}
		r.Beacon = serving.Announce(&r.Claim, nil, Salt{}, nil, r.Masters)
		raw := r.Append(nil)
		signed := func(raw []byte) bool {
			var got Record
			got.Decode(raw)
			return Signed(Signatures{}, Network{}, []*Record{&got, &r})[0]
		}
		if !signed(raw) || !signed(slices.Concat(raw, make([]byte, MaxMastersSize))) || signed(raw[:RecordSize]) {
			t.Error("the record counts without its keys, or not with them")
		}
		for i := RecordSize; i < len(raw); i += 23 {
			raw[i]++
			if signed(raw) {
				t.Errorf("byte %d can be changed", i)
			}
			raw[i]--
		}
	}
}

func TestEachSlotHasItsTermsMaster(t *testing.T) {
	const start = 100 * DaySlots
	masters := NewMasters(100, [Terms]Master{{7}, {9}})
	for slot, want := range map[Slot]byte{0: 0, start - 1: 0, start: 7, start + 2*DaySlots - 1: 7, start + 2*DaySlots: 9, start + Days*DaySlots - 1: 9, start + Days*DaySlots: 0} {
		if master, ok := masters.Of(slot); master[0] != want || ok != (want != 0) {
			t.Errorf("slot %d: %x, %v", slot, master, ok)
		}
	}
	if _, ok := (masters + Masters(strings.Repeat("k", MaxMastersSize-MastersSize))).Of(start); ok {
		t.Error("an earlier release's keys are taken for masters")
	}
}

// A router would otherwise store a record that reads differently, and that its friends refuse.
func FuzzMastersReadAlikeFromADisk(f *testing.F) {
	for _, size := range []int{0, 5, MastersSize, MastersSize + 1, MaxMastersSize, MaxMastersSize + 1} {
		f.Add(append(make([]byte, size), 1))
		f.Add(append([]byte{1}, make([]byte, size)...))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		masters := MastersIn(raw)
		if stored := MastersIn(append([]byte(masters), make([]byte, MaxMastersSize-len(masters))...)); stored != masters {
			t.Errorf("%x is stored as %x", masters, stored)
		}
	})
}
