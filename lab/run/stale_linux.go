package run

import (
	"errors"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/router/store"
)

// makeStale puts earlier beacons of some blocks on a stopped router's disk, as if it had slept while they changed.
func (r *router) makeStale(blocks []int) error {
	if len(blocks) == 0 {
		return nil
	}
	path, keys := filepath.Join(r.dir, storeName), r.m.keys
	kept, err := readRecords(path)
	if err = errors.Join(err, os.Remove(path)); err != nil {
		return err
	}
	file, err := store.Open(path, nil)
	if err != nil {
		return err
	}
	stale := map[claim.Address]bool{}
	for _, block := range blocks {
		stale[keys.addresses[block]] = true
		file.Write(keys.addresses[block], keys.earliest[block](), 0)
	}
	for _, record := range kept {
		if block := record.Claim.Address(keys.network); !stale[block] {
			file.Write(block, record, 0)
		}
	}
	return file.Close()
}

// readRecords returns all that a store holds, with any that have been replaced.
func readRecords(path string) (records []*claim.Record, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	news := make(chan struct{}, 1)
	file, err := store.Open(path, func() {
		select {
		case news <- struct{}{}:
		default:
		}
	})
	if err != nil {
		return nil, err
	}
	places := int(info.Size()) / claim.RecordSize // or fewer, and the rest give nothing
	for place := range places {
		file.Read(claim.Address{}, directory.Place(1+place))
	}
	for places > 0 {
		<-news
		for _, result := range file.Done() {
			if result.Record != nil {
				records = append(records, result.Record)
			}
			places--
		}
	}
	return records, file.Close()
}
