package keylist

import (
	"bytes"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

var (
	serving = claim.ServingKey{1}
	current = claim.BlockKey{2}.Sign(claim.NetworkNamed("test"), 1, serving)
	secret  = claim.Secret{3}
	key     = NewKey(serving, []claim.Pass{{4}})
)

func openers(n int) (all []Opener) {
	for i := range n {
		all = append(all, Opener{1, byte(i), byte(i >> 8)})
	}
	return all
}

func TestOnlyAListedLinkOpensAList(t *testing.T) {
	good, revoked := OpenerOf(claim.Link{Secret: secret, Pass: claim.Pass{5}}), OpenerOf(claim.Link{Secret: secret, Pass: claim.Pass{4}})
	for _, others := range []int{0, places - 1, places, MaxLinks - 1} {
		list := key.List(serving, secret, "gate", append(openers(others), good))
		if got, ok := good.Open(list); !Signed(list, &current, secret) || !ok || got != key {
			t.Errorf("among %d others, a good link gets %x", others, got)
		}
		if _, ok := revoked.Open(list); ok {
			t.Errorf("among %d others, a revoked link gets the key", others)
		}
	}
	if key == NewKey(serving, []claim.Pass{{4}, {5}}) || NewKey(serving, []claim.Pass{{5}, {4}}) != NewKey(serving, []claim.Pass{{4}, {5}}) {
		t.Error("the key does not follow the set of revoked links")
	}
}

func TestListsShowNeitherHowManyLinksNorWhichHaveChanged(t *testing.T) {
	lists := [][]byte{key.List(serving, secret, "blind", openers(2)), key.List(serving, secret, "gate", slices.Repeat(openers(1), 2))}
	for _, links := range []int{1, 2, 3, places} {
		lists = append(lists, key.List(serving, secret, "gate", openers(links)))
	}
	seen := map[Key]bool{}
	for i, list := range lists {
		for piece := range slices.Chunk(list, len(Key{})) {
			if seen[Key(piece)] || len(list) != len(lists[0]) {
				t.Fatalf("list %d has %d bytes, or repeats %x", i, len(list), piece)
			}
			seen[Key(piece)] = true
		}
	}
	reversed := openers(3)
	slices.Reverse(reversed)
	if !bytes.Equal(key.List(serving, secret, "gate", reversed), lists[4]) {
		t.Error("the same links give another list")
	}
}

// A door that changed some places, and saw a reader come back with the key, would know that its place is among the rest.
func FuzzNoChangedListIsSigned(f *testing.F) {
	list := key.List(serving, secret, "gate", openers(3))
	for _, at := range []int{0, 16, headSize, 2000, len(list) - 1} {
		f.Add(uint16(at), uint16(len(list)))
	}
	f.Add(uint16(0), uint16(0))
	f.Add(uint16(0), uint16(headSize+64))
	f.Fuzz(func(t *testing.T, at, length uint16) {
		changed := slices.Clone(list)
		changed[int(at)%len(list)]++
		if Signed(changed[:min(int(length), len(list))], &current, secret) || Signed(list, &current, claim.Secret{}) {
			t.Error("it is signed")
		}
	})
}

func BenchmarkOpener(b *testing.B) {
	for b.Loop() {
		OpenerOf(claim.Link{})
	}
}
