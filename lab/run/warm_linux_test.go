package run

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/router/store"
	"lanternwick.org/wick/lab/workload"
)

func TestAllMachinesFillDirectoriesAlike(t *testing.T) {
	var digests []claim.Hash
	for range 2 {
		m := newMachine(Options{Workload: ring(1000), Seed: 1})
		m.w.Routers = make([]int, 20)
		m.keys = newKeys(m.Seed, len(m.w.Blocks), false)
		path, doors := filepath.Join(t.TempDir(), storeName), []int{0, 1, 2, 10, 11, 12, 13, 14, 15}
		if err := m.writeStore(path, len(m.w.Blocks), doors); err != nil {
			t.Fatal(err)
		}
		file, err := store.Open(path, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		d := directory.New(directory.Config{Network: m.keys.network, Store: file, Rand: rand.NewChaCha8([32]byte{})})
		digests = append(digests, d.Digest())
		r := m.firstRecord(1, doors, []claim.Address{0: {1}, 1: {2}, 2: {3}, 10: {4}, {5}, {6}, {7}, {8}, {9}})
		heralds := r.Beacon.Heralds()
		if d.Len() != 4 || !d.Holds(m.keys.addresses[1], &r.Claim) || !(claim.Signatures{}).Signed(m.keys.network, r) || len(heralds) != 8 || heralds[1] != (claim.Address{3}) {
			t.Errorf("%d blocks; block 1 has the heralds %v", d.Len(), heralds)
		}
	}
	if digests[0] != digests[1] {
		t.Error("they differ")
	}
}

func TestAStaleDiskHasEarlierBeaconsAndLosesNoBlock(t *testing.T) {
	m := newMachine(Options{Workload: ring(1000), Seed: 1, Legs: new(0), Disks: t.TempDir()})
	m.keys = newKeys(m.Seed, len(m.w.Blocks), false)
	r := &router{m: m, dir: m.Disks}
	path := filepath.Join(r.dir, storeName)
	if err := errors.Join(m.writeStore(path, len(m.w.Blocks), nil), r.makeStale([]int{1, 3})); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	records := slices.Collect(store.Records(content))
	if err != nil || len(records) != 4 {
		t.Fatalf("%d records, and %v", len(records), err)
	}
	for _, got := range records {
		block := slices.Index(m.keys.addresses, got.Claim.Address(m.keys.network))
		first := m.firstRecord(block, nil, m.doorAddresses())
		if stale := first.Beacon.Beats(&got.Beacon); stale != (block%2 == 1) || !(claim.Signatures{}).Signed(m.keys.network, got) {
			t.Errorf("block %d: stale %v, or not signed", block, stale)
		}
	}
}

func TestADiskAgesOnlyInTheSleepBeforeAStaleReturn(t *testing.T) {
	w := ring(1000,
		workload.Event{At: 100, Do: workload.Kill, Router: 6}, workload.Event{At: 200, Do: workload.Restart, Router: 6, Disk: workload.DiskKept},
		workload.Event{At: 300, Do: workload.Kill, Router: 6}, workload.Event{At: 400, Do: workload.Restart, Router: 6, Disk: workload.DiskKept, StalePercent: 100})
	m := newMachine(Options{Workload: w, Seed: 1, Legs: new(0), Disks: t.TempDir()})
	m.keys = newKeys(m.Seed, len(w.Blocks), false)
	r, path := &router{m: m, id: 6, dir: m.Disks}, filepath.Join(m.Disks, storeName)
	if err := m.writeStore(path, len(w.Blocks), nil); err != nil {
		t.Fatal(err)
	}
	for _, killed := range []workload.Millis{100, 300} {
		err := r.ageDisk(killed)
		content, _ := os.ReadFile(path)
		current := slices.ContainsFunc(slices.Collect(store.Records(content)), func(r *claim.Record) bool { return r.Masters != "" })
		if err != nil || current != (killed == 100) {
			t.Errorf("killed at %d: some beacon is current: %v; %v", killed, current, err)
		}
	}
}

func TestAllMachinesAskAboutOneSampleOfBlocks(t *testing.T) {
	asked := func(index int, census uint) []int {
		return newMachine(Options{Workload: ring(1000, workload.Event{Do: workload.Claim, Block: 4}), Index: index, Census: census}).otherBlocks()
	}
	if first := asked(0, 2); len(first) != 2 || slices.Contains(first, 4) || !slices.Equal(first, asked(1, 2)) {
		t.Errorf("the samples are %v and %v", first, asked(1, 2))
	}
	if all := []int{0, 1, 2, 3}; !slices.Equal(asked(0, 0), all) || !slices.Equal(asked(0, 9), all) {
		t.Errorf("%v with no limit, and %v with a high one", asked(0, 0), asked(0, 9))
	}
}
