package run

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/slotkey"
	archive "lanternwick.org/wick/internal/router/store"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/warm"
)

const (
	storeName    = "claims.db"
	slotKeysName = "slot-keys"
	// From this many doors on, every block has all its heralds, and no router opens a door out of need.
	warmFrom = warm.EnoughDoors
)

// fillDirectories gives every router of a large mesh the records that the owners
// would have spread, which spares it minutes of checking signatures. Any mesh gets the notices.
func (m *machine) fillDirectories() error {
	doors, blocks := m.sureDoors(), 0
	if !m.Cold && len(doors) >= warmFrom {
		blocks = len(m.w.Blocks)
		m.journal.Add(record.Note{At: record.Never, Text: "routers started from disks that held every block, with heralds and slot keys that the lab drew"})
	}
	if blocks+m.w.Notices == 0 {
		return nil
	}
	m.date = time.Now().Unix()
	path := filepath.Join(m.Disks, storeName)
	if err := m.writeStore(path, blocks, doors); err != nil {
		return err
	}
	defer func() { _ = os.Remove(path) }() // the disks go with the run anyway
	return m.eachRouter(func(r *router) error {
		err := copyFile(path, filepath.Join(r.dir, storeName))
		for _, block := range r.firstBlocks {
			if blocks > 0 {
				err = errors.Join(err, m.warmKeys(block).Store(folder(filepath.Join(r.dir, slotKeysName))))
			}
		}
		return err
	})
}

// sureDoors lists the routers that open their doors however many others there are.
func (m *machine) sureDoors() (doors []int) {
	for id := range m.w.Routers {
		if door.OpensAnyway(m.keys.routerSecret(id), m.w.KnownKbit(m.ends[id]), len(m.ends[id])) {
			doors = append(doors, id)
		}
	}
	return doors
}

func (m *machine) warmKeys(block int) warm.Keys {
	return warm.Keys{Scheme: slotkey.Pairings{}, Serving: m.keys.firstClaim(block, 0).Key, Unix: m.date}
}

// folder is made when its first file is written.
type folder string

func (f folder) Write(name string, content []byte) error {
	return errors.Join(os.MkdirAll(string(f), 0o700), os.WriteFile(filepath.Join(string(f), name), content, 0o600))
}

// writeStore writes the notices, and the first so many blocks.
func (m *machine) writeStore(path string, blocks int, doors []int) error {
	file, err := archive.Open(path, nil)
	if err != nil {
		return err
	}
	for _, notice := range warm.Notices(m.keys.network, m.w.Notices) {
		file.Write(notice.Claim.Address(m.keys.network), notice, 0)
	}
	addresses := m.doorAddresses()
	var signing sync.WaitGroup
	for worker := range runtime.NumCPU() {
		signing.Go(func() {
			for block := worker; block < blocks; block += runtime.NumCPU() {
				if len(m.w.Blocks[block].Holders) > 0 {
					file.Write(m.keys.addresses[block], m.firstRecord(block, doors, addresses), 0)
				}
			}
		})
	}
	signing.Wait()
	return file.Close()
}

// doorAddresses lists every router's, open or not.
func (m *machine) doorAddresses() (addresses []claim.Address) {
	for id := range m.w.Routers {
		addresses = append(addresses, door.AddressOf(m.keys.network, m.keys.routerSecret(id)))
	}
	return addresses
}

// firstRecord draws a block's heralds as its first holder would, alike on all machines.
func (m *machine) firstRecord(block int, doors []int, addresses []claim.Address) *claim.Record {
	holder, seed := m.w.Blocks[block].Holders[0], m.keys.derive("lab beacon", block)
	var heralds []claim.Address
	if m.Legs != nil && *m.Legs == 0 {
		heralds = append(heralds, addresses[holder])
	} else {
		for random := rand.New(rand.NewChaCha8(seed)); len(heralds) < claim.MaxHeralds; {
			if id := doors[random.IntN(len(doors))]; id != holder && !slices.Contains(heralds, addresses[id]) {
				heralds = append(heralds, addresses[id])
			}
		}
	}
	held := m.keys.firstClaim(block, 0)
	return m.warmKeys(block).Record(&held.Claim, claim.Salt(seed[:]), heralds)
}
