package sealed

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func TestPagesOfBothVersionsOpenAndGiveTheHighestCeiling(t *testing.T) {
	key, item := Key{1}, Item{Kind: Friend, Name: "ada"}
	b := cryptobyte.NewBuilder(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{1}, 7), 8))
	item.append(b)
	plain := make([]byte, PageSize-overhead+pageHead)
	copy(plain, b.BytesOrPanic())
	first := key.cipher().Seal(make([]byte, len(Nonce{})), new(Nonce)[:], plain, nil)

	pages := []Page{first, key.seal(ShortSize, Nonce{1}, head{ceiling: 2e9}, nil), key.seal(ShortSize, Nonce{2}, head{ceiling: 1e9}, nil)}
	found := (&Copies{Key: key}).read(pages).found
	if !slices.Equal(found.Items, []Item{item}) || !slices.Contains(found.Marks, Mark{7, 8}) || found.Ceilings[0] != 2e9 {
		t.Errorf("%+v", found)
	}
}
