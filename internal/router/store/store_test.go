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
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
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

func record(key int, version uint64) *claim.Record {
	r := &claim.Record{Claim: claim.Claim{1}}
	binary.BigEndian.PutUint64(r.Claim[1:], uint64(key))
	binary.BigEndian.PutUint64(r.Claim[33:], version)
	return r
}

func blockOf(key int) claim.Address { return record(key, 0).Claim.Address(claim.Network{}) }

type trusting struct{ claim.Signatures }

func (trusting) Signed(claim.Network, *claim.Record) bool { return true }

// user is a directory on a store, on the clock of synctest.
type user struct {
	*directory.Directory
	loop    sched.Loop
	started time.Time
}

func use(f *File) *user {
	u := &user{started: time.Now()}
	u.Directory = directory.New(directory.Config{Store: f, Verifier: trusting{}, Loop: &u.loop, Rand: rand.NewChaCha8([32]byte{})})
	return u
}

func (u *user) wait(d time.Duration) {
	for end := time.Now().Add(d); ; time.Sleep(min(time.Until(end), 5*time.Millisecond)) {
		synctest.Wait()
		u.loop.Advance(time.Since(u.started))
		for u.Poll(); u.loop.Deadline() <= u.loop.Now(); {
			u.loop.Run()
		}
		if !time.Now().Before(end) {
			return
		}
	}
}

func (u *user) put(key int, version uint64) {
	u.Offer(record(key, version))
	u.wait(time.Millisecond)
}

// get returns the version that a key reads as, or 0.
func (u *user) get(key int) uint64 {
	u.Get(blockOf(key))
	u.wait(0)
	if r, ok := u.Get(blockOf(key)); ok {
		return r.Claim.Version()
	}
	return 0
}

// stored returns the versions that the directory would acknowledge, by key.
func (u *user) stored() map[int]uint64 {
	versions := map[int]uint64{}
	for key := range 400 {
		if name, _ := u.Name(blockOf(key)); name.Stored() {
			versions[key] = name.Version()
		}
	}
	return versions
}

func load(f *File) map[int]uint64 { return use(f).stored() }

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
		u := use(f)
		latest := u.stored()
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
			u.put(key, version)
			u.wait(time.Duration(random.IntN(10_000)) * time.Microsecond)
			maps.Copy(acknowledged, u.stored())

			if key = random.IntN(30); u.get(key) != latest[key] {
				t.Fatalf("key %d reads as version %d, not %d", key, u.get(key), latest[key])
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
	long.Test(t)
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
				u := use(f)
				u.put(0, 1)
				u.wait(time.Second)

				d.change(func() { c.fail(d) })
				u.put(0, 2)
				u.put(1, 3)
				u.wait(time.Minute)
				if keys := u.stored(); len(keys) > 0 || !errors.Is(f.Err(), c.want) || u.get(1) != 3 {
					t.Errorf("durable: %v; error: %v", keys, f.Err())
				}
				if got := load(mustOpen(t, diskWith(d.synced))); !maps.Equal(got, map[int]uint64{0: 1}) {
					t.Errorf("the disk holds %v", got)
				}

				d.change(func() { d.limit, d.syncErr = 0, nil })
				u.wait(2 * restAfterFailure)
				if keys := u.stored(); len(keys) != 2 || f.Err() != nil {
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
		u := use(f)
		u.put(0, 1)
		u.wait(time.Second)
		d.change(func() { d.syncErr = syscall.EIO })
		u.put(0, 2)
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
		u := use(f)
		for key := range 400 {
			u.put(key, 1)
		}
		u.wait(time.Second)
		d.change(func() { d.cached[bytes.Index(d.cached, record(7, 1).Append(nil))+100] ^= 1 })
		if u.get(7) != 0 || u.get(8) != 1 || u.Stats().Damaged != 1 || !u.Outranks(blockOf(7), &record(7, 0).Claim) {
			t.Errorf("%+v", u.Stats())
		}
		if got := load(mustOpen(t, diskWith(d.cached))); len(got) != 399 || got[7] != 0 {
			t.Errorf("%d records load", len(got))
		}
		u.put(7, 1)
		if u.wait(time.Second); load(mustOpen(t, diskWith(d.cached)))[7] != 1 {
			t.Error("the same record is not taken again")
		}
	})
}

func TestOtherFilesAreRefusedAndLeftAlone(t *testing.T) {
	for content, want := range map[string]error{"my diary": ErrNotStore, magic + "\x00\x00\x00\x04": ErrVersion} {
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

// stalling is a disk whose reads and writes hang while it is shut.
type stalling struct {
	*flakyDisk
	open chan struct{}
}

func (d *stalling) ReadAt(p []byte, offset int64) (int, error) {
	<-d.open
	return d.flakyDisk.ReadAt(p, offset)
}

func (d *stalling) Sync() error {
	<-d.open
	return d.flakyDisk.Sync()
}

// A caller that waited would stop the clock of synctest, and so fail the test.
func TestAStalledDiskHoldsUpNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &stalling{&flakyDisk{}, make(chan struct{})}
		close(d.open)
		f, _ := open(d, 0, nil)
		defer f.Close()
		u := use(f)
		u.put(0, 1)
		u.put(1, 1)
		u.wait(time.Second)

		d.open = make(chan struct{})
		u.put(1, 2)
		if u.wait(time.Minute); u.get(0) != 0 || u.get(1) != 2 || u.stored()[1] != 0 {
			t.Errorf("stalled, they read as %d and %d", u.get(0), u.get(1))
		}
		close(d.open)
		if u.wait(time.Second); u.get(0) != 1 || u.stored()[1] != 2 {
			t.Error("the store did not go on")
		}
	})
}

func reopen(path string) error {
	f, err := Open(path, nil)
	if err != nil {
		return err
	}
	return f.Close()
}

// The sample is from release 0.1. It has blocks 1 and 2, and block 1's replaced claim.
func TestTheStoredSampleLoads(t *testing.T) {
	sample, err := os.ReadFile("testdata/claims-v1")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "claims")
	if err := errors.Join(os.WriteFile(path, sample, 0o600), Check(path), reopen(path), reopen(path)); err != nil {
		t.Fatal(err)
	}
	if sample, err = os.ReadFile(path); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		u := use(mustOpen(t, diskWith(sample)))
		for block, version := range map[byte]uint64{1: 2, 2: 1} {
			want := claim.BlockKey{block}.Sign(claim.Network{}, version, claim.ServingKey{block, byte(version)})
			u.Get(want.Address(claim.Network{}))
			u.wait(0)
			r, ok := u.Get(want.Address(claim.Network{}))
			if !ok || r.Claim != want || !r.Beacon.Verify(&want, "") || r.Beacon.Heralds() != nil || u.Len() != 2 {
				t.Errorf("block %d of %d: %v", block, u.Len(), r)
			}
		}
	})
}

// The sample is from release 0.6.0. It has seven blocks on two pages, and the odd ones have day keys.
func TestAStoreWithoutSpareBytesOpensWhole(t *testing.T) {
	sample, err := os.ReadFile("testdata/claims-v2")
	path := filepath.Join(t.TempDir(), "claims")
	if err := errors.Join(err, os.WriteFile(path, sample, 0o600), Check(path), reopen(path), reopen(path)); err != nil {
		t.Fatal(err)
	}
	upgraded, err := os.ReadFile(path)
	records := slices.Collect(Records(upgraded))
	if err != nil || !bytes.HasPrefix(upgraded, header()) || len(records) != 7 {
		t.Fatalf("%d records: %v", len(records), err)
	}
	for i, r := range records {
		block := byte(i + 1)
		if !(claim.Signatures{}).Signed(claim.Network{}, r) || r.Claim != (claim.BlockKey{block}).Sign(claim.Network{}, 1, claim.ServingKey{block}) ||
			!slices.Equal(r.Beacon.Heralds(), []claim.Address{{block}}) || (r.Masters != "") != (block%2 == 1) {
			t.Errorf("block %d: %v", block, r)
		}
	}
}

func TestSpareBytesAreStored(t *testing.T) {
	want, got := record(1, 1), new(claim.Record)
	copy(want.Beacon[claim.BeaconSize-claim.BeaconSpareSize:], bytes.Repeat([]byte{0xff}, claim.BeaconSpareSize))
	if !decodeCell(appendCell(nil, want), got) || *got != *want {
		t.Errorf("%v became %v", want, got)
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
		want[399] = 1<<64 - 1
		file.Write(blockOf(399), record(399, 1<<64-1), 0)
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
		if got := load(mustOpen(t, diskWith(d.synced))); !maps.Equal(got, want) {
			t.Errorf("%v became %v", want, got)
		}
	})
}

// BenchmarkRestart times opening a store of 25,000 blocks and loading a directory from it.
func BenchmarkRestart(b *testing.B) {
	path := filepath.Join(b.TempDir(), "claims")
	f, err := Open(path, nil)
	if err != nil {
		b.Fatal(err)
	}
	for key := range 25_000 {
		f.Write(blockOf(key), record(key, 1), 0)
	}
	for f.Close(); b.Loop(); f.Close() {
		if f, err = Open(path, nil); err != nil {
			b.Fatal(err)
		}
		if blocks := use(f).Len(); blocks != 25_000 {
			b.Fatal(blocks)
		}
	}
}
