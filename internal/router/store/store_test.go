package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

// flakyDisk is a file in memory that knows which writes are not yet synced.
type flakyDisk struct {
	mu       sync.Mutex
	cached   []byte
	synced   []byte
	unsynced []pendingWrite
	limit    int // the disk is full at this size; 0 for never
	syncErr  error
	slow     time.Duration // for each write and sync
}

type pendingWrite struct {
	offset int
	bytes  []byte
}

func (w pendingWrite) onto(image []byte) []byte {
	image = append(image, make([]byte, max(0, w.offset+len(w.bytes)-len(image)))...)
	copy(image[w.offset:], w.bytes)
	return image
}

func (d *flakyDisk) Close() error { return nil }

func (d *flakyDisk) ReadAt(p []byte, offset int64) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return bytes.NewReader(d.cached).ReadAt(p, offset)
}

func (d *flakyDisk) WriteAt(p []byte, offset int64) (n int, err error) {
	time.Sleep(d.slow)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.limit > 0 && int(offset)+len(p) > d.limit {
		p, err = p[:max(0, d.limit-int(offset))], syscall.ENOSPC
	}
	if len(p) > 0 {
		w := pendingWrite{int(offset), slices.Clone(p)}
		d.cached, d.unsynced = w.onto(d.cached), append(d.unsynced, w)
	}
	return len(p), err
}

// Sync drops the writes when it fails, as Linux may.
func (d *flakyDisk) Sync() error {
	time.Sleep(d.slow)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range d.unsynced {
		if d.syncErr == nil {
			d.synced = w.onto(d.synced)
		}
	}
	d.unsynced = nil
	return d.syncErr
}

func (d *flakyDisk) DropCache() { d.change(func() { d.cached = slices.Clone(d.synced) }) }

func (d *flakyDisk) change(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
}

// afterPowerLoss returns the disk as a power cut would leave it now: each
// unsynced write is lost, whole, cut short or garbled.
func (d *flakyDisk) afterPowerLoss(random *rand.Rand) *flakyDisk {
	d.mu.Lock()
	defer d.mu.Unlock()
	image := slices.Clone(d.synced)
	for _, w := range d.unsynced {
		w.bytes = slices.Clone(w.bytes)
		switch at := random.IntN(len(w.bytes)); random.IntN(4) {
		case 0:
			continue
		case 1:
			w.bytes = w.bytes[:at]
		case 2:
			clear(w.bytes[:at])
		}
		image = w.onto(image)
	}
	return diskWith(image)
}

func diskWith(image []byte) *flakyDisk {
	return &flakyDisk{cached: slices.Clone(image), synced: slices.Clone(image)}
}

func mustOpen(t *testing.T, d *flakyDisk) *File {
	t.Helper()
	f, err := open(d, int64(len(d.cached)), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func record(key int, version uint64) *route.Record {
	var r route.Record
	binary.BigEndian.PutUint64(r.Claim[:], uint64(key))
	binary.BigEndian.PutUint64(r.Beacon[claim.BeaconSize-8:], version)
	return &r
}

func versionOf(r *route.Record) uint64 { return binary.BigEndian.Uint64(r.Beacon[claim.BeaconSize-8:]) }

// load keeps the newest record of each key, as a table would.
func load(f *File) map[int]uint64 {
	versions := map[int]uint64{}
	f.Load(func(r *route.Record) (int, bool) {
		key := int(binary.BigEndian.Uint16(r.Claim[6:]))
		newer := versionOf(r) > versions[key]
		versions[key] = max(versions[key], versionOf(r))
		return key, newer
	})
	return versions
}

func durableKeys(f *File) (keys []int) {
	f.Durable(func(key int) { keys = append(keys, key) })
	slices.Sort(keys)
	return keys
}

// lostToPowerCuts rewrites a few keys without end, cuts the power again and
// again, and counts the acknowledged records that are missing afterwards.
func lostToPowerCuts(t *testing.T, seed uint64, wrap func(*flakyDisk) medium) (lost int) {
	random := rand.New(rand.NewPCG(seed, 0))
	d, acknowledged, version := &flakyDisk{}, map[int]uint64{}, uint64(0)
	for range 8 {
		d.slow = time.Duration(random.IntN(20)) * time.Millisecond
		f, err := open(wrap(d), int64(len(d.cached)), nil)
		if err != nil {
			return lost + 1
		}
		latest := load(f)
		for key, want := range acknowledged {
			if latest[key] < want {
				lost++
			}
		}
		acknowledged = maps.Clone(latest)
		for range random.IntN(150) {
			key := random.IntN(30)
			version++
			latest[key] = version
			f.Put(key, record(key, version))
			time.Sleep(time.Duration(random.IntN(10_000)) * time.Microsecond)
			f.Durable(func(key int) { acknowledged[key] = latest[key] })

			var got route.Record
			if key = random.IntN(30); latest[key] != 0 && (f.Get(key, &got) != nil || versionOf(&got) != latest[key]) {
				t.Fatalf("key %d reads as version %d, not %d", key, versionOf(&got), latest[key])
			}
		}
		survivor := d.afterPowerLoss(random)
		f.Close()
		if d = survivor; len(d.cached) > (2+3*30/cellsPerPage)*pageSize {
			t.Fatalf("30 blocks take %d bytes", len(d.cached))
		}
	}
	return lost
}

func TestPowerLossKeepsEveryAcknowledgedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(100) {
			if lost := lostToPowerCuts(t, seed, func(d *flakyDisk) medium { return d }); lost > 0 {
				t.Errorf("seed %d: %d records were lost", seed, lost)
			}
		}
	})
}

type neverSyncs struct{ *flakyDisk }

func (neverSyncs) Sync() error { return nil }

func TestThePowerLossCheckCatchesAMissingSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if lostToPowerCuts(t, 1, func(d *flakyDisk) medium { return neverSyncs{d} }) == 0 {
			t.Error("nothing was lost")
		}
	})
}

func TestAFailingDiskDelaysAcknowledgementsAndLosesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		fail func(*flakyDisk)
		want error
	}{
		"full":        {func(d *flakyDisk) { d.limit = pageSize + cellSize*3/2 }, syscall.ENOSPC},
		"fsync fails": {func(d *flakyDisk) { d.syncErr = syscall.EIO }, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &flakyDisk{}
				f := mustOpen(t, d)
				f.Put(0, record(0, 1))
				time.Sleep(time.Second)
				durableKeys(f)

				d.change(func() { c.fail(d) })
				f.Put(0, record(0, 2))
				f.Put(1, record(1, 3))
				time.Sleep(time.Minute)
				var got route.Record
				if keys := durableKeys(f); keys != nil || !errors.Is(f.Err(), c.want) || f.Get(1, &got) != nil {
					t.Errorf("durable: %v; error: %v", keys, f.Err())
				}
				if got := load(mustOpen(t, diskWith(d.synced))); !maps.Equal(got, map[int]uint64{0: 1}) {
					t.Errorf("the disk holds %v", got)
				}

				d.change(func() { d.limit, d.syncErr = 0, nil })
				time.Sleep(2 * restAfterFailure)
				if keys := durableKeys(f); !slices.Equal(keys, []int{0, 1}) || f.Err() != nil {
					t.Errorf("durable: %v; error: %v", keys, f.Err())
				}
				if got := load(mustOpen(t, diskWith(d.synced))); !maps.Equal(got, map[int]uint64{0: 2, 1: 3}) {
					t.Errorf("the disk holds %v", got)
				}
			})
		})
	}
}

func TestARestartAfterAFailedSyncLoadsOnlyWhatIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &flakyDisk{}
		f := mustOpen(t, d)
		f.Put(0, record(0, 1))
		time.Sleep(time.Second)
		d.change(func() { d.syncErr = syscall.EIO })
		f.Put(0, record(0, 2))
		f.Close()
		d.syncErr = nil
		if got := load(mustOpen(t, d)); !maps.Equal(got, map[int]uint64{0: 1}) {
			t.Errorf("it loads %v, and the disk holds only version 1", got)
		}
	})
}

func TestADamagedCellIsNoticedAndCostsOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &flakyDisk{}
		f := mustOpen(t, d)
		for key := range 400 {
			f.Put(key, record(key, 1))
		}
		time.Sleep(time.Second)
		durableKeys(f)
		d.change(func() { d.cached[f.positions[7].offset()+100] ^= 1 })
		if err := f.Get(7, new(route.Record)); !errors.Is(err, ErrDamaged) {
			t.Errorf("Get: %v", err)
		}
		if got := load(mustOpen(t, diskWith(d.cached))); len(got) != 399 || got[7] != 0 {
			t.Errorf("%d records load", len(got))
		}
	})
}

func TestOtherFilesAreRefusedAndLeftAlone(t *testing.T) {
	for content, want := range map[string]error{"my diary": ErrNotStore, magic + "\x00\x00\x00\x02": ErrVersion} {
		path := filepath.Join(t.TempDir(), "claims")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path, nil); !errors.Is(err, want) {
			t.Errorf("%q: %v, want %v", content, err, want)
		}
		if after, _ := os.ReadFile(path); string(after) != content {
			t.Errorf("%q became %q", content, after)
		}
	}
}

func sampleOrigin(block byte, version uint64) claim.Origin {
	serving := claim.ServingKey{block, byte(version)}
	c := claim.BlockKey{block}.Sign(claim.Network{}, version, serving)
	b := serving.Beacon(&c, 1, [claim.SaltSize]byte{}, claim.Plan{})
	return serving.Origin(&c, &b)
}

func tableOn(t *testing.T, path string, durable func()) (*route.Table, *File) {
	t.Helper()
	f, err := Open(path, durable)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return route.New(route.Config{Archive: f, Rand: rand.NewChaCha8([32]byte{})}), f
}

// writeSample stores blocks 1 and 2, and then replaces block 1's claim.
func writeSample(t *testing.T, path string) {
	t.Helper()
	synced := make(chan struct{}, 1)
	table, f := tableOn(t, path, func() { synced <- struct{}{} })
	for _, o := range []claim.Origin{sampleOrigin(1, 1), sampleOrigin(2, 1), sampleOrigin(1, 2)} {
		if err := table.Originate(0, o); err != nil {
			t.Fatal(err)
		}
		<-synced
	}
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestATableLoadsWhatItWroteAndTheStoredSample(t *testing.T) {
	written, copied := filepath.Join(t.TempDir(), "claims"), filepath.Join(t.TempDir(), "claims")
	writeSample(t, written)
	sample, err := os.ReadFile("testdata/claims-v1")
	if err = errors.Join(err, os.WriteFile(copied, sample, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{written, copied} {
		table, _ := tableOn(t, path, nil)
		for _, want := range []claim.Origin{sampleOrigin(1, 2), sampleOrigin(2, 1)} {
			a := want.Claim.Address(claim.Network{})
			c, _ := table.Claim(a)
			b, _ := table.Beacon(a)
			if c != want.Claim || b != want.Beacon || table.Stats().Claims != 2 || table.Stats().Routes != 0 {
				t.Errorf("%s: version %d of %d claims", path, c.Version(), table.Stats().Claims)
			}
		}
	}
}

// FuzzOpen checks that any file either is refused or works as a store.
func FuzzOpen(f *testing.F) {
	sample, err := os.ReadFile("testdata/claims-v1")
	if err != nil {
		f.Fatal(err)
	}
	for _, size := range []int{0, 5, len(header()), pageSize + 10, len(sample)} {
		f.Add(sample[:size])
	}
	f.Fuzz(func(t *testing.T, image []byte) {
		d := diskWith(image)
		file, err := open(d, int64(len(image)), nil)
		if err != nil {
			return
		}
		want := load(file)
		want[1<<16-1] = 1<<64 - 1
		file.Put(1<<16-1, record(1<<16-1, 1<<64-1))
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
		if got := load(mustOpen(t, diskWith(d.synced))); !maps.Equal(got, want) {
			t.Errorf("%v became %v", want, got)
		}
	})
}

// BenchmarkRestart times opening a store of 25,000 blocks and loading a table from it.
func BenchmarkRestart(b *testing.B) {
	path := filepath.Join(b.TempDir(), "claims")
	f, err := Open(path, nil)
	if err != nil {
		b.Fatal(err)
	}
	for key := range 25_000 {
		f.Put(key, record(key, 1))
	}
	for f.Close(); b.Loop(); f.Close() {
		if f, err = Open(path, nil); err != nil {
			b.Fatal(err)
		}
		if table := route.New(route.Config{Archive: f, Rand: rand.NewChaCha8([32]byte{})}); table.Stats().Claims != 25_000 {
			b.Fatal(table.Stats())
		}
	}
}
