package slotkey

import (
	"bytes"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
)

const (
	// tendEvery is how long a spent key may stay on a running router's disk, where a friend who has kept an old value could open it.
	tendEvery = time.Hour
	// retryAfter follows a failure of the disk.
	retryAfter = time.Minute
)

// clerk keeps a vault's files, one job at a time.
type clerk struct {
	listed    bool // the files of earlier runs are known
	listAt    time.Duration
	filingNow bool
	recheck   bool // there may be a new lock, or an old one may have come back
}

// filing is how a term stands on the disk.
type filing struct {
	stored      bool // it may have a file
	lock        lock.ID
	opened      bool // this run has had the file's lock
	storedUntil claim.Slot
	unsaved     bool // memory has more
	dueAt       time.Duration
	failedUntil time.Duration
}

// file starts the job that is most pressing.
func (v *Vault) file() {
	if v.filingNow {
		return
	}
	now, own := v.Loop.Now(), v.Steward.Own()
	if !v.listed {
		if now >= v.listAt {
			v.list()
		}
		return
	}
	if v.recheck && own != nil {
		v.recheck = false
		v.seekLocks(own)
	}
	for _, t := range v.terms {
		switch {
		case now < t.failedUntil:
		case t.gone:
			v.remove(t)
			return
		case t.unsaved && own != nil:
			v.save(t, *own)
			return
		case t.stored && now >= t.dueAt && v.spent() > 0:
			v.tend(t)
			return
		}
	}
	v.fileDeposit(own)
}

// seekLocks has each file tended that may now be opened, or wrapped anew. One that cannot be stays, since a late friend may have its lock.
func (v *Vault) seekLocks(own *lock.Lock) {
	known := map[lock.ID]bool{{}: true}
	isBack := func(id lock.ID) bool {
		if _, sought := known[id]; !sought {
			earlier := v.Steward.Earlier(id)
			known[id] = len(earlier) > 0
			clear(earlier)
		}
		return id != own.ID && known[id]
	}
	for _, t := range v.terms {
		if t.stored && isBack(t.lock) {
			t.dueAt = 0
		}
	}
	for _, d := range v.files {
		d.due = !d.restored && isBack(d.lock)
	}
}

// start runs a job on the disk. Its term, which may be nil, is left alone for a while if that fails.
func (v *Vault) start(t *term, job func() error, done func(ok bool)) {
	var err error
	v.filingNow = true
	v.Work(func() { err = job() }, func() {
		if v.filingNow = false; err != nil && t != nil {
			t.failedUntil = v.Loop.Now() + retryAfter
		}
		done(err == nil)
		v.Loop.Wake(&v.task)
	})
}

// list finds the files of earlier runs, and removes those that are none of a vault's.
func (v *Vault) list() {
	var found []header
	var files []*deposit
	v.start(nil, func() error {
		names, err := v.Disk.Names()
		for _, name := range names {
			content, unread := v.Disk.Read(name)
			if h, _, ok := decode(content, v.Scheme.KeySize()); ok && h.fileName() == name {
				found = append(found, h)
			} else if r, ok := lock.ReadReceipt(content); ok && depositName(r.Lock) == name {
				files = append(files, &deposit{lock: r.Lock, last: r.Last()})
			} else if unread == nil {
				_ = v.Disk.Remove(name) // the next start tries again
			}
		}
		return err
	}, func(ok bool) {
		if v.listed, v.listAt = ok, v.Loop.Now()+retryAfter; !ok {
			return
		}
		v.files = files
		for _, h := range found {
			if v.find(h.Holder, &h.Master) == nil {
				v.terms = append(v.terms, &term{label: h.label, filing: filing{stored: true, lock: h.Lock}})
			}
		}
		v.Changed()
	})
}

func (v *Vault) remove(t *term) {
	name := t.fileName()
	v.start(t, func() error { return v.Disk.Remove(name) }, func(ok bool) { t.stored = !ok })
}

// save writes what a term has in memory.
func (v *Vault) save(t *term, own lock.Lock) {
	size, l := v.Scheme.KeySize(), t.label
	plain := t.upTo(t.End, size)
	id, until := own.ID, plain.until(size)
	t.unsaved, t.stored = false, true
	v.start(t, func() error {
		content := encode(&l, &plain, &own, size)
		plain.wipe()
		own = lock.Lock{}
		return v.Disk.Write(l.fileName(), content)
	}, func(ok bool) {
		if !ok {
			t.unsaved = !t.gone && !v.shut() && t.pace.whole
			return
		}
		t.lock, t.opened, t.storedUntil, t.dueAt = id, !v.shut(), until, v.Loop.Now()+tendEvery
		if !t.unsaved && !v.derives(t) {
			v.takeKeys(t, new(t.upTo(v.present()+inMemory, size)))
		}
	})
}

// takeKeys replaces a term's secrets in memory.
func (v *Vault) takeKeys(t *term, s *secrets) {
	t.wipe()
	t.secrets, t.pace.whole, *s = *s, false, secrets{}
}

// tending is the job that reads a file's next keys, erases its spent ones, and wraps it anew if the router has another lock.
type tending struct {
	name    string
	keySize int
	locks   []lock.Lock // that may open it, at the present slot
	own     lock.Lock   // zeros unless the file may be wrapped anew
	spent   claim.Slot

	// The results.
	lock   lock.ID
	opened bool
	until  claim.Slot
	next   secrets
}

func (v *Vault) tend(t *term) {
	job := &tending{name: t.fileName(), keySize: v.Scheme.KeySize(), spent: v.spent(), locks: v.Steward.Earlier(t.lock), lock: t.lock}
	if own := v.Steward.Own(); own != nil {
		job.locks = append(job.locks, *own)
		if own.At <= job.spent {
			job.own = *own
		}
	}
	t.dueAt = v.Loop.Now() + tendEvery
	v.start(t, func() error { return job.run(v.Disk) }, func(ok bool) {
		defer job.next.wipe()
		if t.lock = job.lock; !ok {
			t.dueAt = 0
		}
		if !job.opened || t.gone || v.shut() {
			return
		}
		wasOpen := t.opened
		t.opened, t.storedUntil = true, job.until
		switch {
		case t.unsaved, v.derives(t):
		case job.next.secret != Secret{} && !v.complete(t):
			v.takeSecret(t, &job.next.secret)
		case v.complete(t) || job.next.until(job.keySize) > t.until(job.keySize):
			v.takeKeys(t, &job.next)
		}
		if !wasOpen && !v.complete(t) && !v.derives(t) {
			v.Changed()
		}
	})
}

func (j *tending) run(disk Disk) error {
	defer func() {
		clear(j.locks)
		j.own = lock.Lock{}
	}()
	content, err := disk.Read(j.name)
	h, wrapped, ok := decode(content, j.keySize)
	if err != nil || !ok {
		return err
	}
	j.lock, j.until = h.Lock, wrapped.until(j.keySize)
	if h.Lock == (lock.ID{}) && len(j.locks) > 0 {
		known := lock.Lock{At: h.First}
		known.MoveTo(min(j.locks[0].At, h.End))
		j.locks = append(j.locks, known)
	}
	i := slices.IndexFunc(j.locks, func(l lock.Lock) bool { return l.ID == h.Lock && l.Check(h.End) == h.Check })
	if j.opened = i >= 0; j.opened {
		anew, end := j.own.ID != lock.ID{} && j.own.ID != h.Lock, j.locks[0].At+inMemory
		wanted := end
		if anew {
			wanted = h.End
		}
		plain := wrapped.upTo(wanted, j.keySize)
		defer plain.wipe()
		plain.toggle(&h.label, j.locks[i], j.keySize)
		if j.next = plain.upTo(end, j.keySize); anew {
			if err = disk.Write(j.name, encode(&h.label, &plain, &j.own, j.keySize)); err == nil {
				j.lock = j.own.ID
				return nil
			}
		}
	}
	if failed := j.erase(disk, &h, content); failed != nil {
		return failed
	}
	return err
}

// erase needs no lock, and no room on the disk.
func (j *tending) erase(disk Disk, h *header, content []byte) error {
	if j.spent <= h.First {
		return nil
	}
	end := headerSize + len(Secret{}) + int(min(max(j.spent, h.From), j.until)-h.From)*j.keySize
	if left := bytes.TrimLeft(content[headerSize:end], "\x00"); len(left) > 0 {
		return disk.Erase(j.name, end-len(left), end)
	}
	return nil
}
