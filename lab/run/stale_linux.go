package run

import (
	"errors"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/router/store"
	"lanternwick.org/wick/lab/workload"
)

// ageDisk makes the disk of a router that has just been killed as stale as it is to be at its return, if it will be kept.
// That takes seconds with a large directory, which must not delay the return.
func (r *router) ageDisk(killed workload.Millis) error {
	dead := false
	for _, e := range r.m.w.Events {
		switch {
		case e.Router != r.id:
		case e.Do == workload.Kill:
			dead = e.At == killed
		case e.Do == workload.Restart && dead && e.Disk == workload.DiskKept:
			return r.makeStale(r.m.w.StaleBlocks(e))
		}
	}
	return nil
}

// makeStale puts earlier beacons of some blocks on a stopped router's disk, as if it had slept while they changed.
func (r *router) makeStale(blocks []int) error {
	if len(blocks) == 0 {
		return nil
	}
	path, keys := filepath.Join(r.dir, storeName), r.m.keys
	kept, err := os.ReadFile(path)
	if err = errors.Join(err, os.Remove(path)); err != nil {
		return err
	}
	file, err := store.Open(path, nil)
	if err != nil {
		return err
	}
	stale := map[claim.Address]bool{}
	for _, block := range blocks {
		record := keys.earliest(block)
		address := record.Claim.Address(keys.network)
		stale[address] = true
		file.Write(address, record, 0)
	}
	for record := range store.Records(kept) {
		if block := record.Claim.Address(keys.network); !stale[block] {
			file.Write(block, record, 0)
		}
	}
	return file.Close()
}
