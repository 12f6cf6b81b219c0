package node

import (
	"errors"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/leg"
)

func TestStoredStateOpens(t *testing.T) {
	first, err := os.ReadFile("testdata/state-1")
	if err != nil {
		t.Fatal(err)
	}
	s, err := decodeState(first)
	if err != nil || len(s.guards) != 2 || s.guards[0].Door != (claim.Address{7}) || s.guards[1].Door != (claim.Address{8}) || s.guards[0].Via != leg.Anyone || s.memory.Expected != max(s.guards[0].Pool, s.guards[1].Pool) {
		t.Fatalf("format 1 gives %+v, %v", s, err)
	}
	s.entries = []doorset.Choice{{Door: claim.Address{9}, Via: 3, Pool: 900}}
	s.memory = census.Memory{Rounds: 2, Known: []census.Known{{Door: claim.Address{1}, Missed: 5}, {Door: claim.Address{2}, Lasted: 1000}}, Expected: 800, CountedAt: 1e9, Absence: 300}
	if again, err := decodeState(s.encode()); err != nil || !reflect.DeepEqual(again, s) {
		t.Fatalf("%+v came back as %+v, %v", s, again, err)
	}
	for _, stored := range [][]byte{first, s.encode()} {
		for i := range stored {
			damaged := slices.Clone(stored)
			damaged[i]++
			_, changed := decodeState(damaged)
			_, cut := decodeState(stored[:max(i, 1)])
			if changed == nil || !errors.Is(cut, ErrDamagedState) {
				t.Errorf("damage at byte %d gives %v and %v", i, changed, cut)
			}
		}
	}
}

func TestFormats2And3OpenWhole(t *testing.T) {
	want := state{
		doorOpen: true, doorNumber: 77,
		guards: []doorset.Choice{{Door: claim.Address{7}, Via: 1, Pool: 900}}, entries: []doorset.Choice{{Door: claim.Address{9}, Via: 3, Pool: 901}},
		memory: census.Memory{Rounds: 6, Known: []census.Known{{Door: claim.Address{1}, Missed: 5}, {Door: claim.Address{2}}}},
	}
	for file, expected := range map[string]int{"testdata/state-2": 0, "testdata/state-3": 800} {
		stored, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		want.memory.Expected = expected
		if s, err := decodeState(stored); err != nil || !reflect.DeepEqual(s, want) {
			t.Errorf("%s gives %+v, %v", file, s, err)
		}
	}
}

func FuzzState(f *testing.F) {
	stored, _ := os.ReadFile("testdata/state-1")
	f.Add(stored[:len(stored)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if s, err := decodeState(fixed.Append(slices.Clone(body), crc32.ChecksumIEEE(body))); err == nil {
			if _, err := decodeState(s.encode()); err != nil {
				t.Error(err)
			}
		}
	})
}
