package run

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/toll"
	"lanternwick.org/wick/lab/workload"
)

func TestATolledMeshStartsFromDisksWithTolls(t *testing.T) {
	small := newMachine(Options{Workload: ring(1000), Tolled: true})
	small.plan()
	if small.settleTolls() == nil {
		t.Error("the lab foresaw tolls without knowing the doors")
	}

	w, err := workload.Generate(workload.NewRecipe(1200, 1))
	if err != nil {
		t.Fatal(err)
	}
	w.UnknownUplinks = true
	m := newMachine(Options{Workload: w, Tolled: true})
	m.plan()
	if err := m.settleTolls(); err != nil {
		t.Fatal(err)
	}
	highest := slices.Max(m.tolls)
	id := m.ends[slices.Index(m.tolls, highest)][0].Friend
	r := &router{m: m, id: id, dir: t.TempDir()}
	m.routers = map[int]*router{id: r}
	if err := m.storeTolls(); err != nil {
		t.Fatal(err)
	}
	got, err := os.ReadFile(filepath.Join(r.dir, hidingFile))
	want, _ := node.WithToll(nil, w.KnownKbit(m.ends[id]), toll.State{Toll: uint8(m.tolls[id]), Amid: true})
	if err != nil || highest < toll.Noticeable || !bytes.Equal(got, want) || node.CheckState(got) != nil {
		t.Errorf("beside a toll of %d, a router's disk has %x (%v), want %x", highest, got, err, want)
	}
}
