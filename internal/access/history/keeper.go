package history

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
)

// lookEvery is how often a running copy's erasures are compared with the mesh, and how often its book is stored at most.
const lookEvery = time.Second

// witnessWait is how long sealing waits for the agreed time. It then goes by the machine's clock, which at worst seals too soon.
const witnessWait = 20 * time.Second

// A Keeper has the histories of all of one site's copies on this machine, whether or not their folders are still published.
// Only Site and Folders must be set. It must not be copied.
type Keeper struct {
	// Site is as in mirror.Copy.
	Site string
	// Folders returns where copies may lie. It may read the disk.
	Folders func() []string
	// Owner returns the block's public key, if that is known.
	Owner func() (claim.PublicKey, bool)
	// Now returns the agreed time, and whether other routers have vouched for it.
	Now func() (_ time.Time, vouched bool)
	// Standing asks the mesh. Without it no order is taken or carried out.
	Standing func(context.Context) Standing
	// Notify is told that Waiting may have changed, or that Note is to be called again. It must not block.
	Notify func()

	erasing sync.Mutex // is held while versions leave a bin

	mu       sync.Mutex // guards the rest, and comes before a bin's
	bins     map[string]*bin
	standing Standing                 // the last that was asked
	orders   []Order                  // the first holder's
	restless bool                     // the copies that do not run are to be looked at
	listed   map[filelist.Sum]finding // the contents that restores may ask for
	listedAt time.Time
}

func (k *Keeper) now() (time.Time, bool) {
	if k.Now == nil {
		return time.Now(), false
	}
	return k.Now()
}

func (k *Keeper) notify() {
	if k.Notify != nil {
		k.Notify()
	}
}

// binAt is called with mu held.
func (k *Keeper) binAt(folder string) *bin {
	if k.bins == nil {
		k.bins = map[string]*bin{}
	}
	if k.bins[folder] == nil {
		k.bins[folder] = &bin{keeper: k, folder: folder, offered: k.orders}
	}
	return k.bins[folder]
}

// known returns the bins that the keeper has met, in order.
func (k *Keeper) known() (bins []*bin) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, folder := range slices.Sorted(maps.Keys(k.bins)) {
		bins = append(bins, k.bins[folder])
	}
	return bins
}

// all returns every bin that the site has on this machine. It leaves out a folder that has only been another site's.
func (k *Keeper) all() []*bin {
	folders := k.Folders()
	k.mu.Lock()
	for _, folder := range folders {
		k.binAt(folder)
	}
	k.mu.Unlock()
	return slices.DeleteFunc(k.known(), func(b *bin) bool { return !b.runs() && (!slices.Contains(folders, b.folder) || !b.copy().HasRecord()) })
}

// Follow names all the copies that run from now on, and gives each new one its Clock. It waits for nothing.
func (k *Keeper) Follow(copies ...*mirror.Copy) {
	k.mu.Lock()
	defer k.mu.Unlock()
	running := map[*bin]*mirror.Copy{}
	for _, c := range copies {
		running[k.binAt(c.Folder)] = c
	}
	for _, b := range k.bins {
		b.mu.Lock()
		if c := running[b]; b.running != c {
			b.endContact()
			b.running, k.restless = c, true
			if c != nil {
				c.Clock, b.began, b.loaded = b.clock, time.Now(), b.loaded && b.unstored
			}
		}
		b.mu.Unlock()
	}
}

// Note is called after each word of the first holder, and whenever a copy has moved. The Sighting is nil if there is none. It never waits for the disk.
func (k *Keeper) Note(c *mirror.Copy, s *Sighting) {
	k.mu.Lock()
	b := k.binAt(c.Folder)
	k.mu.Unlock()
	b.note(c, s)
}

// Repeat is told all the orders that the first holder has. It waits for nothing.
func (k *Keeper) Repeat(orders []Order) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.orders, k.restless = orders[max(0, len(orders)-MostOrders):], true
	for _, b := range k.bins {
		b.mu.Lock()
		b.offered = k.orders
		b.mu.Unlock()
	}
}

func (k *Keeper) repeated() []Order {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.orders
}

// Waiting returns the erasures that wait in the copy at a folder, or in all if that is "", the earliest first. It never waits for the disk.
func (k *Keeper) Waiting(folder string) (waiting []Erasure) {
	k.mu.Lock()
	standing := k.standing
	k.mu.Unlock()
	for _, b := range k.known() {
		b.mu.Lock()
		if folder == "" || b.folder == folder {
			waiting = append(waiting, standing.inForce(b.book.Erasures)...)
		}
		b.mu.Unlock()
	}
	slices.SortStableFunc(waiting, func(a, b Erasure) int { return a.Due.Compare(b.Due) })
	return waiting
}

func (k *Keeper) ask(ctx context.Context) (s Standing) {
	if k.Standing == nil {
		return s
	}
	before := len(k.Waiting(""))
	s = k.Standing(ctx)
	k.mu.Lock()
	if s.Version != 0 {
		k.standing = s
	}
	k.mu.Unlock()
	if len(k.Waiting("")) != before {
		k.notify()
	}
	return s
}

// Run stores the evidence, and carries out erasures, until ctx ends. It uses the disk only if there is something to do.
func (k *Keeper) Run(ctx context.Context) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for first := true; ctx.Err() == nil; first = false {
		k.mu.Lock()
		restless := first || k.restless
		k.restless = false
		k.mu.Unlock()
		if restless {
			k.all()
		}
		for _, b := range k.known() {
			if restless || b.hasWork() {
				k.look(ctx, b)
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	k.Follow()
	for _, b := range k.known() {
		_ = b.change(nil) // or else its last evidence is lost
	}
}

func (b *bin) hasWork() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.running != nil || b.loaded && (b.unstored || len(b.offered) > 0 || len(b.book.Erasures) > 0)
}

// look leaves what fails for the next call.
func (k *Keeper) look(ctx context.Context, b *bin) {
	if b.open() != nil {
		return
	}
	var orders bool
	_ = b.change(func(now *book) bool {
		orders = len(b.offered)+len(now.Erasures) > 0
		unpublished := now.Unnamed && b.running == nil // so another folder may come to its place
		now.Unnamed = now.Unnamed && !unpublished
		return unpublished
	})
	if orders {
		s := k.ask(ctx)
		b.consider(ctx, s)
		b.settleErasures(ctx, s)
	}
}

// Seal seals the versions that have had their days, and leaves what fails for the next call.
func (k *Keeper) Seal(ctx context.Context) {
	k.mu.Lock()
	if k.restless = true; time.Since(k.listedAt) > patience { // a disk may have come back
		k.listed = nil
	}
	k.mu.Unlock()
	for began := time.Now(); k.Now != nil && time.Since(began) < witnessWait && ctx.Err() == nil; time.Sleep(lookEvery) {
		if _, vouched := k.Now(); vouched {
			break
		}
	}
	if owner, known := k.Owner(); known {
		for _, b := range k.all() {
			_ = b.seal(ctx, owner)
		}
	}
}

// HasAny reports whether the site has ever been followed in any of the folders.
func (k *Keeper) HasAny() bool {
	return slices.ContainsFunc(k.all(), func(b *bin) bool { return b.open() == nil && b.read().Version != 0 })
}

// HasErasures reads the disk, and reports whether any waits.
func (k *Keeper) HasErasures() bool {
	return slices.ContainsFunc(k.all(), func(b *bin) bool { return b.open() == nil && len(b.read().Erasures) > 0 })
}
