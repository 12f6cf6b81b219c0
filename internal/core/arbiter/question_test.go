package arbiter

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/leg"
)

func FuzzReadHead(f *testing.F) {
	f.Add(fixed.Append(fixed.Append(nil, &head{Token{1}, true, 2}), []claim.Address{{1}, {2}}))
	f.Add(fixed.Append(nil, &head{Count: 1 << 15}))
	f.Fuzz(func(t *testing.T, content []byte) {
		if h, about, ok := readHead(content); ok && (len(about) != int(h.Count) || len(about)*claim.AddressSize > len(content)) {
			t.Errorf("%d bytes give %d addresses of %d", len(content), len(about), h.Count)
		}
	})
}

func TestAnAnswerIsToldFromABulletinAndHasRoomForALease(t *testing.T) {
	if len(fixed.Append(nil, &answer{})) >= leg.ControlReplySize || len(leg.Bulletin{}.Encode()) < leg.ControlReplySize || Granted/waitUnit > 255 {
		t.Fail()
	}
}

func TestAQuestionShowsOnlyRoughlyHowManyAddressesItHas(t *testing.T) {
	for addresses, want := range map[int]int{1: 64, 64: 64, 65: 128, 3000: 4096, MaxAbout: MaxAbout} {
		q := Question{About: make([]claim.Address, addresses)}
		if padded := new(Asker).pad(&q); len(padded) != want || !slices.IsSortedFunc(padded, claim.Address.Compare) {
			t.Errorf("%d are padded to %d", addresses, len(padded))
		}
	}
}
