package sealing

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/member/sealed"
)

func FuzzDamagedFile(f *testing.F) {
	f.Add(uint16(slotSize), binary.BigEndian.AppendUint64(nil, math.MaxUint64))
	f.Add(uint16(2*slotSize), []byte("torn"))
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		d := newDepot(t)
		give(t, d, 1, 1, 1, 2)
		path := filepath.Join(d.path, d.names()[0])
		data, _ := os.ReadFile(path)
		data = append(data, make([]byte, max(int(at)+len(damage)-len(data), 0))...)
		copy(data[at:], damage)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		give(t, d, 1, 1, 3, 4) // a count that wraps round costs one page
		kept := d.read(&file{name: d.names()[0]})
		if len(kept) > sealed.Pages || !slices.ContainsFunc(kept, func(p sealed.Page) bool { return slices.Equal(p, numbered(3)) || slices.Equal(p, numbered(4)) }) {
			t.Errorf("its %d pages are too many, or lack the new ones", len(kept))
		}
	})
}
