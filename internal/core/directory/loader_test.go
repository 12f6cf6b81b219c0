package directory

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestALoadedIndexIsLikeOneThatHasGrown(t *testing.T) {
	mesh, source := claim.NetworkNamed("loader"), rand.NewChaCha8([32]byte{})
	model := claim.BlockKey{1}.Sign(mesh, 1, claim.ServingKey{2})
	for _, blocks := range []int{0, 1, leafSize, leafSize + 1, fanOut * leafSize, 3000} {
		var records []claim.Record
		for i := range blocks {
			r := claim.Record{Claim: model}
			_, _ = source.Read(r.Claim[1:])
			for range 1 + i%3 {
				_, _ = source.Read(r.Beacon[:])
				records = append(records, r)
			}
		}
		var grown Index
		loader := NewLoader(0)
		for _, i := range rand.New(source).Perm(len(records)) {
			grown.add(mesh, &records[i], Place(i+1))
			loader.Add(mesh, &records[i], Place(i+1))
		}
		loaded, unused := loader.Finish()
		if loaded.Len() != blocks || len(unused) != len(records)-blocks || !reflect.DeepEqual(loaded, grown) {
			t.Fatalf("%d blocks: the index has %d and %d unused places, or another shape", blocks, loaded.Len(), len(unused))
		}
		slices.Sort(unused)
		for i := range records {
			e, _ := loaded.find(records[i].Claim.Address(mesh))
			if _, freed := slices.BinarySearch(unused, Place(i+1)); freed == (e.place == Place(i+1)) {
				t.Fatalf("%d blocks: place %d is freed: %v; the best record is at %d", blocks, i+1, freed, e.place)
			}
		}
	}
}
