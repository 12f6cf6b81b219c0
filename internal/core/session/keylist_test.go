package session

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// With more inner gates than a reader keeps keys for, one pick can bring a list every time.
func TestAReaderThatKeepsGettingKeyListsAsksEachHolderTwice(t *testing.T) {
	r := newRig()
	r.reader.TakeKeyList = func(claim.Link, *claim.Claim, []byte) (bool, bool) { return true, true }
	var picks []byte
	r.reader.Send = func(_ claim.Link, try Try, seal func(Note) []byte) Way {
		near, herald := r.flows.Pipe()
		seal(Note{})
		herald.WriteRecord([]byte("a key list"))
		picks = append(picks, try.Pick)
		return &path{end: near}
	}
	r.reader.Dial(claim.Link{Secret: claim.Secret{1}}, Service{}, nil).Prefer(0)
	r.step(200)
	if len(picks) < 8 || !slices.Equal(picks[:8], []byte{0, 0, 1, 1, 2, 2, 3, 3}) {
		t.Errorf("its picks are %v", picks)
	}
}
