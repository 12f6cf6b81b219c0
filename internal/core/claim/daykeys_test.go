package claim

import "testing"

func TestABeaconSignsItsDayKeys(t *testing.T) {
	serving := ServingKey{1}
	r := Record{Claim: BlockKey{2}.Sign(Network{}, 1, serving), DayKeys: NewDayKeys(100, &[Days][32]byte{{7}, Days - 1: {9}})}
	r.Beacon = serving.Announce(&r.Claim, nil, Salt{}, nil, r.DayKeys)
	raw := r.Append(nil)
	signed := func(raw []byte) bool {
		var got Record
		got.Decode(raw)
		return Signed(Signatures{}, Network{}, []*Record{&got, &r})[0]
	}
	if !signed(raw) || signed(raw[:RecordSize]) {
		t.Error("the record counts without its keys, or not with them")
	}
	for i := RecordSize; i < MaxRecordSize; i += 23 {
		raw[i]++
		if signed(raw) {
			t.Errorf("byte %d can be changed", i)
		}
		raw[i]--
	}
	for day, want := range map[Day]byte{0: 0, 99: 0, 100: 7, 114: 9, 115: 0} {
		if key, ok := r.DayKeys.Of(day); key[0] != want || ok != (want != 0) {
			t.Errorf("day %d: %x, %v", day, key, ok)
		}
	}
}
