package slotkey

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

const (
	day     = 24 * time.Hour
	morning = 20_000*claim.DaySeconds + 8*60*60 + 77
)

// hashes is a Scheme whose keys a test can work out from the master. It seals nothing.
type hashes struct{ Scheme }

const hashSize = 16

func (hashes) KeySize() int { return hashSize }
func (hashes) Master(s *Secret) (m claim.Master) {
	return claim.Master(bytes.Repeat(new(sha256.Sum256(s[:]))[:], 3))
}

func keyOf(m *claim.Master, s claim.Slot) []byte {
	return new(sha256.Sum256(append(identity(s), m[:32]...)))[:hashSize]
}

func (h hashes) Derive(to []byte, s *Secret, from claim.Slot, count int) []byte {
	for i := range claim.Slot(count) {
		to = append(to, keyOf(new(h.Master(s)), from+i)...)
	}
	return to
}

// world has routers that consist of a steward and a vault. The first is a friend of all others, unless they form a line.
type world struct {
	t       *testing.T
	loop    sched.Loop
	source  *rand.ChaCha8
	routers []*router
	line    bool
	heard   func(from, to int, messages []byte) // may change them
}

// router is off while it has no vault.
type router struct {
	w      *world
	number int
	disk   Disk
	keys   []*Keys
	sites  []claim.Masters
	cost   time.Duration // of each job

	loop      *sched.Loop
	alarm     sched.Task
	steward   *lock.Steward
	vault     *Vault
	away      bool          // it is paused or cut off
	stood     time.Duration // how long its loop's clock has
	unvouched bool
	witnesses int64 // how wrong they are
}

func newWorld(t *testing.T, friends int) *world { return newShape(t, friends, false) }

func newShape(t *testing.T, friends int, line bool) *world {
	w := &world{t: t, line: line, source: rand.NewChaCha8([32]byte{byte(friends)}), heard: func(int, int, []byte) {}}
	for i := range 1 + friends {
		r := &router{w: w, number: i, disk: Memory{}}
		r.alarm.Run = r.flush
		w.routers = append(w.routers, r)
	}
	for _, r := range w.routers {
		r.start()
	}
	w.pass(time.Second)
	return w
}

func (w *world) pass(d time.Duration) {
	for _, r := range w.routers {
		r.flush()
	}
	virtual.Pass(&w.loop, d)
	for _, r := range w.routers {
		r.flush()
	}
}

func (w *world) unix() int64 { return morning + int64(w.loop.Now()/time.Second) }

func (r *router) Own() int64             { return r.w.unix() }
func (r *router) Unix() int64            { return r.w.unix() + r.witnesses }
func (r *router) Started() (int64, bool) { return 0, !r.unvouched }

func (r *router) friends() []*router {
	if all := r.w.routers; r.w.line {
		return slices.Concat(all[max(r.number-1, 0):r.number], all[r.number+1:min(r.number+2, len(all))])
	}
	if r.number == 0 {
		return r.w.routers[1:]
	}
	return r.w.routers[:1]
}

func (r *router) up() bool { return r.vault != nil && !r.away }

func nameOfRouter(number int) lock.Name { return lock.Name{1, byte(number)} }

func servingKey(site int) claim.ServingKey { return claim.ServingKey{1, byte(site)} }

func (r *router) start() {
	loop := new(sched.Loop)
	r.loop, r.keys = loop, nil
	loop.Advance(r.w.loop.Now() - r.stood)
	r.steward = lock.New(lock.Config{
		Loop: loop, Source: r.w.source, Clock: r, Changed: func() { r.vault.LockChanged() }, Wake: func(int) {},
	})
	r.vault = New(Config{
		Loop: loop, Source: r.w.source, Clock: r, Steward: r.steward, Scheme: hashes{}, Disk: r.disk, Changed: func() {},
		Work: func(job, done func()) {
			job()
			virtual.At(loop, loop.Now()+r.cost, done)
		},
	})
	for i, masters := range r.sites {
		r.keys = append(r.keys, r.vault.Hold(servingKey(i)))
		r.keys[i].Publish(masters)
	}
	for _, f := range r.friends() {
		r.steward.Confirm(f.number, nameOfRouter(f.number), true)
	}
	r.connect()
}

func (r *router) connect() {
	r.away = false
	for _, f := range r.friends() {
		if r.steward.Restart(f.number); f.vault != nil {
			f.steward.Restart(r.number)
		}
	}
	r.w.loop.Wake(&r.alarm)
}

func (r *router) kill() { r.vault, r.steward = nil, nil }

func (r *router) restart() {
	r.start()
	r.w.pass(time.Second)
}

// pause stops a router with its loop's clock.
func (r *router) pause(d time.Duration) {
	r.away = true
	r.w.pass(d)
	r.stood += d
}

func (r *router) flush() {
	if !r.up() {
		return
	}
	r.loop.Advance(r.w.loop.Now() - r.stood)
	r.loop.Run()
	for _, f := range r.friends() {
		if !f.up() {
			continue
		}
		buf := make([]byte, lock.MostFilled)
		if messages := buf[:r.steward.Fill(f.number, buf)]; len(messages) > 0 {
			r.w.heard(r.number, f.number, messages)
			f.loop.Advance(r.w.loop.Now() - f.stood)
			f.steward.Receive(r.number, messages)
			r.w.loop.Wake(&f.alarm)
		}
	}
	r.w.loop.At(&r.alarm, r.loop.Deadline()+r.stood)
}

// hold adds a site that has some masters.
func (r *router) hold(masters claim.Masters) *Keys {
	k := r.vault.Hold(servingKey(len(r.sites)))
	k.Publish(masters)
	r.keys, r.sites = append(r.keys, k), append(r.sites, masters)
	return k
}

// sign gives a site a new beacon.
func (r *router) sign(site int) claim.Masters {
	if site == len(r.sites) {
		r.hold("")
	}
	r.sites[site] = r.keys[site].Draw()
	r.keys[site].Publish(r.sites[site])
	return r.sites[site]
}

// opens reports whether the router has the key for a hello that is sent now.
func (r *router) opens(site int) bool {
	slot := claim.SlotOf(r.w.unix())
	master, _ := r.sites[site].Of(slot)
	return bytes.Equal(r.keys[site].Key(IDOf(&master), slot), keyOf(&master, slot))
}

func (r *router) mustOpen(when string, want bool) {
	r.w.t.Helper()
	if r.opens(0) != want {
		r.w.t.Fatalf("%s, router %d opens a hello: %v; it needs %+v", when, r.number, !want, r.keys[0].Need())
	}
}

// overhear collects the locks in all messages that one router is sent from now on.
func (w *world) overhear(receiver int) *[]lock.Lock {
	found := new([]lock.Lock)
	w.heard = func(_, to int, messages []byte) {
		for message := range slices.Chunk(messages, lock.MessageSize) {
			if l, _, _ := lock.Parse([lock.MessageSize]byte(message)); to == receiver {
				*found = append(*found, l)
			}
		}
	}
	return found
}

// plunder returns the slots whose keys a disk gives with some locks, and with none. It heeds no ID, check or slot that a lock claims.
func plunder(disk Memory, locks []lock.Lock) (slots []claim.Slot) {
	for _, content := range disk {
		h, wrapped, ok := decode(content, hashSize)
		if !ok {
			continue
		}
		for _, l := range append(locks[:len(locks):len(locks)], lock.Lock{At: h.First}) {
			slot := wrapped.from
			for stored := range slices.Chunk(wrapped.keys, hashSize) {
				key := slices.Clone(stored)
				l.MoveTo(slot)
				if l.Wrap(h.wrapName('k'), key); bytes.Equal(key, keyOf(&h.Master, slot)) || bytes.Equal(stored, keyOf(&h.Master, slot)) {
					slots = append(slots, slot)
				}
				slot++
			}
		}
		for _, l := range locks {
			secret := wrapped.secret
			l.MoveTo(h.First)
			if l.Wrap(h.wrapName('s'), secret[:]); (hashes{}).Master(&secret) == h.Master || (hashes{}).Master(&wrapped.secret) == h.Master {
				slots = append(slots, h.First)
			}
		}
	}
	slices.Sort(slots)
	return slots
}

// unseal returns some locks, and all that they give from the deposits on some disks, however indirectly.
func unseal(locks []lock.Lock, disks ...Memory) []lock.Lock {
	earliest := map[lock.ID]lock.Lock{}
	for queue := slices.Clone(locks); len(queue) > 0; queue = queue[1:] {
		l := queue[0]
		if known, ok := earliest[l.ID]; ok && known.At <= l.At {
			continue
		}
		earliest[l.ID] = l
		for _, disk := range disks {
			for _, content := range disk {
				entries, _ := lock.Withdraw(content, l)
				for _, e := range entries {
					queue = append(queue, e.Lock)
				}
			}
		}
	}
	return slices.Collect(maps.Values(earliest))
}

// count returns how many of a router's files are deposits, and how many are not.
func (r *router) count() (deposits, terms int) {
	for _, content := range r.disk.(Memory) {
		if _, ok := lock.ReadReceipt(content); ok {
			deposits++
		}
	}
	return deposits, len(r.disk.(Memory)) - deposits
}

func (r *router) terms() int {
	_, terms := r.count()
	return terms
}

// fullDisk takes no new file while it is full.
type fullDisk struct {
	Memory
	full bool
}

func (d *fullDisk) Write(name string, content []byte) error {
	if d.full {
		return errors.New("the disk is full")
	}
	return d.Memory.Write(name, content)
}
