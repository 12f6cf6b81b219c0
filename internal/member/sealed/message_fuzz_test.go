package sealed

import (
	"bytes"
	"testing"
)

func FuzzFriendsMessages(f *testing.F) {
	for kind := range byte(custodyKind + 2) {
		f.Add(append([]byte{kind}, make([]byte, PageSize)...), []byte{kind})
		f.Add(append([]byte{kind}, make([]byte, ShortSize)...), append([]byte{kind}, make([]byte, len(Nonce{}))...))
	}
	f.Add(Ask{}.message(), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		copies := &Copies{Key: Key{1}, Former: Key{2}}
		copies.Ask(Peer{})
		for _, message := range [][]byte{first, second, {allKind}} {
			if ask, ok := ReadAsk(message); ok && !bytes.Equal(ask.message(), message) {
				t.Errorf("it is read as %v", ask)
			}
			if page := ReadPage(message); page != nil && !bytes.Equal(page, message[1:]) {
				t.Error("it is read as another page")
			}
			if key, ok := ReadCustody(message); ok && !bytes.Equal(Custody(key), message) {
				t.Error("it is read as another key")
			}
			copies.Receive(Peer{}, message)
		}
		if found, ok := copies.Fetched(Peer{}); !ok || len(found.Items) > 0 {
			t.Errorf("the answer has ended: %v, with %d items that were never sealed", ok, len(found.Items))
		}
	})
}
